package recoveryplan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

const (
	minGeneration = generation.MinRecoveredNumber
	// termIncrement keeps the epochs and tokens of a generation apart from those that only lost nodes have seen.
	termIncrement = 1024
)

// Loss is what a ShardPlan can lose, in ascending order.
type Loss uint8

const (
	// LossNone means that every quorum has had a survivor, none of whose disks is known to be old.
	LossNone Loss = iota
	// LossCopies is LossNone, except that some copies may have other commits, and are deleted.
	LossCopies
	// LossPossible means that commits may exist which the source lacks.
	LossPossible
	// LossCertain means that a survivor knows of such commits.
	LossCertain
	// LossTotal means that no survivor has rows, so the shard starts empty.
	LossTotal
)

// ShardPlan is the recovery of one shard.
type ShardPlan struct {
	Order
	// Source gets the Order.
	Source model.NodeID
	// Voters are those of the newest known membership, and MissingVoters those of any possible one without an intact log.
	Voters, MissingVoters []model.NodeID
	// ReplacedNodes have copies that the source is not known to contain. Those are deleted.
	ReplacedNodes []model.NodeID
	Loss          Loss
	// LostEntryCount is a lower bound, and may be 0 despite LossCertain.
	LostEntryCount uint64

	state      ShardState
	candidates []model.NodeID
}

// shardSurvey has the reports about one shard, in node order.
type shardSurvey struct {
	survey     *Survey
	shard      model.ShardID
	reports    []*ShardReport
	watermarks []model.Watermark
}

func selectReports(reports []*ShardReport, isSelected func(*ShardReport) bool) []*ShardReport {
	return slices.DeleteFunc(slices.Clone(reports), func(report *ShardReport) bool { return !isSelected(report) })
}

// selectNewest returns the reports whose generation none of the others supersedes.
func selectNewest(reports []*ShardReport) []*ShardReport {
	return selectReports(reports, func(report *ShardReport) bool {
		return !slices.ContainsFunc(reports, func(other *ShardReport) bool { return other.Generation.Supersedes(&report.Generation) })
	})
}

func (s *shardSurvey) findServingReplica() *ShardReport {
	for _, report := range selectNewest(selectReports(s.reports, (*ShardReport).hasData)) {
		if report.IsServing {
			return report
		}
	}
	return nil
}

// needsRecovery is false for a shard that merely elects a leader among survivors.
func (s *shardSurvey) needsRecovery() bool {
	if slices.ContainsFunc(s.reports, func(report *ShardReport) bool { return report.Seal != 0 && report.hasReplica() }) {
		return true
	}
	isBlocked := func(report *ShardReport) bool {
		return report.IsStopped || slices.ContainsFunc(report.AwaitedNodes, s.survey.isLost)
	}
	hasLostVoter := func(possible Membership) bool { return slices.ContainsFunc(possible.Voters, s.survey.isLost) }
	memberships := s.listMemberships(selectNewest(selectReports(s.reports, (*ShardReport).hasData)))
	isMemberReplica := func(report *ShardReport) bool { // A former member only waits for these.
		return report.hasReplica() && slices.Contains(memberships[0].listMembers(), report.Node)
	}
	return s.findServingReplica() == nil &&
		(!slices.ContainsFunc(s.reports, isMemberReplica) || slices.ContainsFunc(s.reports, isBlocked) || slices.ContainsFunc(memberships, hasLostVoter))
}

// listMemberships returns the newest committed membership in reports, which are of one generation, and then all later ones.
func (s *shardSurvey) listMemberships(reports []*ShardReport) []Membership {
	initial := s.survey.Cluster.GetInitialReplicas(s.shard)
	result := []Membership{{Voters: initial, Desired: initial}}
	for _, report := range reports {
		if generation.IsBehind(result[0].Position, report.Membership.Position) {
			result[0] = report.Membership
		}
	}
	for _, report := range reports {
		for _, pending := range report.Pending {
			if generation.IsBehind(result[0].Position, pending.Position) {
				result = append(result, pending)
			}
		}
	}
	return result
}

// selectBest returns the most up-to-date log, or nil. Among equal ones it prefers undamaged rows, and then the lowest node.
func selectBest(reports []*ShardReport) (best *ShardReport) {
	for _, report := range reports {
		if best == nil || generation.IsBehind(best.Log.GetLast(), report.Log.GetLast()) ||
			best.Log.GetLast() == report.Log.GetLast() && (best.IsDamaged && !report.IsDamaged || !best.HasRows && report.HasRows) {
			best = report
		}
	}
	return best
}

// selectSource returns the replica of one generation to continue from, and the part of its log to keep; or nil if none has usable rows.
func selectSource(replicas []*ShardReport) (*ShardReport, generation.TermEnds) {
	best, holders := selectBest(replicas), selectReports(replicas, func(report *ShardReport) bool { return report.HasRows })
	canRepairBest := func(holder *ShardReport) bool {
		return !best.Generation.IsUnverified && holder.Log.FindCommon(best.Log).Index >= max(best.FirstIndex, holder.Commit.Index)
	}
	if best.HasRows || slices.ContainsFunc(holders, canRepairBest) {
		return best, best.Log
	}
	holder := selectBest(holders)
	if holder == nil || !holder.hasEntries() {
		return nil, nil
	}
	// A later leader has replaced the rest of its log, whose transactions may have been reported as aborted.
	last := holder.Log.FindCommon(best.Log)
	if last.Index < holder.Commit.Index {
		last = holder.Commit
	}
	return holder, holder.Log.Truncate(last)
}

// findSource returns the source in the newest generation that has one, its log, and all reports of that generation.
func (s *shardSurvey) findSource() (source *ShardReport, base generation.TermEnds, peers []*ShardReport, _ error) {
	for copies := selectReports(s.reports, (*ShardReport).hasEntries); len(copies) > 0; {
		newest := selectNewest(copies)
		isPeer := func(report *ShardReport) bool {
			return report.History == newest[0].History && report.Generation.Equals(&newest[0].Generation)
		}
		if others := selectReports(newest, func(report *ShardReport) bool { return !isPeer(report) }); len(others) > 0 {
			return nil, nil, nil, newConflictError(fmt.Sprint("shard ", s.shard), [][]model.NodeID{listNodes(selectReports(newest, isPeer)), listNodes(others)})
		}
		peers = selectReports(s.reports, isPeer)
		if source, base = selectSource(selectReports(peers, (*ShardReport).hasReplica)); source != nil {
			return source, base, peers, nil
		}
		copies = selectReports(copies, func(report *ShardReport) bool { return !isPeer(report) })
	}
	return nil, nil, nil, nil
}

func listNodes(reports []*ShardReport) (nodes []model.NodeID) {
	for _, report := range reports {
		nodes = append(nodes, report.Node)
	}
	return nodes
}

func (s *shardSurvey) buildPlan(number, clusterHistory uint64) (ShardPlan, error) {
	source, base, peers, err := s.findSource()
	if err != nil {
		return ShardPlan{}, err
	}
	newest := selectNewest(selectReports(s.reports, (*ShardReport).hasData))
	members := s.listMemberships(newest)[0]
	plan := ShardPlan{Voters: members.Voters}
	plan.Shard, plan.Generation = s.shard, generation.Generation{
		Number: number, ID: number, FirstTerm: s.findHighestTerm() + termIncrement, HighestNode: slices.Max(s.survey.Cluster.ListNodeIDs()), AcceptsLoss: true,
	}
	if source == nil {
		s.planEmptyStart(&plan, &members, clusterHistory)
	} else {
		plan.Source, plan.History, plan.state = source.Node, source.History, source.State
		plan.Generation.Parent, plan.Generation.Base = source.Generation.ID, base
		s.assessLoss(&plan, source, peers)
		if newest[0].Generation.Supersedes(&source.Generation) {
			plan.Loss = LossCertain
		}
	}
	isCandidate := func(report *ShardReport) bool {
		return report.hasEntries() && slices.Contains(members.listMembers(), report.Node)
	}
	if plan.candidates = listNodes(selectReports(s.reports, isCandidate)); !slices.Contains(plan.candidates, plan.Source) {
		plan.candidates = append(plan.candidates, plan.Source)
	}
	keptNodes := s.divideCopies(&plan)
	plan.Generation.AcceptsLoss = plan.Loss != LossNone
	plan.Desired = s.selectDesired(plan.Source, keptNodes, members.Desired)
	return plan, nil
}

func (s *shardSurvey) findHighestTerm() (term uint64) {
	for _, report := range s.reports {
		term = max(term, report.Term, report.Membership.Position.Term, report.Generation.FirstTerm)
	}
	for _, mark := range s.watermarks {
		term = max(term, mark.Term)
	}
	return term
}

// planEmptyStart prefers a member. Otherwise it spreads the shards over the survivors.
func (s *shardSurvey) planEmptyStart(plan *ShardPlan, members *Membership, clusterHistory uint64) {
	plan.Loss, plan.History = LossTotal, History{Cluster: clusterHistory, Shard: plan.Generation.Number}
	plan.Generation.Base = generation.TermEnds{{Term: 1, Index: 1}}
	plan.MissingVoters = members.Voters
	survivors := slices.DeleteFunc(s.survey.Cluster.ListNodeIDs(), s.survey.isLost)
	candidates := slices.Concat(members.Desired, members.listMembers(), []model.NodeID{survivors[int(s.shard)%len(survivors)]})
	plan.Source = slices.DeleteFunc(candidates, s.survey.isLost)[0]
}

// assessLoss takes the reports of the source's generation.
func (s *shardSurvey) assessLoss(plan *ShardPlan, source *ShardReport, peers []*ShardReport) {
	last, memberships := plan.Generation.Base.GetLast(), s.listMemberships(peers)
	isIntact := func(node model.NodeID) bool {
		return slices.ContainsFunc(peers, func(peer *ShardReport) bool {
			return peer.Node == node && peer.hasReplica() && !generation.IsBehind(last, peer.Lost) && !generation.IsBehind(last, peer.Log.GetLast())
		})
	}
	// Either half of the voters has all commits, so two runs could each continue from one. They then share a sealed node only if both reach most nodes.
	hasMostNodes := 2*len(s.survey.Reports) > len(s.survey.Cluster.Nodes)
	for _, possible := range memberships {
		missing := slices.DeleteFunc(slices.Clone(possible.Voters), isIntact)
		plan.MissingVoters = append(plan.MissingVoters, missing...)
		if surplus := 2*len(missing) - len(possible.Voters); (surplus > 0 || surplus == 0 && !hasMostNodes) && !seededbug.IsActive(seededbug.HideLoss) {
			plan.Loss = LossPossible
		}
	}
	for _, report := range s.reports { // An earlier run may have begun a generation on a node that is lost since.
		for _, node := range report.Candidates {
			hasKeptState := func(other *ShardReport) bool {
				return other.Node == node && (other.hasEntries() || slices.Contains(other.Candidates, node))
			}
			if !slices.ContainsFunc(s.reports, hasKeptState) {
				plan.Loss, plan.MissingVoters = LossPossible, append(plan.MissingVoters, node)
			}
		}
	}
	slices.Sort(plan.MissingVoters)
	plan.MissingVoters = slices.Compact(plan.MissingVoters)

	commits := []generation.Position{memberships[0].Position}
	for _, peer := range peers {
		commits = append(commits, peer.Commit)
	}
	for _, mark := range s.watermarks {
		if mark.History == source.History.Shard+source.Generation.ID {
			commits = append(commits, generation.Position{Term: mark.Term, Index: mark.Index})
		}
	}
	for _, commit := range commits {
		if generation.IsBehind(last, commit) || commit.Index > last.Index {
			plan.Loss, plan.LostEntryCount = LossCertain, max(plan.LostEntryCount, commit.Index-min(commit.Index, last.Index))
		}
	}
}

// divideCopies sets plan.ReplacedNodes, and returns the nodes of the other copies.
func (s *shardSurvey) divideCopies(plan *ShardPlan) (keptNodes []model.NodeID) {
	for _, report := range selectReports(s.reports, (*ShardReport).hasEntries) {
		old := generation.Copy{Node: report.Node, Generation: &report.Generation, Log: report.Log, Commit: report.Commit}
		switch {
		case report.Node == plan.Source && plan.Loss != LossTotal:
		case report.History == plan.History && plan.Generation.DecideFate(&old) == generation.FateKeep:
			keptNodes = append(keptNodes, report.Node)
		default:
			plan.ReplacedNodes, plan.Loss = append(plan.ReplacedNodes, report.Node), max(plan.Loss, LossCopies)
		}
	}
	return keptNodes
}

// selectDesired keeps the number of replicas, and prefers existing copies, and then survivors. A lost node
// stays as a learner, so that it is rebuilt elsewhere unless it returns.
func (s *shardSurvey) selectDesired(source model.NodeID, keptNodes, previous []model.NodeID) []model.NodeID {
	rankNode := func(node model.NodeID) (rank int) {
		for _, isWorse := range []bool{node != source, !slices.Contains(keptNodes, node), s.survey.isLost(node), !slices.Contains(previous, node)} {
			if rank *= 2; isWorse {
				rank++
			}
		}
		return rank
	}
	nodes := slices.Concat([]model.NodeID{source}, keptNodes, previous)
	slices.SortFunc(nodes, func(left, right model.NodeID) int {
		return cmp.Or(rankNode(left)-rankNode(right), cmp.Compare(left, right))
	})
	nodes = slices.Compact(nodes)
	return nodes[:min(len(nodes), max(len(previous), min(len(keptNodes)+1, 2)))]
}
