package rejoin

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

// Position identifies a log entry.
type Position = generation.Position

// MinSkippingVoterCount is the size of the smallest group in which a replica can join without one voter's report.
// From that size on, every quorum with the replica has a third member.
const MinSkippingVoterCount = 4

// Report is the state of one replica. That of a node without a replica has only Node and Term.
type Report struct {
	Node model.NodeID
	Term uint64
	// Lost bounds the entries that the replica may have acknowledged and lost, if it knows of such a loss.
	Last, Commit, Lost Position
	// IsRecovered means that the replica durably holds all that its earlier incarnations have helped to commit.
	IsRecovered bool
	// HasRevoked means that the replica has finished its first round.
	HasRevoked bool
	IsLeader   bool
	// IsEarlier means that the query preceded the last repetition of the second round.
	IsEarlier bool
	// RelayTargets get no response from the replica until they have discarded those of the querying one's earlier incarnations.
	RelayTargets []model.NodeID
}

// Survey is what a replica knows about its group from the reports of the current round.
type Survey struct {
	Self    Report
	Reports []Report
	// AwaitedNodes are the witnesses that are not in Reports. UnheardVoters have not answered in any round.
	AwaitedNodes, UnheardVoters []model.NodeID
	// Voters and Learners are those of the newest committed membership. PendingVoters are those of each later one in any log.
	Voters, Learners []model.NodeID
	PendingVoters    [][]model.NodeID
	// IsSettled means that Voters has not just grown from three. Two of those three could still be a quorum, unknown to the others.
	IsSettled bool
	// HasToken means that a restart token proves the replica's log to be intact.
	HasToken bool
	// Watermark is the highest position that the node knows to be committed.
	Watermark Position
	// IsCreated means that the shard is known to have committed an entry.
	IsCreated bool
}

func getInitialPosition() Position { return Position{Term: 1, Index: 1} }

// HasQuorum reports whether most of voters satisfy isCounted.
func HasQuorum(voters []model.NodeID, isCounted func(model.NodeID) bool) bool {
	voterCount := 0
	for _, node := range voters {
		if isCounted(node) {
			voterCount++
		}
	}
	return voterCount > len(voters)/2
}

// findReport returns the report of node, which may be the replica itself, or nil.
func (s *Survey) findReport(node model.NodeID) *Report {
	if node == s.Self.Node {
		return &s.Self
	}
	if index := slices.IndexFunc(s.Reports, func(report Report) bool { return report.Node == node }); index >= 0 {
		return &s.Reports[index]
	}
	return nil
}

// listReports returns the reports of those of nodes that have one.
func (s *Survey) listReports(nodes []model.NodeID) (reports []*Report) {
	for _, node := range nodes {
		if report := s.findReport(node); report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

func (s *Survey) isRecoveredWitness(node model.NodeID) bool {
	report := s.findReport(node)
	return node != s.Self.Node && report != nil && report.IsRecovered
}

// GetTerm returns the highest term of the replica and its witnesses.
func (s *Survey) GetTerm() uint64 {
	term := s.Self.Term
	for index := range s.Reports {
		term = max(term, s.Reports[index].Term)
	}
	return term
}

// HasLeader reports whether a witness leads.
func (s *Survey) HasLeader() bool {
	return slices.ContainsFunc(s.Reports, func(report Report) bool { return report.IsLeader })
}

// FindBestLog returns the end of the most up-to-date log of a voter. A learner cannot campaign, so no voter might ever reach its log.
func (s *Survey) FindBestLog() Position {
	best := getInitialPosition()
	for _, report := range s.listReports(s.Voters) {
		if generation.IsBehind(best, report.Last) {
			best = report.Last
		}
	}
	return best
}

// IsEmpty reports whether no voter has an entry.
func (s *Survey) IsEmpty() bool { return s.FindBestLog() == getInitialPosition() }

// IsOnlyLearner reports whether the replica is a voter of no membership that may be in force.
func (s *Survey) IsOnlyLearner() bool { return !s.isPossibleVoter(s.Self.Node) }

func (s *Survey) isPossibleVoter(node model.NodeID) bool {
	hasNode := func(voters []model.NodeID) bool { return slices.Contains(voters, node) }
	return hasNode(s.Voters) || slices.ContainsFunc(s.PendingVoters, hasNode)
}

// IsComplete reports whether the round needs no further report, without skipping a voter.
// A quorum that knows no pending promotion proves that no commit has counted on a learner.
func (s *Survey) IsComplete() bool {
	isAwaited := func(node model.NodeID) bool { return slices.Contains(s.AwaitedNodes, node) }
	return len(s.AwaitedNodes) == 0 || s.HasToken ||
		s.IsOnlyLearner() && (HasQuorum(s.Voters, s.isRecoveredWitness) || !slices.ContainsFunc(s.Voters, isAwaited))
}

// canSkipVoter reports whether each quorum with the replica includes a recovered witness, in each membership that may be in force.
// Only the witnesses of a new group could have recovered without an entry, and that must ask its observers.
func (s *Survey) canSkipVoter(needsRelays bool) bool {
	awaitsObserver := slices.ContainsFunc(s.AwaitedNodes, func(node model.NodeID) bool { return !s.isPossibleVoter(node) })
	if s.IsEmpty() || awaitsObserver || !s.hasEnoughReports(s.Voters, s.IsSettled, needsRelays) {
		return false
	}
	return !slices.ContainsFunc(s.PendingVoters, func(voters []model.NodeID) bool { return !s.hasEnoughReports(voters, true, needsRelays) })
}

func (s *Survey) hasEnoughReports(voters []model.NodeID, isSettled, needsRelays bool) bool {
	if len(s.listReports(voters)) == len(voters) {
		return true
	}
	missing := slices.DeleteFunc(slices.Clone(voters), func(node model.NodeID) bool { return node == s.Self.Node || s.isRecoveredWitness(node) })
	if len(missing) > 1 || len(voters) < MinSkippingVoterCount || len(voters) == MinSkippingVoterCount && !isSettled {
		return false
	}
	// The skipped voter may lead or campaign. It could add a witness's later response to one that this replica has lost.
	return !needsRelays || !slices.Contains(s.UnheardVoters, missing[0]) || !slices.ContainsFunc(s.listReports(voters), func(report *Report) bool {
		return report.Node != s.Self.Node && !slices.Contains(report.RelayTargets, missing[0])
	})
}

// hasLostEntries reports whether node may have acknowledged entries that no voter holds.
func (s *Survey) hasLostEntries(node model.NodeID) bool {
	report := s.findReport(node)
	return report != nil && slices.Contains(s.Voters, node) && generation.IsBehind(s.FindBestLog(), report.Lost)
}

// hasRecordedLoss reports whether the replica and enough others have lost entries to have committed one of them, or all have lost
// a shard that existed. Before a group's first election, a voter without any state may merely be starting for the first time.
func (s *Survey) hasRecordedLoss() bool {
	hadElection := s.GetTerm() > getInitialPosition().Term
	return hadElection && s.hasLostEntries(s.Self.Node) && HasQuorum(s.Voters, s.hasLostEntries) || s.IsEmpty() && s.IsCreated
}

// mayRepeatTerm reports whether another voter's earlier incarnation can still be heard, while that voter or this one has lost its log.
// The two may have elected a leader whose term no disk records, and whose delayed appends would pass for those of a new one.
func (s *Survey) mayRepeatTerm() bool {
	return !s.IsOnlyLearner() && slices.ContainsFunc(s.listReports(s.Voters), func(report *Report) bool {
		return report.Node != s.Self.Node && !report.HasRevoked && (s.hasLostEntries(s.Self.Node) || s.hasLostEntries(report.Node))
	})
}

// KnownCommit is the evidence of a shard's commits at one time.
type KnownCommit struct {
	// position is the highest of the watermark and the learners, and index the highest of the voters.
	position Position
	index    uint64
}

// GetKnownCommit returns the evidence in s.
func (s *Survey) GetKnownCommit() KnownCommit {
	known := KnownCommit{position: s.Watermark}
	for _, report := range s.listReports(s.Learners) {
		if generation.IsBehind(known.position, report.Commit) {
			known.position = report.Commit
		}
	}
	for _, report := range s.listReports(s.Voters) {
		known.index = max(known.index, report.Commit.Index)
	}
	return known
}

// LacksCommit reports whether the replica may be a voter, and the best log lacks an entry that known shows to be committed.
// A leader of that entry's term holds it, but may have appended it after its report.
func (s *Survey) LacksCommit(known KnownCommit) bool {
	best := s.FindBestLog()
	isMissing := generation.IsBehind(best, known.position) && (!s.HasLeader() || best.Term < known.position.Term) || best.Index < known.index
	return isMissing && !s.IsOnlyLearner()
}

// needsObservers reports whether a quorum of voters has restarted, and so may have lost a commit that only a watermark shows.
func (s *Survey) needsObservers() bool {
	return !s.IsEmpty() && !s.HasToken && HasQuorum(s.Voters, func(node model.NodeID) bool { return !s.isRecoveredWitness(node) })
}
