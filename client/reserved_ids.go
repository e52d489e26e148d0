package client

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// assignID gives a call that both begins and commits a transaction one of the stream's reserved IDs, without which a lost
// reply could not be resolved. It returns false if none is left. It needs s.mutex, because IDs must be sent in order.
func (s *stream) assignID(call *pb.Call) bool {
	if !call.Begin || call.Operation != pb.Operation_OPERATION_COMMIT_STEPS || call.Resume != nil {
		return true
	}
	reserved := s.placement.Load().GetReservedIds()
	sequence := max(s.lastSequence+1, reserved.GetFirstSequence())
	usedCount, count := sequence-reserved.GetFirstSequence(), uint64(reserved.GetCount())
	if usedCount > count/4 && usedCount%(max(count/16, 1)) == 0 {
		s.sendPing()
	}
	if usedCount >= count {
		return false
	}
	s.lastSequence, call.TxnSequence = sequence, sequence
	return true
}

func (s *stream) formatReservedID(sequence uint64) string {
	return model.TxnID{Sequence: sequence, Coordinator: s.placement.Load().GetReservedIds().GetCoordinator()}.String()
}
