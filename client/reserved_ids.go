package client

import (
	"cmp"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// assignID gives a first call one of the stream's reserved IDs, which names the transaction if the reply is lost. It returns false
// if none is left for a pipelined call, which could not be resolved. It needs s.mutex, because IDs must be sent in order.
func (s *stream) assignID(selected *input, call *pb.Call) bool {
	if call.TxnSequence = 0; !call.Begin || call.Resume != nil {
		return true
	}
	reserved := s.placement.Load().GetReservedIds()
	if selected == &s.bulk {
		reserved = s.placement.Load().GetBulkReservedIds()
	}
	sequence := max(selected.lastSequence+1, reserved.GetFirstSequence())
	usedCount, count := sequence-reserved.GetFirstSequence(), uint64(reserved.GetCount())
	if usedCount > count/4 && usedCount%(max(count/16, 1)) == 0 {
		s.sendPing()
	}
	if call.Operation != pb.Operation_OPERATION_COMMIT_STEPS && usedCount >= count/2 {
		return true // The rest of the range is for pipelined calls.
	}
	if usedCount >= count {
		return false
	}
	selected.lastSequence, call.TxnSequence = sequence, sequence
	return true
}

// getReservedID returns the ID of the transaction's first call, or "" if it has none. The caller must have canceled
// that call, or its stream must have failed: a call that waits for a credit gets its ID when it is sent.
func (t *Txn) getReservedID() string {
	s := t.stream
	s.mutex.Lock()
	sequence := cmp.Or(t.reservedSequence, s.lateSequences[t.handle])
	s.mutex.Unlock()
	if sequence == 0 {
		return ""
	}
	return model.TxnID{Sequence: sequence, Coordinator: s.placement.Load().GetReservedIds().GetCoordinator()}.String()
}

// getKnownID returns the ID that a reply has reported, or else getReservedID.
func (t *Txn) getKnownID() string {
	if t.id != "" || t.stream == nil {
		return t.id
	}
	return t.getReservedID()
}

// releaseAbandonedCall has another node free the rows of call, which the transaction has sent and can never commit.
// They would otherwise stay locked for timers.coordinator if its node has failed.
func (t *Txn) releaseAbandonedCall(call *pb.Call) {
	id := t.getKnownID()
	if target := t.client.pool.routes.Load().chooseResumeStream(t.stream); target != nil && id != "" {
		target.sendCall(t.resume.MakeAbandonCall(id, call))
	}
}
