package coordinator

import (
	"fmt"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// ending is how a transaction ended. The zero value means that it continues.
type ending struct {
	outcome     model.Outcome
	detail      string
	certificate *model.Certificate
	conflict    *pb.LockConflict
	retryAfter  time.Duration
}

// replyBuffer holds the reused messages of a reply.
type replyBuffer struct {
	reply      pb.Reply
	rows       []*pb.Row
	pageValues []model.Value
}

func (b *replyBuffer) growRows(rowCount int) {
	for len(b.rows) < rowCount {
		b.rows = append(b.rows, new(pb.Row))
	}
}

func (s *Session) startReply(txn *transaction) *pb.Reply {
	reply := &s.coordinator.replyBuffer.reply
	*reply = pb.Reply{Handle: txn.client.handle, Admission: takeAdmissionReport(txn)}
	if txn.client.markIDSent() {
		reply.TxnId, reply.Age = txn.id.String(), uint64(txn.profile.age)
	}
	return reply
}

func (s *Session) sendRows(txn *transaction, values []model.Value) {
	reply := s.startReply(txn)
	txn.failureLookup = nil
	lockPoint := s.coordinator.Context.NextTimestamp()
	if txn.client.isResumable {
		reply.ResumeState = txn.held.grants.takeUnsent(txn.id, txn.owner.Generation, lockPoint, s.coordinator.Context.ClusterHistory)
	}
	reply.ContendedKey, reply.Provisional = txn.selectContendedKey(s.coordinator.routes), txn.held.hasDependency
	if model.IsPrefixLockKey(reply.GetContendedKey()) {
		reply.ContendedKey = nil
	}
	if txn.call.scans != nil {
		s.sendPages(txn, reply, values, lockPoint)
	} else {
		s.sendWithRows(txn, reply, values, lockPoint)
	}
}

func (s *Session) sendWithRows(txn *transaction, reply *pb.Reply, values []model.Value, lockPoint model.Timestamp) {
	buffer := &s.coordinator.replyBuffer
	buffer.growRows(len(values))
	reply.Rows, reply.LockPoint = buffer.rows[:len(values)], uint64(lockPoint)
	valueBytes := 0
	for index, row := range reply.GetRows() {
		row.Value, row.Exists = values[index].Data, values[index].Exists
		valueBytes += len(row.Value)
	}
	s.pacer.addReply(txn, valueBytes, s.coordinator.Context.Now())
	s.send(reply)
	for _, row := range buffer.rows[:len(values)] {
		row.Value = nil
	}
}

// sendEnding reports the outcome of txn and frees its handle.
func (s *Session) sendEnding(txn *transaction, end ending) {
	s.txns.Delete(txn.client.handle)
	reply := s.startReply(txn)
	reply.Outcome, reply.Detail = pb.Outcome(end.outcome), end.detail
	reply.Conflict, reply.RetryAfterUs = end.conflict, uint64(end.retryAfter.Microseconds())
	if txn.client.isOutcomePresumed {
		presumeOutcome(reply)
	}
	if end.certificate != nil {
		reply.Deadlock = describeDeadlock(end.certificate)
	}
	if txn.pipeline.isPending() && (end.outcome == model.OutcomeCommitted || end.outcome == model.OutcomeConditionFailed) {
		reply.ContendedKey = txn.call.getKey(txn.call.contendedKey)
		s.sendWithRows(txn, reply, txn.pipeline.program.results, txn.pipeline.lockPoint)
	} else {
		s.send(reply)
	}
	txn.client.refuseOverlappingCalls()
}

// sendRefusal answers a call that belongs to no transaction.
func (s *Session) sendRefusal(handle uint64, end ending, isOutcomePresumed bool) {
	reply := &s.coordinator.replyBuffer.reply
	*reply = pb.Reply{Handle: handle, Outcome: pb.Outcome(end.outcome), Detail: end.detail, RetryAfterUs: uint64(end.retryAfter.Microseconds())}
	if isOutcomePresumed {
		presumeOutcome(reply)
	}
	s.send(reply)
}

func makeConflictEnding(reply *wire.LockReply, key []byte) ending {
	end := ending{outcome: reply.Failure, detail: fmt.Sprintf("key %q is locked", model.DescribeKey(string(key))), conflict: makeConflict(key)}
	if blocker := reply.Blocker; blocker != (wire.Blocker{}) {
		end.conflict.HolderTxnId, end.conflict.HolderLabel = blocker.Txn.String(), blocker.Label
		end.detail += fmt.Sprintf(" by transaction %s with label %q", blocker.Txn, blocker.Label)
	}
	return end
}

func makeConflict(lockKey []byte) *pb.LockConflict {
	key, isPrefix := model.ParsePrefixLockKey(lockKey)
	return &pb.LockConflict{Key: key, IsPrefix: isPrefix}
}

func describeDeadlock(certificate *model.Certificate) *pb.Deadlock {
	// A message over model.MaxMessageBytes would end all transactions of the stream. It also has other replies.
	const maxMemberBytes, maxMemberPrefixBytes = model.MaxMessageBytes - 1<<20, 3
	description, byteCount := &pb.Deadlock{CertificateId: certificate.ID.String()}, 0
	for index := range certificate.Edges {
		edge := &certificate.Edges[index]
		member := &pb.CycleMember{
			TxnId:     edge.Waiter.Txn.String(),
			Label:     edge.Label,
			Priority:  uint32(edge.Priority),
			Shard:     uint32(edge.Shard),
			Exclusive: edge.WaitMode == model.Exclusive,
		}
		member.Key, member.IsPrefix = model.ParsePrefixLockKey([]byte(edge.Key))
		if byteCount += maxMemberPrefixBytes + member.SizeVT(); byteCount > maxMemberBytes {
			description.OmittedMemberCount = uint32(len(certificate.Edges) - index)
			break
		}
		description.Members = append(description.Members, member)
	}
	return description
}
