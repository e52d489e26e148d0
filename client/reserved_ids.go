package client

import (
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

// getKnownID returns the ID that a reply has reported, or else that of the first call, or "" if that has none. The caller must
// have canceled that call, or its stream must have failed: a call that waits for a credit gets its ID when it is sent.
func (a *attempt) getKnownID() string {
	s := a.stream
	if a.id != "" || s == nil {
		return a.id
	}
	s.mutex.Lock()
	sequence := s.handles.findSlot(a.handle).sequence
	s.mutex.Unlock()
	if sequence == 0 {
		return ""
	}
	return model.TxnID{Sequence: sequence, Coordinator: s.placement.Load().GetReservedIds().GetCoordinator()}.String()
}
