package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Host runs the replicas of one event loop. Call its methods on that loop only.
type Host struct {
	options Options
	context *loop.Context
	timers  config.Timers
	syncs   syncQueue
	disk    diskMonitor

	slots    []*slot // indexed by shard; nil for the shards of other loops
	replicas []*replica
	touched  []*replica // replicas with work for the next Flush

	// tickCount counts heartbeat intervals. Timeouts are measured in ticks, which
	// are skipped during a pause, so a paused node suspects no peer on waking.
	tickCount     int
	electionTicks int
	isDraining    bool

	outgoingSnapshots     []*outgoingSnapshot // the first maxOutgoingSnapshots are in progress
	incomingSnapshotCount int
	stats                 Stats

	decoder  codec.Codec
	inbound  raftMessage
	outbound raftMessage
}

// NewHost loads the replicas of the loop's shards and schedules their timers.
func NewHost(options Options) (*Host, error) {
	timers := options.Cluster.Timers
	h := &Host{
		options:       options,
		context:       options.Context,
		timers:        timers,
		slots:         make([]*slot, options.Cluster.ShardCount),
		electionTicks: int((timers.Election + timers.Heartbeat - 1) / timers.Heartbeat),
	}
	if err := options.Override.validate(h.context.Node); err != nil {
		return nil, err
	}
	h.syncs.initialize(h.context, options.Log, int(timers.DiskStall/timers.Heartbeat))
	for index := range h.slots {
		shard := model.ShardID(index)
		if !h.context.OwnsShard(shard) {
			continue
		}
		h.slots[shard] = &slot{host: h, shard: shard}
		if err := h.slots[shard].load(); err != nil {
			return nil, fmt.Errorf("load replica of shard %d: %w", shard, err)
		}
	}
	h.context.SchedulePeriodic(timers.Heartbeat, h.runTick)
	return h, nil
}

// Deliver handles a message of a replication kind. It returns an error if the message is malformed.
func (h *Host) Deliver(from model.NodeID, envelope wire.Envelope) error {
	target := h.findSlot(model.ShardID(envelope.Route))
	if target == nil || !isValidNode(from) || from == h.context.Node {
		return fmt.Errorf("unexpected replication message from node %d for shard %d", from, envelope.Route)
	}
	switch envelope.Kind {
	case kindRaft:
		return h.deliverRaftMessage(target, from, envelope.Payload)
	case kindQuery:
		return decodeAndHandle(from, envelope.Payload, target.handleQuery)
	case kindReport:
		return deliverToReplica(target, from, envelope.Payload, (*replica).handleReport)
	case kindTokenRejection:
		return deliverToReplica(target, from, envelope.Payload, (*replica).handleTokenRejection)
	case kindSnapshotChunk:
		return deliverToReplica(target, from, envelope.Payload, (*replica).handleSnapshotChunk)
	case kindSnapshotReply:
		return deliverToReplica(target, from, envelope.Payload, (*replica).handleSnapshotReply)
	default:
		return fmt.Errorf("unknown replication message kind %d", envelope.Kind)
	}
}

func (h *Host) deliverRaftMessage(target *slot, from model.NodeID, payload []byte) error {
	h.inbound.Message = raftpb.Message{}
	if h.decoder.Decode(payload, &h.inbound) != nil || !h.inbound.isValid() {
		return codec.ErrMalformed
	}
	message := &h.inbound.Message
	if sender := target.findSession(from, h.inbound.Token); sender != nil {
		message.From, message.To = uint64(from), uint64(h.context.Node)
		copyMessageData(message)
		target.replica.handleRaftMessage(sender, message)
	} else if message.Type != raftpb.MsgApp && message.Type != raftpb.MsgAppResp {
		// The remaining types are periodic, which limits the rate of rejections.
		target.send(from, &tokenRejection{})
	}
	return nil
}

// HandleLinkReset resends what may have been lost on the link to node.
func (h *Host) HandleLinkReset(node model.NodeID) {
	for _, r := range h.replicas {
		remote := r.findPeer(node)
		if remote == nil {
			continue
		}
		r.sendQuery(remote)
		if r.isLeading {
			r.raft.ReportUnreachable(uint64(node))
			r.sendHeartbeats()
		}
	}
}

// Flush submits proposals, writes and sends entries, applies committed ones, and
// requests one sync for all groups.
func (h *Host) Flush() {
	for index := 0; index < len(h.touched); index++ { // state machines may extend h.touched
		r := h.touched[index]
		r.flush()
		r.isTouched = false
	}
	h.touched = h.touched[:0]
	h.inbound.releaseEntries()
	h.syncs.submitBatch()
}

func (h *Host) runTick() {
	h.tickCount++
	h.syncs.runTick(h.options.IsDiskStalled != nil && h.options.IsDiskStalled())
	h.sampleDiskLatency()
	h.Flush()
	for _, r := range slices.Clone(h.replicas) {
		r.runTick()
	}
	h.startCheckpoints()
	h.startHandovers()
	h.checkOutgoingSnapshots()
}

func (h *Host) findSlot(shard model.ShardID) *slot {
	if int(shard) >= len(h.slots) {
		return nil
	}
	return h.slots[shard]
}

// generateID returns a random, non-zero identifier.
func (h *Host) generateID() uint64 { return h.context.Random.Uint64() | 1 }

func isValidNode(node model.NodeID) bool { return node != 0 && node <= model.MaxNodeID }
