package replication

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/replication/replicacopy"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// A Host starts maxHandoversPerTick. An avoided node starts all at once, because each shard that waits delays its cycles.
	maxHandoversPerTick = 32
	// checkpointRoundTicks spreads checkpoints that are due together over this many ticks.
	checkpointRoundTicks = 10
)

// ErrNotLeader reports that a Host does not lead the shard.
var ErrNotLeader = errors.New("this node does not lead the shard")

// Host runs the replicas of one event loop. Call its methods on that loop only.
type Host struct {
	options   Options
	env       environment
	slots     []*slot // indexed by shard; nil for the shards of other loops
	replicas  replicaSet
	snapshots replicacopy.Scheduler
	gossip    registryGossip
	runs      runGossip
	// rebuildCursor is the index in replicas.open of the last replica that could start a target search.
	rebuildCursor int
	// hasLoggedUncreated limits the warning about ErrNotCreated to one.
	hasLoggedUncreated bool

	decoder codec.Codec
	inbound raftMessage
}

// replicaSet lists the replicas of a Host.
type replicaSet struct {
	open    []*replica
	touched []*replica // have work for the next Flush
}

// NewHost loads the replicas of the loop's shards and schedules their timers.
func NewHost(options Options) (*Host, error) {
	context, timers := options.Context, options.Cluster.Timers
	h := &Host{options: options, slots: make([]*slot, options.Cluster.ShardCount)}
	h.env = environment{
		history: options.History, links: options.Links,
		context: context, cluster: options.Cluster, self: context.Node, workingSets: make(workingSets, options.Cluster.ShardCount),
		electionTicks: int((timers.Election + timers.Heartbeat - 1) / timers.Heartbeat), reportedLags: newLagReports(),
	}
	h.env.credits.budgets = map[model.NodeID]*credit.LagBudget{}
	h.env.syncs.initialize(context, options.Log, options.Store, int(timers.DiskStall/timers.Heartbeat))
	h.snapshots.Context = context
	h.gossip = registryGossip{env: &h.env, registry: options.Registry}
	h.runs = runGossip{env: &h.env, sentVersions: map[model.NodeID]uint64{}}
	for shard := range model.ShardID(len(h.slots)) {
		if !context.OwnsShard(shard) {
			continue
		}
		h.slots[shard] = &slot{env: &h.env, options: &h.options, replicas: &h.replicas, snapshots: &h.snapshots, shard: shard}
		if err := h.slots[shard].load(); err != nil {
			return nil, fmt.Errorf("load replica of shard %d: %w", shard, err)
		}
		h.slots[shard].publishHistory()
	}
	context.SchedulePeriodic(timers.Heartbeat, h.runTick)
	return h, nil
}

// Deliver handles a message of a replication kind. It returns an error if the message is malformed.
func (h *Host) Deliver(from model.NodeID, envelope wire.Envelope) error {
	target := h.findSlot(model.ShardID(envelope.Route))
	if target == nil || !isValidNode(from) || from == h.env.self {
		return fmt.Errorf("unexpected replication message from node %d for shard %d", from, envelope.Route)
	}
	switch envelope.Kind {
	case kindRaft, kindHeartbeat, kindUrgentRaft:
		h.env.workingSets.prefetchReplica(model.ShardID(envelope.Route))
		return h.deliverRaftMessage(target, from, envelope)
	case kindQuery:
		return decodeAndHandle(from, envelope.Payload, target.handleQuery)
	case kindReport:
		return deliverToReplica(target, from, envelope.Payload, (*replica).handleReport)
	case kindCookieRejection:
		return deliverToReplica(target, from, envelope.Payload, func(r *replica, sender *peer, _ *cookieRejection) {
			r.peers.sendQueryOncePerTick(sender)
		})
	case replicacopy.KindPiece:
		return deliverToReplica(target, from, envelope.Payload, func(r *replica, sender *peer, piece *copyPiece) {
			r.receiver.HandlePiece(sender.node, &piece.Piece)
		})
	case replicacopy.KindReply:
		return deliverToReplica(target, from, envelope.Payload, func(r *replica, sender *peer, reply *copyReply) {
			r.driver.flush()
			r.sender.HandleReply(sender.node, &reply.Reply)
		})
	case kindCreatedShards:
		return decodeAndHandle(from, envelope.Payload, h.gossip.handleCreatedShards)
	case kindHistoryRuns:
		return decodeAndHandle(from, envelope.Payload, h.runs.handleHistoryRuns)
	case kindTargetQuery:
		return decodeAndHandle(from, envelope.Payload, target.handleTargetQuery)
	case kindTargetOffer:
		return decodeAndHandle(from, envelope.Payload, target.handleTargetOffer)
	case kindWatermarks:
		return decodeAndHandle(from, envelope.Payload, h.handleWatermarks)
	case kindTokenOffer:
		return deliverToReplica(target, from, envelope.Payload, (*replica).handleTokenOffer)
	default:
		return fmt.Errorf("unknown replication message kind %d", envelope.Kind)
	}
}

// CanDeliverEarly reports whether an urgent message may overtake others. Raft is safe in any
// order, but rejects an append that leaves a gap, after which the leader stops pipelining.
func (h *Host) CanDeliverEarly(envelope wire.Envelope) bool {
	r := h.findReplica(model.ShardID(envelope.Route))
	return r != nil && h.decodeRaftMessage(envelope) && h.inbound.Message.Index <= max(r.driver.log.memory.getLastIndex(), r.driver.lastReceivedIndex)
}

func (h *Host) decodeRaftMessage(envelope wire.Envelope) (isValid bool) {
	h.inbound.Message, h.inbound.isUrgent = raftpb.Message{}, envelope.Kind == kindUrgentRaft
	return h.decoder.Decode(envelope.Payload, &h.inbound) == nil && h.inbound.isValid()
}

func (h *Host) deliverRaftMessage(target *slot, from model.NodeID, envelope wire.Envelope) error {
	if !h.decodeRaftMessage(envelope) {
		return codec.ErrMalformed
	}
	message := &h.inbound.Message
	if r := target.replica; r != nil && r.peers.isCookieValid(from, h.inbound.Cookie) {
		message.From, message.To = uint64(from), uint64(h.env.self)
		copyMessageData(message)
		r.applier.observeMessage(message, r.election.leader)
		r.driver.handleMessage(&h.inbound)
	} else if message.Type != raftpb.MsgApp && message.Type != raftpb.MsgAppResp {
		// The remaining types are periodic, which limits the rate of rejections.
		h.env.sendMessage(from, target.shard, &cookieRejection{})
	}
	return nil
}

// HandleLinkReset resends what may have been lost on the link to node, or with its disk.
func (h *Host) HandleLinkReset(node model.NodeID) {
	h.gossip.handleLinkReset(node)
	h.runs.handleLinkReset(node)
	for _, s := range h.slots {
		if s != nil {
			s.handleLinkReset(node)
		}
	}
}

// Flush submits proposals, writes and sends entries, applies committed ones, and
// requests one sync for all groups.
func (h *Host) Flush() {
	for index := 0; index < len(h.replicas.touched); index++ { // state machines may extend the list
		r := h.replicas.touched[index]
		r.driver.flush()
		r.isTouched = false
	}
	h.replicas.touched = h.replicas.touched[:0]
	h.env.credits.finishFlush()
	h.inbound.releaseEntries()
	h.env.syncs.submitBatch()
}

// SetDraining makes the Host hand over all leaderships and refuse new ones. A draining
// replica still campaigns, after a delay, if its shard has no leader.
func (h *Host) SetDraining(isDraining bool) { h.env.isDraining = isDraining }

// SetHealth sets the status of this node, whose level its replicas also report to their leaders.
func (h *Host) SetHealth(status health.Status) {
	if h.env.health, h.env.slowReason = status.Level, status.Reason; status.Level == health.Avoided {
		h.Flush()
		h.startHandovers()
	}
}

// GetSyncTimer returns the timer of the Host's log syncs.
func (h *Host) GetSyncTimer() *health.SyncTimer { return &h.env.syncs.timer }

// ListPeers returns the other voters of the Host's replicas in ascending order.
func (h *Host) ListPeers() (nodes []model.NodeID) {
	for _, r := range h.replicas.open {
		for _, node := range r.log.membership.Voters {
			if index, isListed := slices.BinarySearch(nodes, node); !isListed && node != h.env.self {
				nodes = slices.Insert(nodes, index, node)
			}
		}
	}
	return nodes
}

// ChangeReplicas starts to move shard, which this Host must lead, to the desired nodes.
// Once ReplicaStatus.Desired shows the list it is replicated,
// and any later leader completes the move. Until then the caller should repeat the call.
func (h *Host) ChangeReplicas(shard model.ShardID, desired []model.NodeID) error {
	if len(desired) > config.MaxReplicationFactor || !isNodeSet(desired) {
		return fmt.Errorf("desired replicas %v must be 1 to %d distinct node IDs from 1 to %d",
			desired, config.MaxReplicationFactor, model.MaxNodeID)
	}
	r := h.findReplica(shard)
	if r == nil || r.driver.leadership == nil {
		return fmt.Errorf("change replicas of shard %d: %w", shard, ErrNotLeader)
	}
	r.driver.leadership.reconfiguration.requested = slices.Clone(desired)
	return nil
}

func (h *Host) runTick() {
	h.env.tickCount++
	h.env.reportedLags.runTick()
	h.env.starvation.runTick(&h.env)
	h.env.syncs.runTick(h.options.IsDiskStalled != nil && h.options.IsDiskStalled())
	h.env.maxMemoryLogBytes, h.env.syncs.retentionDebt = h.computeMaxMemoryLogBytes(), h.computeRetentionDebt()
	h.Flush()
	h.env.isOccupied = h.env.hasSpareNodes() && slices.ContainsFunc(h.replicas.open, func(r *replica) bool { return r.driver.leadership != nil })
	h.runRebuilds()
	for _, r := range slices.Clone(h.replicas.open) {
		r.runTick()
	}
	for index := h.env.tickCount % checkpointRoundTicks; index < len(h.replicas.open); index += checkpointRoundTicks {
		switch r := h.replicas.open[index]; r.phase {
		case replicaRunning:
			r.checkpointer.runRound(len(h.replicas.open))
		case replicaQuerying:
			r.checkpointer.relocateEntries()
		case replicaInstalling, replicaStopped, replicaClosed:
		}
	}
	h.startHandovers()
	h.snapshots.RunTick()
	h.gossip.runTick()
	h.runs.runTick()
	h.publishWatermarks()
	h.logUncreatedShards()
	h.logAwaitedNodes()
}

func (h *Host) startHandovers() {
	startedCount := 0
	for _, r := range h.replicas.open {
		leader := r.driver.leadership
		if leader == nil {
			continue
		}
		if plan := leader.handovers.planHandover(); plan.target != 0 && (startedCount < maxHandoversPerTick || plan.isAvoided) {
			startedCount++
			leader.handovers.startHandover(plan)
		}
	}
}

func (h *Host) computeMaxMemoryLogBytes() int {
	loopBytes, usedBytes := memorybudget.RaftEntries.GetBytes()/h.env.context.LoopCount, 0
	for _, r := range h.replicas.open {
		usedBytes += r.log.memory.sizeBytes
	}
	// A busy replica may exceed its share while the others leave theirs unused.
	replicaCount := max(len(h.replicas.open), 1)
	return min(max(loopBytes/replicaCount, (loopBytes-usedBytes)/2), maxReplicaLogBytes)
}

func (h *Host) findSlot(shard model.ShardID) *slot {
	if int(shard) >= len(h.slots) {
		return nil
	}
	return h.slots[shard]
}

func (h *Host) findReplica(shard model.ShardID) *replica {
	if s := h.findSlot(shard); s != nil {
		return s.replica
	}
	return nil
}
