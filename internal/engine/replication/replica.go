package replication

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
	"github.com/edgechase/edgechase/internal/engine/replication/replicacopy"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/storage"
)

// replicaPhase says whether a replica takes part in Raft, which it does only while running.
// Any phase can be followed by closed.
//
//	querying <──> running <──> installing
//	                 └──> stopped
type replicaPhase uint8

const (
	replicaQuerying replicaPhase = iota // recovery has not admitted the replica to its group
	replicaRunning
	replicaInstalling // a snapshot is replacing the rows, which must not be used
	replicaStopped    // a restart token describes the term and the log, which must not change
	replicaClosed
)

// replica is one incarnation of this node's member of a Raft group. It connects the parts and owns their lifecycle.
type replica struct {
	env             *environment
	replicas        *replicaSet
	history         historyKeeper
	learnMembership func(committed *membership) // may close the replica

	phase     replicaPhase
	isTouched bool // the replica is in replicas.touched
	// earlierHistories are the proposals that the replica has given up since it joined its group.
	earlierHistories []historyID

	raft         *raftnode.Node
	log          replicaLog
	driver       raftDriver
	applier      applier
	peers        peerSet
	election     election
	recovery     recovery
	checkpointer checkpointer
	retention    rollingRetention
	sender       snapshotSender
	receiver     replicacopy.Receiver
	issuer       tokenIssuer
}

// replicaDependencies are what a slot gives its replica.
type replicaDependencies struct {
	env             *environment
	options         *Options
	state           *durableState
	retained        *retention.Log
	rows            storage.Replica
	replicas        *replicaSet
	snapshots       *replicacopy.Scheduler
	history         historyKeeper
	learnMembership func(committed *membership)
}

func newReplica(given replicaDependencies) *replica {
	env := given.env
	r := &replica{env: env, replicas: given.replicas, learnMembership: given.learnMembership}
	r.history = given.history
	log, peers := &r.log, &r.peers
	r.raft = raftnode.New(env.self, raftStorage{log}, r.markTouched)
	r.log = replicaLog{state: given.state, retained: given.retained}
	given.retained.Attach(log)
	r.peers = peerSet{env: env, history: given.history, state: given.state, incarnation: env.generateID(), round: roundRevoke}
	r.driver = raftDriver{
		env: env, raft: r.raft, log: log, peers: peers, applier: &r.applier, election: &r.election, recovery: &r.recovery,
		snapshots: &r.sender, getCopyProgress: r.getCopyProgress, learnMembership: given.learnMembership, earlierLeases: leaseBound{env: env},
	}
	r.applier = applier{env: env, log: log, rows: given.rows, onMembership: r.driver.applyMembership, onResume: r.markTouched}
	r.election = election{
		env: env, raft: r.raft, log: log, peers: peers, recovery: &r.recovery,
		getDamage: r.applier.getDamage, flush: r.driver.flush,
	}
	r.recovery = recovery{
		env: env, log: log, witnesses: witnessSet{env: env, log: log, peers: peers},
		registry: given.options.Registry, onAdmitted: r.joinGroup, history: given.history,
	}
	r.checkpointer = checkpointer{env: env, log: log, applier: &r.applier}
	r.sender = snapshotSender{Sender: replicacopy.MakeSender(given.snapshots, &r.sender), env: env, driver: &r.driver}
	r.receiver = replicacopy.MakeReceiver(given.snapshots, given.state.shard, given.rows, snapshotTarget{r})
	r.issuer = tokenIssuer{env: env, log: log, peers: peers, stopReplica: r.stopIfRecovered}
	r.applier.machine = given.options.NewStateMachine(given.state.shard, group{&r.driver, given.options.Registry}, given.rows)
	return r
}

// open loads the stored state and starts the recovery. The log and the rows may have been rolled back independently.
func (r *replica) open(stored *checkpoint, entries []raftpb.Entry, hasRows bool) (err error) {
	state := r.log.state
	if hasRows && stored.applied.Index >= state.truncated.Index {
		err = r.applier.restoreMachine(stored)
	}
	if r.applier.hasRows {
		r.log.restore(stored.applied, stored.membership, entries)
		r.checkpointer.recordDurable(stored.applied)
	} else {
		r.log.restore(state.truncated, state.newestMembership, entries)
	}
	r.recovery.start()
	return err
}

func (r *replica) changePhase(from, to replicaPhase) {
	if r.phase != from {
		panic(fmt.Sprintf("replica of shard %d enters phase %d from %d, expected from %d", r.log.state.shard, to, r.phase, from))
	}
	r.phase = to
}

func (r *replica) joinGroup(hasLeader bool) {
	r.changePhase(replicaQuerying, replicaRunning)
	r.env.history.MarkActive()
	r.driver.start()
	if replay := r.applier.replay; replay != nil { // see restartRecovery
		replay.scheduleStep()
	}
	if !hasLeader && r.log.membership.getCampaignRank(r.env.self) == 0 && r.applier.getDamage() == storage.DamageNone {
		r.election.expireLeader()
	}
}

// stopIfRecovered refuses while the log may lack entries that an earlier incarnation acknowledged.
func (r *replica) stopIfRecovered() (isStopped bool) {
	if r.phase != replicaRunning || r.recovery.phase != rejoin.PhaseComplete {
		return false
	}
	r.changePhase(replicaRunning, replicaStopped)
	r.stopRaft()
	r.receiver.Abort()
	return true
}

// restartRecovery leaves the group as a restart of the node would, but keeps the log and the state machine. It must not interrupt an installation.
func (r *replica) restartRecovery() {
	if r.phase == replicaRunning {
		r.changePhase(replicaRunning, replicaQuerying)
		r.stopRaft()
		r.receiver.Abort()
	}
	if r.phase == replicaQuerying {
		r.peers.incarnation, r.peers.round, r.peers.known = r.env.generateID(), roundRevoke, nil
		r.recovery.restart()
	}
}

// stopRaft also ends the exports, which must not outlast the rows.
func (r *replica) stopRaft() {
	r.driver.stop()
	r.sender.CancelAll()
}

func (r *replica) close() {
	assertInvariant(r.phase != replicaClosed, "a replica is closed once")
	r.phase = replicaClosed
	r.env.workingSets[r.log.state.shard] = nil
	r.stopRaft()
	r.receiver.Abort()
	r.peers.isClosed = true
	r.applier.close()
}

// markTouched makes the next Host.Flush visit the replica.
func (r *replica) markTouched() {
	if !r.isTouched {
		r.isTouched = true
		r.replicas.touched = append(r.replicas.touched, r)
	}
}

// runTick runs once per heartbeat interval, with no Ready unhandled.
func (r *replica) runTick() {
	r.receiver.RunTick()
	r.history.publishHistory()
	r.recovery.runTick()
	r.issuer.sendRequests()
	r.applier.logDamageChange()
	r.applier.endBatch()
	r.updateWorkingSet()
	if r.phase != replicaRunning {
		return
	}
	r.recordPeerFingerprints()
	leader := r.driver.leadership
	if leader == nil {
		r.checkpointer.trimMemoryLog()
		r.retention.runTick(r.env, &r.applier)
		r.election.runTick()
		return
	}
	leader.followers.runTick()
	leader.holds.runTick()
	r.checkpointer.trimMemoryLog()
	r.retention.runTick(r.env, &r.applier)
	if !leader.canContinue() {
		r.driver.stepDown()
		return
	}
	leader.runTick()
	r.announceRecoveryInTurn(leader)
}

// answerQuery completes the answer to a query from node.
func (r *replica) answerQuery(node model.NodeID, message *query, answer *report) {
	sender := r.peers.get(node)
	if sender.incarnation != answer.QueryIncarnation {
		r.replaceIncarnation(sender, answer.QueryIncarnation)
		r.peers.sendQuery(sender)
	}
	r.handleRelays(message.Relays)
	r.peers.relayIncarnation(sender, message.UnheardVoters)
	answer.QueryUnheardVoters, answer.QueryRelays = message.UnheardVoters, message.Relays
	answer.UnheardVoters, answer.IsSettled = r.peers.unheardVoters, r.log.isMembershipSettled()
	answer.Incarnation = r.peers.incarnation
	answer.Cookie = sender.incomingCookie
	answer.IsRecovered = r.recovery.isDurablyComplete()
	answer.HasRevoked = r.recovery.hasRevoked()
	answer.IsLeader = r.driver.leadership != nil
	answer.Last = r.log.memory.getLastPosition()
	answer.Pending = r.log.pendingMemberships
	answer.RestartToken = r.findValidToken(sender)
}

func (r *replica) handleReport(sender *peer, message *report) {
	if message.QueryIncarnation != r.peers.incarnation || !message.QueryRound.isSamePhase(r.peers.round) {
		return
	}
	r.driver.flush()
	// The adoption of a generation can close the replica, or give it another incarnation.
	if r.phase == replicaClosed || !r.history.admitReport(sender, message) || r.phase == replicaClosed || message.QueryIncarnation != r.peers.incarnation {
		return
	}
	if sender.incarnation != message.Incarnation {
		r.replaceIncarnation(sender, message.Incarnation)
	}
	sender.outgoingCookie, sender.report = message.Cookie, message
	r.updateRelays(sender, message)
	r.issuer.handleReport(sender, message)
	r.recovery.handleReport(message)
	if r.phase == replicaRunning && !r.election.hasLiveLeader() && r.log.isMembershipCommitUnknown() {
		// The quorum of the applied membership may include a replica that is already destroyed, or omit this one.
		r.driver.start()
	}
}

// replaceIncarnation forgets all that the peer's previous incarnation acknowledged or voted for. The caller
// must flush first, so that no message meant for that incarnation is sent to the new one.
func (r *replica) replaceIncarnation(remote *peer, incarnation uint64) {
	r.peers.replaceIncarnation(remote, incarnation)
	r.sender.Cancel(remote.node)
	if leader := r.driver.leadership; leader != nil && r.log.membership.hasMember(remote.node) {
		leader.resetFollower(remote.node)
	} else if r.election.role == raft.StateCandidate && remote.voteTerm == r.log.getTerm() {
		r.driver.start() // The library cannot forget one vote.
	}
}

func (r *replica) handleLinkReset(node model.NodeID) {
	if r.driver.leadership != nil {
		r.announceRecovery(node)
	}
	remote := r.peers.find(node)
	if remote == nil {
		return
	}
	r.peers.sendQuery(remote)
	if leader := r.driver.leadership; leader != nil && r.log.membership.hasMember(node) {
		leader.streams.get(node).restart()
		r.raft.SendHeartbeats()
	}
}
