package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	maxKeysPerRequest = 256
	// maxTimeoutMicroseconds, about 70 years, keeps deadlines from overflowing.
	maxTimeoutMicroseconds = 1 << 51
)

// lockCall is a client call that acquires keys, one shard request at a time.
type lockCall struct {
	// keys is in canonical order. The first grantedCount are held.
	keys         []callKey
	keyBytes     []byte
	values       []model.Value // in the caller's order; nil for a call with one key
	deadline     time.Duration // 0 if unbounded
	grantedCount int32
	valueBytes   int32
	mode         model.Mode
	noWait       bool

	// sendCount, which saturates, and the remaining fields describe the pending request.
	sendCount uint8
	// isEpochStale is set by the first check that finds a later epoch.
	isEpochStale bool
	shard        model.ShardID
	// epoch is the lock table that may have queued the request, if sendCount is positive.
	epoch uint64
}

type callKey struct {
	start, end  int32 // in keyBytes
	callerIndex int32
	shard       model.ShardID
}

func (l *lockCall) getKey(key callKey) []byte { return l.keyBytes[key.start:key.end] }

func (c *Coordinator) startLockCall(txn *transaction, call *pb.Call, mode model.Mode) ending {
	keys := call.GetKeys()
	if len(keys) == 0 {
		return makeInvalid("keys is empty")
	}
	if total := int(txn.lockCount) + len(keys); total > model.MaxTxnLocks {
		return makeInvalid("transaction requests %d locks; the limit is %d", total, model.MaxTxnLocks)
	}
	l := &txn.call
	*l = lockCall{keys: l.keys[:0], keyBytes: l.keyBytes[:0], mode: mode, noWait: call.GetNoWait()}
	for index, key := range keys {
		if end := checkKey("keys", index, key); end.outcome != model.OutcomeOpen {
			return end
		}
		start := len(l.keyBytes)
		l.keyBytes = append(l.keyBytes, key...)
		l.keys = append(l.keys, callKey{int32(start), int32(len(l.keyBytes)), int32(index), c.findShard(key)})
	}
	if len(keys) > 1 {
		l.values = make([]model.Value, len(keys))
		slices.SortFunc(l.keys, func(left, right callKey) int {
			return cmp.Or(cmp.Compare(left.shard, right.shard), bytes.Compare(l.getKey(left), l.getKey(right)))
		})
	}
	if timeout := min(call.GetTimeoutUs(), maxTimeoutMicroseconds); timeout > 0 {
		l.deadline = c.Context.Now() + time.Duration(timeout)*time.Microsecond
	}
	txn.lockCount += int32(len(keys))
	txn.phase = phaseLocking
	c.startLockRequest(txn)
	return ending{}
}

func (c *Coordinator) findShard(key []byte) model.ShardID {
	return model.FindShard(string(key), c.Cluster.ShardCount)
}

// startLockRequest requests the next keys as a request that no shard has seen.
func (c *Coordinator) startLockRequest(txn *transaction) {
	l := &txn.call
	l.shard = l.keys[l.grantedCount].shard
	l.sendCount = 0
	l.isEpochStale = false
	txn.detection.EndWait(0)
	if txn.outcome != model.OutcomeOpen {
		c.fail(txn, ending{outcome: txn.outcome})
	} else {
		c.sendLockRequest(txn)
	}
}

// sendLockRequest sends or repeats the pending request, or its withdrawal. Without a route it
// waits for HandleRouteReady. A request that one epoch may have queued never goes to another.
func (c *Coordinator) sendLockRequest(txn *transaction) {
	l, id := &txn.call, model.WaitID{Txn: txn.id, Request: txn.nextRequest}
	epoch := c.Router.GetEpoch(l.shard)
	if epoch == 0 || l.sendCount > 0 && epoch != l.epoch {
		c.Router.Watch(l.shard)
		if epoch != 0 && len(txn.participants) == 0 {
			c.handleLostWait(txn)
		}
		return
	}
	l.epoch, l.sendCount = epoch, min(l.sendCount+1, 2)
	if txn.outcome != model.OutcomeOpen {
		c.Router.Send(l.shard, &wire.Withdrawal{Wait: id, Outcome: txn.outcome})
		return
	}

	request := &c.lockRequest
	*request = wire.LockRequest{
		Wait: id, Epoch: epoch, Mode: l.mode, Priority: txn.priority, NoWait: l.noWait, Age: txn.age,
		Floor: txn.detection.Floor, IsAdmitted: id.Request > 1 || l.sendCount > 1,
		Label: append(request.Label[:0], txn.label...), HeldShards: request.HeldShards[:0], Keys: request.Keys[:0],
	}
	if l.deadline != 0 {
		request.Timeout = max(l.deadline-c.Context.Now(), 1)
	}
	for index := range txn.participants {
		held := &txn.participants[index]
		request.HeldShards = append(request.HeldShards, held.shard)
		if held.shard == l.shard {
			request.Token = held.token
		}
	}
	for _, key := range l.keys[l.grantedCount:] {
		if key.shard != l.shard || len(request.Keys) == maxKeysPerRequest {
			break
		}
		request.Keys = append(request.Keys, l.getKey(key))
	}
	txn.detection.BeginWait(id, l.shard)
	c.Router.Send(l.shard, request)
}

func (c *Coordinator) findPendingRequest(id model.WaitID) *transaction {
	txn := c.findTxn(id.Txn)
	if txn == nil || txn.phase != phaseLocking || txn.nextRequest != id.Request || txn.call.sendCount == 0 {
		return nil
	}
	return txn
}

// HandleRedirectedRequest processes a lock request that a node returned unprocessed. If that was
// its only copy, no shard has queued it, and it may go to any epoch.
func (c *Coordinator) HandleRedirectedRequest(request *wire.LockRequest) {
	switch txn := c.findPendingRequest(request.Wait); {
	case txn == nil:
	case txn.call.sendCount == 1:
		c.startLockRequest(txn)
	default:
		c.sendLockRequest(txn)
	}
}

func (c *Coordinator) handleLockReply(reply *wire.LockReply) {
	txn := c.findPendingRequest(reply.Wait)
	if txn == nil || reply.Outcome >= model.OutcomeCount {
		return
	}
	c.Router.MarkAlive(txn.call.shard)
	switch reply.Outcome {
	case model.OutcomeOpen:
		c.handleGrant(txn, reply)
	case model.OutcomeLockLost:
		c.handleLostWait(txn)
	case model.OutcomeInvalidArgument:
		c.fail(txn, makeReadLimitEnding())
	default:
		end := ending{outcome: reply.Outcome}
		if certificate := new(model.Certificate); codec.Unmarshal(reply.Certificate, certificate) == nil {
			end.certificate = certificate
		}
		c.fail(txn, end)
	}
}

func makeReadLimitEnding() ending {
	return makeInvalid("the values of keys exceed %d bytes, the limit for one call", model.MaxReadBytes)
}

func (c *Coordinator) handleGrant(txn *transaction, reply *wire.LockReply) {
	l := &txn.call
	remainingKeys := l.keys[l.grantedCount:]
	if len(reply.Values) == 0 || len(reply.Values) > len(remainingKeys) {
		return
	}
	if txn.findParticipant(l.shard) == nil {
		txn.participants = append(txn.participants, participant{shard: l.shard, token: reply.Token})
	}
	txn.detection.EndWait(reply.Floor)
	txn.nextRequest += uint32(len(reply.Values))
	l.grantedCount += int32(len(reply.Values))
	values := reply.Values
	if l.values != nil {
		for index, value := range reply.Values {
			l.valueBytes += int32(len(value.Data))
			l.values[remainingKeys[index].callerIndex] = model.Value{Data: slices.Clone(value.Data), Exists: value.Exists}
		}
		values = l.values
	}
	switch {
	case txn.outcome != model.OutcomeOpen:
		c.fail(txn, ending{outcome: txn.outcome})
	case l.valueBytes > model.MaxReadBytes:
		c.fail(txn, makeReadLimitEnding())
	case len(reply.Values) < len(remainingKeys):
		c.startLockRequest(txn)
	default:
		txn.phase, l.values = phaseIdle, nil
		txn.session.sendRows(txn, values)
	}
}

// handleLostWait ends a transaction whose wait was lost with its lock table, since it may have been a
// victim. One that holds no lock was in no cycle, and asks again under a new request number.
func (c *Coordinator) handleLostWait(txn *transaction) {
	const maxRestarts = 3
	if len(txn.participants) > 0 || txn.nextRequest > maxRestarts*maxKeysPerRequest {
		c.fail(txn, ending{outcome: cmp.Or(txn.outcome, model.OutcomeLockLost)})
		return
	}
	txn.nextRequest += maxKeysPerRequest
	c.startLockRequest(txn)
}

func (c *Coordinator) checkLockCall(txn *transaction) {
	l := &txn.call
	isReachable := c.watchRoute(l.shard)
	switch {
	case c.trackReachability(txn, isReachable):
		c.fail(txn, makeUnavailable(l.shard))
	case l.sendCount == 0 && l.deadline != 0 && c.Context.Now() >= l.deadline:
		c.fail(txn, ending{outcome: model.OutcomeLockTimeout})
	case !isReachable || l.sendCount == 0 || l.epoch == c.Router.GetEpoch(l.shard):
	case l.isEpochStale:
		c.handleLostWait(txn)
	default:
		// A redirect, which would show that the old leader never queued the request, gets one more interval.
		l.isEpochStale = true
	}
}

func makeUnavailable(shard model.ShardID) ending {
	outcome := seededbug.SelectValue(seededbug.UnavailableAsDeadlock, model.OutcomeUnavailable, model.OutcomeDeadlock)
	return ending{outcome: outcome, detail: fmt.Sprintf("shard %d has no reachable leader", shard)}
}
