package replication

import (
	"cmp"
	"errors"

	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// ErrDataLost tells an operator what ReplicaStatus.IsDataLost means.
var ErrDataLost = errors.New("too many replicas have lost committed data; restore their data directories, " +
	"check that cluster.yaml is current, or run edgechase recover")

// creationDelayTicks is how long all witnesses must have answered before a group starts empty. It lets
// nodes that are missing from an old node list reconnect, and report that the shard already exists.
const creationDelayTicks = 5

// skipDelayTicks is how long a replica waits for the last voter once the others' reports suffice. Skipping a live one costs it a round trip.
const skipDelayTicks = 2

// recovery protects a group from a disk that was emptied or rolled back; a replica cannot detect
// the latter. After every start it takes no part in Raft until its witnesses have reported their terms
// and logs, and those show that no commit is lost. Package rejoin decides, and recovery acts.
type recovery struct {
	env        *environment
	log        *replicaLog
	witnesses  witnessSet
	registry   ShardRegistry
	history    historyKeeper
	onAdmitted func(hasLeader bool)

	phase rejoin.Phase
	// target is the best reported log, which holds all that the previous incarnation helped to commit.
	// While catching up, the replica does not campaign, and votes as if it held that log.
	// Otherwise it could elect a replica that lacks a committed entry.
	target position
	// admissionSync is the sequence number of the sync that makes the state at admission durable.
	admissionSync uint64
	// completionSync is the sequence number of the sync that makes the log durable up to target.
	completionSync uint64
	// creationTick is the first tick at which the replica may join an empty group.
	creationTick int
	// observerTimeoutTick ends the wait for the observers' watermarks, and skipTick that for the last voter. Each is 0 before its wait.
	observerTimeoutTick, skipTick int
	// mayCreate is set by Host.CreateShard. isUncreated means that only the lack of it keeps the group from starting empty.
	mayCreate, isUncreated bool
	// isRefused means that the last survey showed a possible loss of commits. Reports are not simultaneous,
	// so a new group can look like that briefly; refusedTicks counts how long it has lasted.
	isRefused    bool
	refusedTicks int
	// commitBeforeRound was known before the first query of the current collect round.
	commitBeforeRound rejoin.KnownCommit
	// hasTokenMismatch means that a restart token has shown the log to be old or damaged.
	hasTokenMismatch bool
}

func (r *recovery) advancePhase(next rejoin.Phase) {
	assertInvariant(next == r.phase+1, "recovery skips no phase")
	r.phase = next
}

func (r *recovery) isDurablyComplete() bool {
	return r.phase == rejoin.PhaseComplete && r.env.syncs.isComplete(r.completionSync)
}

// isDataLost reports whether the shard is stopped until an operator acts.
func (r *recovery) isDataLost() bool { return r.refusedTicks >= r.env.electionTicks }

// canCampaign delays a group's first election until all its voters have durably joined. A voter
// without any state in a group with entries has therefore lost its disk, and is not merely late.
func (r *recovery) canCampaign() bool {
	return r.phase == rejoin.PhaseComplete && !r.env.isSuspended() && (!r.log.isEmpty() || r.isDurablyComplete() && r.witnesses.haveVotersRecovered())
}

// canVoteFor reports whether a candidate whose log ends at last holds all that this replica may have lost.
func (r *recovery) canVoteFor(last position) bool {
	return r.phase == rejoin.PhaseComplete || !isBehind(last, r.target)
}

func (r *recovery) start() {
	r.registerShard()
	r.witnesses.queryAll()
	r.evaluateReports()
}

// restart keeps only the dependencies, and the evidence of an old disk.
func (r *recovery) restart() {
	r.witnesses.isGroupFound = false
	*r = recovery{
		env: r.env, log: r.log, witnesses: r.witnesses, registry: r.registry, history: r.history, onAdmitted: r.onAdmitted,
		hasTokenMismatch: r.hasTokenMismatch && r.phase != rejoin.PhaseComplete,
	}
}

// registerShard waits for a commit, because until then a crash can leave a new group empty again.
func (r *recovery) registerShard() {
	if state := r.log.state; state.hardState.Commit > getInitialPosition().Index || !state.newestMembership.isInitial() {
		r.registry.Add(state.shard)
	}
}

func (r *recovery) runTick() {
	r.registerShard()
	if r.phase == rejoin.PhaseComplete && !r.log.isEmpty() {
		return
	}
	// A stopped shard waits for an operator, so it repeats its survey only once per election timeout.
	if r.isRefused && r.isDataLost() && r.env.tickCount%r.env.electionTicks != 0 {
		return
	}
	if removal := r.log.state.findUnconfirmedRemoval(); removal != nil {
		r.witnesses.queryNodes(removal.listMembers())
	}
	r.witnesses.queryNodes(r.log.state.laterGenerationMembers)
	r.witnesses.queryAll()
	r.witnesses.searchForGroup()
	r.evaluateReports()
	if !r.isRefused {
		r.refusedTicks = 0
		return
	}
	r.refusedTicks++
	if r.refusedTicks == r.env.electionTicks {
		r.env.context.Logger.Error("shard is stopped",
			"shard", r.log.state.shard, "voters", r.log.state.newestMembership.Voters, "error", ErrDataLost)
	}
}

func (r *recovery) handleReport(message *report) {
	if message.IsCreated {
		r.registry.Add(r.log.state.shard)
	}
	r.registerShard()
	r.env.history.RaiseWatermark(message.Watermark)
	r.logTokenMismatch(message.RestartToken)
	if message.IsSettled && message.Membership.Position == r.log.state.newestMembership.Position {
		r.log.settledMembership = message.Membership.Position
	}
	r.evaluateReports()
}

func (r *recovery) logTokenMismatch(token *restartToken) {
	if token == nil || r.phase != rejoin.PhaseRevoking || r.hasTokenMismatch || token.matchesLog(r.log) {
		return
	}
	r.hasTokenMismatch = true
	r.env.stats.RestartTokenMismatches++
	r.env.context.Logger.Warn("log differs from the one at the last stop; waiting for all voters",
		"shard", r.log.state.shard, "last_index", r.log.memory.getLastIndex(), "expected_index", token.Last.Index)
}

func (r *recovery) buildSurvey() *rejoin.Survey {
	survey, state := r.witnesses.buildSurvey(), r.log.state
	mark := r.env.history.GetWatermark(state.shard, state.computeWatermarkKey())
	survey.Watermark, survey.IsCreated = rejoin.Position{Term: mark.Term, Index: mark.Index}, r.registry.Contains(state.shard)
	if begun := &state.generation; begun.IsRecovered() && mark.Term < begun.FirstTerm { // Old disks of all voters can have adopted the generation.
		survey.Watermark = rejoin.Position{Term: begun.FirstTerm}
	}
	return survey
}

func (r *recovery) buildState() *rejoin.State {
	tickCount := r.env.tickCount
	return &rejoin.State{
		Phase: r.phase, CommitBeforeRound: r.commitBeforeRound,
		MaySkipVoter:   r.skipTick != 0 && tickCount >= r.skipTick && !r.log.state.generation.IsUnverified,
		AwaitsObserver: (r.observerTimeoutTick == 0 || tickCount < r.observerTimeoutTick) && len(r.witnesses.listSilentObservers()) > 0,
		MayStartEmpty:  tickCount >= r.creationTick, HasHistory: r.log.state.history.isSet(), MayCreate: r.mayCreate, IsSuspended: r.env.isSuspended(),
	}
}

// hasRevoked reports whether no witness accepts the messages of this replica's earlier incarnations.
func (r *recovery) hasRevoked() bool {
	return r.phase != rejoin.PhaseRevoking || rejoin.HasEnoughReports(r.buildState(), r.buildSurvey())
}

func (r *recovery) evaluateReports() {
	r.isUncreated = false
	if r.phase == rejoin.PhaseComplete || r.log.state.seal != 0 || r.log.state.findUnconfirmedRemoval() != nil {
		return
	}
	r.witnesses.updateUnheardVoters()
	survey := r.buildSurvey()
	action, isRefused := rejoin.Decide(r.buildState(), survey)
	if action != rejoin.AwaitReports {
		r.isRefused = isRefused
	}
	switch action {
	case rejoin.AwaitReports, rejoin.Wait:
	case rejoin.AwaitLastVoter:
		r.skipTick = cmp.Or(r.skipTick, r.env.tickCount+skipDelayTicks)
	case rejoin.StartCollecting:
		r.startCollecting(survey)
	case rejoin.RepeatCollecting:
		r.commitBeforeRound = survey.GetKnownCommit()
		r.witnesses.startCollectRound()
	case rejoin.PollObservers:
		r.observerTimeoutTick = cmp.Or(r.observerTimeoutTick, r.env.tickCount+creationDelayTicks)
		r.witnesses.queryNodes(r.witnesses.listSilentObservers())
	case rejoin.AwaitCreation:
		r.isUncreated = true
	case rejoin.ProposeHistory:
		r.history.proposeHistory()
	case rejoin.Join:
		if !r.log.isEmpty() || survey.IsEmpty() && !r.log.hasData() || r.env.history.BindCluster(r.log.state.history.Cluster) {
			r.startCatchingUp(survey)
		}
	case rejoin.LowerTarget:
		if best := position(survey.FindBestLog()); isBehind(best, r.target) {
			r.target = best
		}
		r.checkCatchUp()
	}
}

func (r *recovery) startCollecting(survey *rejoin.Survey) {
	r.advancePhase(rejoin.PhaseCollecting)
	r.log.state.raiseTerm(survey.GetTerm())
	r.creationTick = r.env.tickCount + creationDelayTicks
	r.witnesses.startCollectRound()
	r.evaluateReports() // a sole voter awaits no report
}

// startCatchingUp admits the replica to its group, without a vote in the highest reported term.
func (r *recovery) startCatchingUp(survey *rejoin.Survey) {
	r.advancePhase(rejoin.PhaseCatchingUp)
	state := r.log.state
	switch {
	case !survey.IsComplete():
		r.env.stats.VotersSkipped++
	case survey.HasToken && len(survey.AwaitedNodes) > 0:
		r.env.stats.RestartTokensUsed++
	}
	r.target, r.witnesses.isGroupFound = position(survey.FindBestLog()), true
	r.witnesses.peers.relayUnheardVoters(r.witnesses.listPossibleVoters())
	state.raiseTerm(survey.GetTerm())
	if survey.IsOnlyLearner() {
		state.clearLoss() // no commit depends on a learner's acknowledgments
	} else {
		r.history.verifyGeneration()
	}
	r.log.discardUnusableEntries()
	state.hardState.Vote = uint64(r.env.self) // never counted: a campaign starts a new term
	state.save()
	r.admissionSync = r.env.syncs.requestSync()
	r.checkCatchUp()
	r.onAdmitted(survey.HasLeader())
}

// checkCatchUp must follow every change to the log.
func (r *recovery) checkCatchUp() {
	if r.phase == rejoin.PhaseCatchingUp && !isBehind(r.log.memory.getLastPosition(), r.target) {
		r.complete()
	}
}

func (r *recovery) complete() {
	r.advancePhase(rejoin.PhaseComplete)
	r.refusedTicks = 0
	r.log.state.clearLoss()
	r.completionSync = r.env.syncs.requestSync()
}
