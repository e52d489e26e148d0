package deadlock

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// Transaction is the detector state that a coordinator keeps for one transaction attempt.
// The zero value is a transaction that has made no request.
type Transaction struct {
	// Floor is the highest rank heard from the locks that the transaction holds.
	Floor Rank
	// Hint, unless it is nil, describes a wait for one of those locks.
	Hint      *Hint
	location  waitLocation
	isWaiting bool
}

// BeginWait notes that the request id has been sent to shard.
func (t *Transaction) BeginWait(id WaitID, shard ShardID) {
	t.location, t.isWaiting = waitLocation{wait: id, shard: shard}, true
}

// EndWait notes that the request is no longer pending. floor is the result of Detector.RemoveWait if the
// request was queued, even if it then timed out, and of Detector.GetGrantFloor if it was granted at once.
func (t *Transaction) EndWait(floor Rank) {
	t.Floor, t.isWaiting = max(t.Floor, floor), false
}

// HandleMessage processes a message from Environment.SendToCoordinator. It returns true
// if the transaction has lost locks; the coordinator must then end it, unless it is
// already committing. If it has a pending wait, that shard's answer is the outcome.
func (t *Transaction) HandleMessage(message Message, sendToShard func(ShardID, Message)) (hasLostLocks bool) {
	switch body := message.body.(type) {
	case *lockLoss:
		return true
	case *probe:
		t.Floor = max(t.Floor, body.getRank())
		t.Hint = cmp.Or(body.hint, t.Hint)
		if t.isWaiting && !seededbug.IsActive(seededbug.DroppedProbes) {
			next := *body
			next.target = t.location.wait
			sendToShard(t.location.shard, Message{&next})
			if body.needsLocation {
				sendToShard(body.source.shard, Message{new(t.location)})
			}
		}
	}
	return false
}
