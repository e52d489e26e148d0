package coordinator

import (
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// assignWrites validates writes, stores their shards in d.writeShards and returns their size.
func (d *commitDriver) assignWrites(txn *transaction, writes []*pb.Write) (writeBytes int, end ending) {
	if writeBytes, end = checkWrites(writes); end.outcome != model.OutcomeOpen {
		return 0, end
	}
	d.writeShards = d.writeShards[:0]
	for index, write := range writes {
		held := txn.held.findParticipant(d.routes.findShard(write.GetKey()))
		if held == nil {
			return 0, makeInvalid("writes[%d]: key %q is not locked in exclusive mode", index, write.GetKey())
		}
		held.hasWrites = true
		d.writeShards = append(d.writeShards, held.shard)
	}
	return writeBytes, ending{}
}

// encodeRequests stores the requests of the current state, in buffers of package bufferpool.
func (d *commitDriver) encodeRequests(txn *transaction, writes []*pb.Write, writeBytes int) {
	const bytesPerRequest, bytesPerWrite = 96, 8
	request := &d.request
	for index := range txn.held.participants {
		held := &txn.held.participants[index]
		if held.isPreparedAhead != txn.lifecycle.isPreparingAhead() {
			continue
		}
		*request = wire.CommitRequest{
			Serial: d.txns.nextSerial(), Txn: txn.id, Owner: txn.owner, Token: held.token, Primary: txn.commit.primary,
			Class: txn.ticket.GetClass(), Deadline: txn.commit.convertDeadline(d.txns.context),
			IsPipelined: txn.pipeline.isPending(), HasClaimableRead: held.hasClaimableRead,
			NeedsLoggedVote: !held.hasWrites && txn.held.mayBeResumedWithout(held, txn.commit.primary),
			Participants:    request.Participants[:0], Writes: request.Writes[:0],
		}
		requestBytes := bytesPerRequest
		for writeIndex, write := range writes {
			if d.writeShards[writeIndex] == held.shard {
				request.Writes = append(request.Writes, txn.pipeline.convertCallWrite(write))
				requestBytes += bytesPerWrite + len(write.GetKey()) + len(write.GetValue())
			}
		}
		if held.shard == txn.commit.primary {
			request.Staging, request.CallDigest = chooseStaging(txn, held, len(writes), writeBytes), computeCommitDigest(txn, writes)
			if slices.ContainsFunc(request.Writes, isIncrement) { // It has no value to stage.
				request.Staging = wire.StagingForbidden
			}
			for _, other := range txn.held.participants {
				if other.hasWrites && other.shard != txn.commit.primary {
					request.Participants = append(request.Participants, other.shard)
				}
			}
		}
		held.commitRequest = d.codec.Append(d.txns.context.Buffers.Allocate(requestBytes)[:0], request)
		clear(request.Writes)
	}
}

func convertWrite(write *pb.Write) wire.RowWrite {
	if write.GetDelete() {
		return wire.RowWrite{Key: write.GetKey()}
	}
	return wire.RowWrite{Key: write.GetKey(), Value: model.Value{Data: write.GetValue(), Exists: true}}
}
