package replication

import "errors"

// ErrDataLost tells an operator what ReplicaStatus.IsDataLost means.
var ErrDataLost = errors.New("too many replicas have lost committed data; restore their data directories, " +
	`check that cluster.yaml is current, or run "edgechase recover"`)

// recoveryPhase only advances, one step at a time:
//
//	revoking ──> collecting ──> catching up ──> complete
type recoveryPhase uint8

const (
	recoveryRevoking   recoveryPhase = iota // awaits the reports of roundRevoke; Raft is stopped
	recoveryCollecting                      // awaits reports of roundCollect that allow it to join; Raft is stopped
	recoveryCatchingUp                      // Raft runs, but the log is behind target
	recoveryComplete
)

// creationDelayTicks is how long all witnesses must have answered before a group starts empty. It lets
// nodes that are missing from an old node list reconnect, and report that the shard already exists.
const creationDelayTicks = 5

// recovery protects a group from a disk that was emptied or rolled back; a replica cannot detect
// the latter. After every start it takes no part in Raft until its witnesses have reported their terms
// and logs, and those show that no commit is lost. After a clean stop, the holder of its restartToken is
// a sufficient witness. spec/recovery.pml models the rule.
type recovery struct {
	env        *environment
	log        *replicaLog
	witnesses  witnessSet
	registry   ShardRegistry
	history    historyKeeper
	onAdmitted func(hasLeader bool)

	phase recoveryPhase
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
	// observerTimeoutTick ends the wait for the observers' watermarks. It is 0 before that wait.
	observerTimeoutTick int
	// mayCreate is set by Host.CreateShard. isUncreated means that only the lack of it keeps the group from starting empty.
	mayCreate, isUncreated bool
	// isRefused means that the last survey showed a possible loss of commits. Reports are not simultaneous,
	// so a new group can look like that briefly; refusedTicks counts how long it has lasted.
	isRefused    bool
	refusedTicks int
	// commitBeforeRound was known before the first query of the current collect round.
	commitBeforeRound knownCommit
	// hasTokenMismatch means that a restart token has shown the log to be old or damaged.
	hasTokenMismatch bool
}

func (r *recovery) advancePhase(next recoveryPhase) {
	assertInvariant(next == r.phase+1, "recovery skips no phase")
	r.phase = next
}

func (r *recovery) isDurablyComplete() bool {
	return r.phase == recoveryComplete && r.env.syncs.isComplete(r.completionSync)
}

// isDataLost reports whether the shard is stopped until an operator acts.
func (r *recovery) isDataLost() bool { return r.refusedTicks >= r.env.electionTicks }

// canCampaign delays a group's first election until all its voters have durably joined. A voter
// without any state in a group with entries has therefore lost its disk, and is not merely late.
func (r *recovery) canCampaign() bool {
	return r.phase == recoveryComplete && !r.env.isSuspended() && (!r.log.isEmpty() || r.isDurablyComplete() && r.witnesses.haveVotersRecovered())
}

// canVoteFor reports whether a candidate whose log ends at last holds all that this replica may have lost.
func (r *recovery) canVoteFor(last position) bool {
	return r.phase == recoveryComplete || !isBehind(last, r.target)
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
		hasTokenMismatch: r.hasTokenMismatch && r.phase != recoveryComplete,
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
	if r.phase == recoveryComplete && !r.log.isEmpty() {
		return
	}
	// A stopped shard waits for an operator, so it repeats its survey only once per election timeout.
	if r.isRefused && r.isDataLost() && r.env.tickCount%r.env.electionTicks != 0 {
		return
	}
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
	r.evaluateReports()
}

func (r *recovery) logTokenMismatch(token *restartToken) {
	if token == nil || r.phase != recoveryRevoking || r.hasTokenMismatch || token.matchesLog(r.log) {
		return
	}
	r.hasTokenMismatch = true
	r.env.stats.RestartTokenMismatches++
	r.env.context.Logger.Warn("log differs from the one at the last stop; waiting for all voters",
		"shard", r.log.state.shard, "last_index", r.log.memory.getLastIndex(), "expected_index", token.Last.Index)
}

func (r *recovery) evaluateReports() {
	r.isUncreated = false
	if r.phase == recoveryComplete || r.log.state.seal != 0 || !r.witnesses.isRoundComplete() {
		return
	}
	reports := r.witnesses.buildSurvey()
	if r.phase == recoveryRevoking {
		if !r.witnesses.mayRepeatTerm(reports) {
			r.startCollecting(reports)
		}
		return
	}
	if r.awaitsLaterReports(reports) {
		r.isRefused = r.hasRecordedLoss(reports)
		return
	}
	r.isRefused = r.hasRecordedLoss(reports) || r.lacksCommit(reports)
	switch {
	case r.isRefused:
	case r.phase == recoveryCatchingUp:
		// Every survey that is not refused gives a safe target. A later one is lower if
		// a witness lost unsynced entries, which no replica may then hold.
		if best := reports.findBestLog().last; isBehind(best, r.target) {
			r.target = best
		}
		r.checkCatchUp()
	case r.env.isSuspended(), reports.isEmpty() && r.env.tickCount < r.creationTick, r.pollObservers(reports):
	case r.log.isEmpty() && (!reports.isEmpty() || r.log.hasData()) && !r.env.history.BindCluster(r.log.state.history.Cluster):
	case reports.isEmpty() && !r.log.state.history.isSet():
		if r.isUncreated = !r.mayCreate; !r.isUncreated {
			r.history.proposeHistory()
		}
	default:
		r.startCatchingUp(reports)
	}
}

// hasRecordedLoss reports whether commits may be lost for a reason other than lacksCommit.
func (r *recovery) hasRecordedLoss(reports *survey) bool {
	return reports.isInLostQuorum(r.env.self) || reports.isEmpty() && r.registry.Contains(r.log.state.shard)
}

func (r *recovery) startCollecting(reports *survey) {
	r.advancePhase(recoveryCollecting)
	r.log.state.raiseTerm(reports.term)
	r.creationTick = r.env.tickCount + creationDelayTicks
	r.witnesses.startCollectRound()
	r.evaluateReports() // a sole voter awaits no report
}

// startCatchingUp admits the replica to its group, without a vote in the highest reported term.
func (r *recovery) startCatchingUp(reports *survey) {
	r.advancePhase(recoveryCatchingUp)
	state := r.log.state
	if r.witnesses.findMatchingToken() != nil && len(r.witnesses.listAwaitedNodes()) > 0 {
		r.env.stats.RestartTokensUsed++
	}
	r.target, r.witnesses.isGroupFound = reports.findBestLog().last, true
	state.raiseTerm(reports.term)
	if r.witnesses.isOnlyLearner() {
		state.clearLoss() // no commit depends on a learner's acknowledgments
	} else {
		r.history.verifyGeneration()
	}
	r.log.discardUnusableEntries()
	state.hardState.Vote = uint64(r.env.self) // never counted: a campaign starts a new term
	state.save()
	r.admissionSync = r.env.syncs.requestSync()
	r.checkCatchUp()
	r.onAdmitted(reports.hasLeader)
}

// checkCatchUp must follow every change to the log.
func (r *recovery) checkCatchUp() {
	if r.phase == recoveryCatchingUp && !isBehind(r.log.memory.getLastPosition(), r.target) {
		r.complete()
	}
}

func (r *recovery) complete() {
	r.advancePhase(recoveryComplete)
	r.refusedTicks = 0
	r.log.state.clearLoss()
	r.completionSync = r.env.syncs.requestSync()
}
