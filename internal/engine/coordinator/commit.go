package coordinator

import (
	"math"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// noPrimary is the primary of a transaction without writes.
const noPrimary = model.ShardID(math.MaxUint32)

// commitDriver runs commits: it moves transactions from stateIdle through statePreparing and stateDeciding.
type commitDriver struct {
	routes shardRoutes
	txns   *txnTable
	window commitWindow

	// Reused buffers. Nothing in them outlives one call.
	codec       codec.Codec
	request     wire.CommitRequest
	encoded     wire.Encoded
	writeShards []model.ShardID
}

// startCommit begins two-phase commit. The shard of the first write is the primary: it commits
// last, and its Raft entry is the decision. With one shard that is the only step.
func (d *commitDriver) startCommit(txn *transaction, writes []*pb.Write) ending {
	writeBytes, end := d.assignWrites(txn, writes)
	if end.outcome != model.OutcomeOpen {
		return end
	}
	if len(txn.participants) == 0 {
		return ending{outcome: model.OutcomeCommitted}
	}
	txn.primary = noPrimary
	if len(writes) > 0 {
		txn.primary = d.writeShards[0]
	}
	d.encodeRequests(txn, writes, writeBytes)
	txn.becomePreparing()
	if !txn.hasAwaitedParticipant() {
		txn.becomeDeciding()
	}
	if writeBytes <= maxSmallCommitBytes {
		d.sendRequests(txn, nil)
	} else {
		txn.window.writeBytes = int32(writeBytes)
		d.enterWindow(txn)
	}
	return ending{}
}

// assignWrites validates writes, stores their shards in d.writeShards and returns their size.
func (d *commitDriver) assignWrites(txn *transaction, writes []*pb.Write) (writeBytes int, end ending) {
	if len(writes) > model.MaxTxnLocks {
		return 0, makeInvalid("commit has %d writes; the limit is %d", len(writes), model.MaxTxnLocks)
	}
	d.writeShards = d.writeShards[:0]
	for index, write := range writes {
		if end := checkKey("writes", index, write.GetKey()); end.outcome != model.OutcomeOpen {
			return 0, end
		}
		if size := len(write.GetValue()); size > model.MaxValueBytes {
			return 0, makeInvalid("writes[%d]: value has %d bytes; the limit is %d", index, size, model.MaxValueBytes)
		}
		held := txn.findParticipant(d.routes.findShard(write.GetKey()))
		if held == nil {
			return 0, makeInvalid("writes[%d]: key %q is not locked in exclusive mode", index, write.GetKey())
		}
		held.hasWrites = true
		d.writeShards = append(d.writeShards, held.shard)
		writeBytes += len(write.GetKey()) + len(write.GetValue())
	}
	if writeBytes > model.MaxTxnWriteBytes {
		return 0, makeInvalid("writes have %d bytes; the limit is %d", writeBytes, model.MaxTxnWriteBytes)
	}
	return writeBytes, ending{}
}

// encodeRequests stores each participant's request, all in one allocation.
func (d *commitDriver) encodeRequests(txn *transaction, writes []*pb.Write, writeBytes int) {
	const bytesPerRequest, bytesPerWrite = 32, 4
	buffer := make([]byte, 0, writeBytes+bytesPerWrite*len(writes)+bytesPerRequest*len(txn.participants))
	request := &d.request
	for index := range txn.participants {
		held := &txn.participants[index]
		*request = wire.CommitRequest{
			Serial: d.txns.nextSerial(), Txn: txn.id, Owner: txn.owner, Token: held.token, Primary: txn.primary,
			Participants: request.Participants[:0], Writes: request.Writes[:0],
		}
		for writeIndex, write := range writes {
			if d.writeShards[writeIndex] == held.shard {
				request.Writes = append(request.Writes, convertWrite(write))
			}
		}
		if held.shard == txn.primary {
			for _, other := range txn.participants {
				if other.hasWrites && other.shard != txn.primary {
					request.Participants = append(request.Participants, other.shard)
				}
			}
		}
		start := len(buffer)
		buffer = d.codec.Append(buffer, request)
		held.commitRequest = buffer[start:]
		clear(request.Writes)
	}
}

func convertWrite(write *pb.Write) wire.RowWrite {
	if write.GetDelete() {
		return wire.RowWrite{Key: write.GetKey()}
	}
	return wire.RowWrite{Key: write.GetKey(), Value: model.Value{Data: write.GetValue(), Exists: true}}
}

// isAwaited reports whether the current step of the commit waits for held.
func (t *transaction) isAwaited(held *participant) bool {
	if held.shard == t.primary {
		return t.isDeciding() && !held.hasAnswered()
	}
	return t.isPreparing() && !held.hasAnswered()
}

func (t *transaction) hasAwaitedParticipant() bool {
	for index := range t.participants {
		if t.isAwaited(&t.participants[index]) {
			return true
		}
	}
	return false
}

// sendRequests sends the awaited requests to the shards that isSelected accepts, or to all if it is nil.
func (d *commitDriver) sendRequests(txn *transaction, isSelected func(model.ShardID) bool) {
	if txn.window.isWaiting() || !txn.order.tryPass() {
		return
	}
	for index := range txn.participants {
		held := &txn.participants[index]
		if txn.isAwaited(held) && (isSelected == nil || isSelected(held.shard)) && d.routes.confirmRoute(held.shard) {
			held.isCommitSent = true
			d.encoded = wire.Encoded{PayloadKind: wire.KindCommitRequest, Payload: held.commitRequest}
			d.routes.Send(held.shard, &d.encoded)
		}
	}
}

// repeatRequests continues the commit of txn after the routes that isAffected accepts have changed.
func (d *commitDriver) repeatRequests(txn *transaction, isAffected func(model.ShardID) bool) {
	if txn.window.position == windowSuspended {
		d.enterWindow(txn)
	} else {
		d.sendRequests(txn, isAffected)
	}
}

// enterWindow queues a large commit, or suspends it if it has no route.
func (d *commitDriver) enterWindow(txn *transaction) {
	if d.findUnreachable(txn) == nil {
		d.moveInWindow(txn, windowQueued)
	} else {
		d.moveInWindow(txn, windowSuspended)
	}
}

// moveInWindow moves a large commit to position, and sends the commits for which the window then has space.
func (d *commitDriver) moveInWindow(txn *transaction, position windowPosition) {
	d.window.moveCommit(txn, position)
	for next := d.window.admitNext(); next != nil; next = d.window.admitNext() {
		if d.findUnreachable(next) == nil {
			d.sendRequests(next, nil)
		} else {
			d.window.moveCommit(next, windowSuspended)
		}
	}
}

// findUnreachable returns an awaited participant that has no ready route, or nil.
func (d *commitDriver) findUnreachable(txn *transaction) (unreachable *participant) {
	for index := range txn.participants {
		if held := &txn.participants[index]; txn.isAwaited(held) && !d.routes.confirmRoute(held.shard) {
			unreachable = held
		}
	}
	return unreachable
}

func (d *commitDriver) handleReply(reply *wire.CommitReply) {
	txn := d.txns.find(reply.Txn)
	if txn == nil || txn.owner != reply.Owner || reply.Outcome >= model.OutcomeCount {
		return
	}
	held := txn.findParticipant(reply.Shard)
	if held == nil || !txn.isAwaited(held) {
		return
	}
	d.routes.MarkAlive(held.shard)
	held.commitRequest = nil
	switch {
	case reply.Outcome == model.OutcomeCommitted || reply.Outcome == model.OutcomeUnknown:
		d.txns.finish(txn, ending{outcome: reply.Outcome})
	case reply.Outcome == model.OutcomeInvalidArgument:
		d.txns.fail(txn, makeInvalid("a written key on shard %d is not locked in exclusive mode", held.shard))
	case reply.Outcome != wire.OutcomeVotedYes:
		d.txns.fail(txn, ending{outcome: reply.Outcome})
	case txn.hasAwaitedParticipant():
	case txn.primary == noPrimary:
		d.txns.finish(txn, ending{outcome: model.OutcomeCommitted})
	default:
		txn.becomeDeciding()
		d.sendRequests(txn, nil)
	}
	d.leaveWindowIfEnded(txn)
}

// checkCommit times out a commit for which a shard has been unreachable.
func (d *commitDriver) checkCommit(txn *transaction) {
	switch unreachable := d.findUnreachable(txn); {
	case d.routes.trackReachability(txn, unreachable == nil):
		d.abandonCommit(txn, makeUnavailable(unreachable.shard))
	case unreachable != nil && txn.window.position == windowInFlight:
		d.moveInWindow(txn, windowSuspended)
	}
}

// abandonCommit ends an unfinished commit with failure. Once the primary may have the request, the outcome
// is unknown instead, and nothing is released: the participants learn the outcome from the primary.
func (d *commitDriver) abandonCommit(txn *transaction, failure ending) {
	if txn.mayHaveCommitted() {
		d.txns.finish(txn, ending{outcome: model.OutcomeUnknown})
	} else {
		d.txns.fail(txn, failure)
	}
	d.leaveWindowIfEnded(txn)
}

func (d *commitDriver) leaveWindowIfEnded(txn *transaction) {
	if txn.hasEnded() && txn.window.position != windowOutside {
		d.moveInWindow(txn, windowOutside)
	}
}
