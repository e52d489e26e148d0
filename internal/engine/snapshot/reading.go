package snapshot

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// reading is one read, which asks the leader and then the other replicas, one at a time.
type reading struct {
	call
	driver  *Driver
	request wire.SnapshotRead
	done    func(*wire.CallReply)
	// askedNodes are those of the current round, and refusalCount is the number of its refusals.
	askedNodes   []model.NodeID
	refusalCount int
	sentAt       time.Duration
	// failure is the result if no replica returns rows. Damage outranks a missing view, which outranks silence.
	failure wire.CallStatus
}

// Read passes done the reply of a replica of shard to request, which it retains until then.
func (d *Driver) Read(shard model.ShardID, request wire.SnapshotRead, done func(*wire.CallReply)) {
	request.Call = d.context.NextTimestamp()
	started := &reading{driver: d, request: request, done: done, failure: wire.StatusSilent}
	started.call = call{id: request.Call, shard: shard, poll: started.repeatIfSilent, handle: started.handleReply}
	d.startCall(&started.call, d.cluster.Timers.Unavailable)
}

func (r *reading) repeatIfSilent() {
	if (r.sentAt == 0 || r.driver.context.Now()-r.sentAt >= repeatInterval) && !r.askNextReplica() {
		r.askedNodes, r.refusalCount = nil, 0
		r.askNextReplica()
	}
}

// askNextReplica returns false if this round has asked all.
func (r *reading) askNextReplica() bool {
	for _, node := range r.driver.router.ListReplicaHints(r.shard) {
		if !slices.Contains(r.askedNodes, node) {
			r.askedNodes, r.sentAt = append(r.askedNodes, node), r.driver.context.Now()
			r.driver.context.Send(node, wire.Route(r.shard), &r.request)
			return true
		}
	}
	return false
}

func (r *reading) handleReply(reply *wire.CallReply) {
	if isRefusal := reply.Status != wire.StatusOK && reply.Status != wire.StatusSilent; isRefusal {
		if r.refusalCount++; r.failure != wire.StatusDamaged {
			r.failure = reply.Status
		}
		if r.askNextReplica() || r.refusalCount < len(r.askedNodes) || r.driver.router.GetEpoch(r.shard) == 0 {
			return
		}
	}
	if reply.Status != wire.StatusOK {
		reply.Status = r.failure
	}
	r.driver.endCall(&r.call)
	r.done(reply)
}
