package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

const (
	// batchesPerHeartbeat keeps a spare follower well within the lag of one tick, at which it counts as caught up.
	batchesPerHeartbeat = 4
	maxBatchedBytes     = maxCatchUpBytes / 2
)

// appendBatch delays the entries for a spare follower: one that is behind a quorum of the others. In a large cluster no two
// shards share a packet or a sync, so each append costs two packets and a sync of its own, and no commit waits for this one.
// If a member of that quorum fails or slows down, the next batch puts the spare follower ahead, and they change roles.
type appendBatch struct {
	dueTime time.Duration
	timer   *timers.Timer
	// acknowledgedIndex was first acknowledged at acknowledgmentTime.
	acknowledgedIndex  uint64
	acknowledgmentTime time.Duration
}

// deferAppend reports whether message has joined the backlog for a later batch.
func (s *appendStream) deferAppend(message *raftpb.Message) (isDeferred bool) {
	env := s.leader.env
	if len(env.cluster.Nodes) <= backbone.MaxFullMeshNodes {
		return false
	}
	delay, byteCount := s.batch.dueTime-env.context.Now(), s.backlogBytes+sumEntryBytes(message.Entries)
	if delay <= 0 || byteCount > maxBatchedBytes || s.leader.peers.isUrgent(message) || !s.isSpare() {
		return false
	}
	if s.backlogBytes = byteCount; !s.batch.timer.IsPending() {
		s.batch.timer = env.context.Schedule(delay, func() { env.credits.scheduleBacklog(s) })
	}
	return true
}

func (s *appendStream) isSpare() bool {
	voters := s.leader.log.membership.Voters
	// A learner must catch up to be promoted.
	return slices.Contains(voters, s.node) && rejoin.HasQuorum(voters, func(node model.NodeID) bool {
		if own := s.leader.streams.get(node); node == s.leader.env.self {
			return !own.lacksCredit && own.backlogBytes == 0
		}
		if s.leader.followers.get(node).isOccupied && !s.leader.followers.get(s.node).isOccupied {
			return false // Only a follower that is ahead can win the next election.
		}
		own, other := &s.batch, &s.leader.streams.get(node).batch
		return cmp.Or(cmp.Compare(own.acknowledgedIndex, other.acknowledgedIndex),
			cmp.Compare(other.acknowledgmentTime, own.acknowledgmentTime), cmp.Compare(node, s.node)) < 0
	})
}

func (b *appendBatch) recordAcknowledgment(index uint64, now time.Duration) {
	if index > b.acknowledgedIndex {
		b.acknowledgedIndex, b.acknowledgmentTime = index, now
	}
}

func (b *appendBatch) recordSend(env *environment) {
	b.timer.Stop()
	b.dueTime = env.context.Now() + env.cluster.Timers.Heartbeat/batchesPerHeartbeat
}
