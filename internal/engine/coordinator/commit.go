package coordinator

import (
	"math"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// noPrimary is the primary of a transaction without writes.
const noPrimary = model.ShardID(math.MaxUint32)

// startCommit begins two-phase commit. The shard of the first write is the primary: it commits
// last, and its Raft entry is the decision. With one shard that is the only step.
func (c *Coordinator) startCommit(txn *transaction, writes []*pb.Write) ending {
	writeBytes, end := c.assignWrites(txn, writes)
	if end.outcome != model.OutcomeOpen {
		return end
	}
	if len(txn.participants) == 0 {
		return ending{outcome: model.OutcomeCommitted}
	}
	txn.primary = noPrimary
	if len(writes) > 0 {
		txn.primary = c.writeShards[0]
	}
	c.encodeCommitRequests(txn, writes, writeBytes)
	txn.phase = phasePreparing
	if len(txn.participants) == 1 && len(writes) > 0 {
		txn.phase = phaseDeciding
	}
	c.admitCommit(txn, writeBytes)
	return ending{}
}

// assignWrites validates writes, stores their shards in c.writeShards and returns their size.
func (c *Coordinator) assignWrites(txn *transaction, writes []*pb.Write) (writeBytes int, end ending) {
	if len(writes) > model.MaxTxnLocks {
		return 0, makeInvalid("commit has %d writes; the limit is %d", len(writes), model.MaxTxnLocks)
	}
	c.writeShards = c.writeShards[:0]
	for index, write := range writes {
		if end := checkKey("writes", index, write.GetKey()); end.outcome != model.OutcomeOpen {
			return 0, end
		}
		if size := len(write.GetValue()); size > model.MaxValueBytes {
			return 0, makeInvalid("writes[%d]: value has %d bytes; the limit is %d", index, size, model.MaxValueBytes)
		}
		held := txn.findParticipant(c.findShard(write.GetKey()))
		if held == nil {
			return 0, makeInvalid("writes[%d]: key %q is not locked in exclusive mode", index, write.GetKey())
		}
		held.hasWrites = true
		c.writeShards = append(c.writeShards, held.shard)
		writeBytes += len(write.GetKey()) + len(write.GetValue())
	}
	if writeBytes > model.MaxTxnWriteBytes {
		return 0, makeInvalid("writes have %d bytes; the limit is %d", writeBytes, model.MaxTxnWriteBytes)
	}
	return writeBytes, ending{}
}

// encodeCommitRequests stores each participant's request, all in one allocation.
func (c *Coordinator) encodeCommitRequests(txn *transaction, writes []*pb.Write, writeBytes int) {
	const bytesPerRequest, bytesPerWrite = 32, 4
	buffer := make([]byte, 0, writeBytes+bytesPerWrite*len(writes)+bytesPerRequest*len(txn.participants))
	request := &c.commitRequest
	for index := range txn.participants {
		held := &txn.participants[index]
		*request = wire.CommitRequest{
			Txn: txn.id, Token: held.token, Primary: txn.primary,
			Participants: request.Participants[:0], Writes: request.Writes[:0],
		}
		for writeIndex, write := range writes {
			if c.writeShards[writeIndex] == held.shard {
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
		buffer = c.codec.Append(buffer, request)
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

// isAwaited reports whether the current phase of the commit waits for held.
func (t *transaction) isAwaited(held *participant) bool {
	return held.commitRequest != nil && (held.shard == t.primary) == (t.phase == phaseDeciding)
}

// sendCommitRequests sends the unanswered requests of the current phase to the shards that
// isSelected accepts, or to all if it is nil.
func (c *Coordinator) sendCommitRequests(txn *transaction, isSelected func(model.ShardID) bool) {
	if txn.isCommitQueued {
		return
	}
	for index := range txn.participants {
		held := &txn.participants[index]
		if txn.isAwaited(held) && (isSelected == nil || isSelected(held.shard)) && c.watchRoute(held.shard) {
			held.isCommitSent = true
			c.encoded = wire.Encoded{PayloadKind: wire.KindCommitRequest, Payload: held.commitRequest}
			c.Router.Send(held.shard, &c.encoded)
		}
	}
}

func (c *Coordinator) handleCommitReply(reply *wire.CommitReply) {
	txn := c.findTxn(reply.Txn)
	if txn == nil || !txn.isCommitting() || reply.Outcome >= model.OutcomeCount {
		return
	}
	held := txn.findParticipant(reply.Shard)
	if held == nil || !txn.isAwaited(held) {
		return
	}
	c.Router.MarkAlive(held.shard)
	held.commitRequest = nil
	switch {
	case reply.Outcome == model.OutcomeCommitted || reply.Outcome == model.OutcomeUnknown:
		c.finish(txn, ending{outcome: reply.Outcome})
	case reply.Outcome == model.OutcomeInvalidArgument:
		c.fail(txn, makeInvalid("a written key on shard %d is not locked in exclusive mode", held.shard))
	case reply.Outcome != model.OutcomeOpen:
		c.fail(txn, ending{outcome: reply.Outcome})
	case txn.hasAwaitedParticipant():
	case txn.primary == noPrimary:
		c.finish(txn, ending{outcome: model.OutcomeCommitted})
	default:
		txn.phase = phaseDeciding
		c.sendCommitRequests(txn, nil)
	}
}

func (t *transaction) hasAwaitedParticipant() bool {
	for index := range t.participants {
		if t.isAwaited(&t.participants[index]) {
			return true
		}
	}
	return false
}

// checkCommit times out a commit for which a shard has been unreachable. Once the primary
// may have the request, nothing is released: the participants learn the outcome from the primary.
func (c *Coordinator) checkCommit(txn *transaction) {
	var unreachable *participant
	for index := range txn.participants {
		if held := &txn.participants[index]; txn.isAwaited(held) && !c.watchRoute(held.shard) {
			unreachable = held
		}
	}
	switch {
	case !c.trackReachability(txn, unreachable == nil):
	case txn.phase == phaseDeciding && unreachable.isCommitSent:
		c.finish(txn, ending{outcome: model.OutcomeUnknown})
	default:
		c.fail(txn, makeUnavailable(unreachable.shard))
	}
}
