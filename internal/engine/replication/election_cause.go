package replication

// ElectionLogMessage is logged once for each candidacy. Election timeouts bound its rate.
const ElectionLogMessage = "election started"

// ElectionCause is the reason for which a replica became a candidate.
type ElectionCause uint8

// Causes of an election.
const (
	// CauseNoLeader means that the replica has heard no leader since it started.
	CauseNoLeader ElectionCause = iota
	// CauseLeaderSilent means that no message of the leader arrived for the election timeout.
	CauseLeaderSilent
	// CauseStepDown means that the leader, which may be this replica, gave up after a lost quorum or a disk stall.
	CauseStepDown
	// CauseHandover is a planned move.
	CauseHandover
	// CauseRetry means that this replica's previous candidacy produced no leader.
	CauseRetry
	ElectionCauseCount
)

// String returns the name used in logs and metric labels.
func (c ElectionCause) String() string {
	return [ElectionCauseCount]string{"no_leader", "leader_silent", "step_down", "handover", "retry"}[c]
}

// reportCandidacy counts and logs the election that has just begun.
func (e *election) reportCandidacy() {
	e.env.stats.ElectionsStarted++
	e.env.stats.ElectionsByCause[e.nextCause]++
	attributes := []any{"shard", e.log.state.shard, "term", e.log.getTerm(), "cause", e.nextCause.String()}
	if e.lastLeader != 0 {
		attributes = append(attributes, "last_leader", e.lastLeader)
	}
	if e.nextCause == CauseLeaderSilent {
		attributes = append(attributes, "silence", e.env.context.Now()-e.lastContactTime)
	}
	e.env.context.Logger.Info(ElectionLogMessage, attributes...)
	e.nextCause = CauseRetry
}

// reportStepDown counts and logs that this replica ends its leadership.
func (e *election) reportStepDown() {
	e.env.stats.StepDowns++
	cause := "quorum_silent"
	if e.env.syncs.isStalled() {
		cause = "disk_stalled"
	}
	e.env.context.Logger.Warn("leader stepped down", "shard", e.log.state.shard, "term", e.log.getTerm(), "cause", cause)
	e.nextCause = CauseStepDown
}
