package coordinator

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// computeCallDigest identifies the commit call of transaction id that has writes, steps and primaryKey. It never returns 0.
func computeCallDigest(id model.TxnID, writes []*pb.Write, steps []*pb.Step, primaryKey []byte) uint64 {
	var hash xxhash.Digest
	hash.Reset()
	addNumbers := func(numbers ...uint64) {
		var encoded [8]byte
		for _, number := range numbers {
			binary.LittleEndian.PutUint64(encoded[:], number)
			_, _ = hash.Write(encoded[:]) // It never fails.
		}
	}
	addRow := func(key, value []byte) {
		addNumbers(uint64(len(key))<<32 | uint64(len(value)))
		_, _ = hash.Write(key)
		_, _ = hash.Write(value)
	}
	addNumbers(id.Sequence, uint64(id.Coordinator), uint64(len(writes)))
	for _, write := range writes {
		converted := convertWrite(write)
		addRow(converted.Key, converted.Value.Data)
		addNumbers(encodeFlag(converted.Value.Exists))
	}
	for _, step := range steps {
		addRow(step.GetKey(), step.GetValue())
		addNumbers(uint64(step.GetKind()), uint64(step.GetDelta()),
			encodeFlag(step.Minimum != nil), uint64(step.GetMinimum()), encodeFlag(step.Maximum != nil), uint64(step.GetMaximum()))
	}
	_, _ = hash.Write(primaryKey)
	return max(hash.Sum64(), 1)
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// computeCommitDigest returns wire.CommitRequest.CallDigest. It is 0 unless the client has the state for a resume.
func computeCommitDigest(txn *transaction, writes []*pb.Write) uint64 {
	switch {
	case txn.held.grants.sentBytes == 0:
		return 0
	case txn.pipeline.isPending():
		call := &txn.pipeline.program.call
		return computeCallDigest(txn.id, call.GetWrites(), call.GetSteps(), call.GetPrimaryKey())
	default:
		return computeCallDigest(txn.id, writes, nil, nil)
	}
}

// computeResumeDigest returns wire.Claim.CallDigest. It requires isRepeatedCommit(call).
func computeResumeDigest(id model.TxnID, call *pb.Call) uint64 {
	if call.GetOperation() == pb.Operation_OPERATION_COMMIT { // That operation ignores steps.
		return computeCallDigest(id, call.GetWrites(), nil, nil)
	}
	return computeCallDigest(id, call.GetWrites(), call.GetSteps(), call.GetPrimaryKey())
}
