// Package requestrecord defines the value of a request record: the row in which an idempotent call stores its result,
// in the transaction of its steps. The format is part of data directories and backups.
package requestrecord

import (
	"encoding/binary"
	"fmt"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// StepKind is the kind of the first step of an idempotent call, which no client can send.
// Its key is that of the record, and its value is the Digest.
const StepKind pb.StepKind = -1

// MaxResultBytes bounds the encoded Record.Result.
const MaxResultBytes = 1_000_000

const (
	formatVersion     = 1
	timeOffset        = 1
	digestOffset      = timeOffset + 8
	resultOffset      = digestOffset + len(Digest{})
	maxFailedRowBytes = 1 << 10
)

// Digest identifies the steps of a call.
type Digest [16]byte

// Record is the result of the first call with an idempotency key.
type Record struct {
	Digest Digest
	Result *pb.RunStepsResponse
}

// Encode returns the value of the record's row. It repeats Result.LockPoint at a fixed offset, for DecodeTime.
func (r *Record) Encode() []byte {
	value := make([]byte, resultOffset+r.Result.SizeVT())
	value[0] = formatVersion
	binary.BigEndian.PutUint64(value[timeOffset:], r.Result.GetLockPoint())
	copy(value[digestOffset:], r.Digest[:])
	_, _ = r.Result.MarshalToSizedBufferVT(value[resultOffset:]) // It cannot fail with a buffer of that size.
	return value
}

// DecodeTime returns the time from which the retention counts, or 0 if value is malformed.
func DecodeTime(value []byte) model.Timestamp {
	if len(value) < resultOffset {
		return 0
	}
	return model.Timestamp(binary.BigEndian.Uint64(value[timeOffset:]))
}

// Decode does not retain value.
func Decode(value []byte) (Record, error) {
	if len(value) < resultOffset || value[0] != formatVersion {
		return Record{}, fmt.Errorf("request record %.8x has %d bytes, expected format %d and at least %d", value, len(value), formatVersion, resultOffset)
	}
	record := Record{Digest: Digest(value[digestOffset:resultOffset]), Result: new(pb.RunStepsResponse)}
	if err := record.Result.UnmarshalVT(value[resultOffset:]); err != nil {
		return Record{}, fmt.Errorf("decode the result in a request record: %w", err)
	}
	return record, nil
}

// NewResult describes steps that gave rows. Unless failure is empty, it explains why the last of them failed. The result aliases their values.
func NewResult(txnID string, lockPoint model.Timestamp, rows []model.Value, failure string) *pb.RunStepsResponse {
	result := &pb.RunStepsResponse{TxnId: txnID, LockPoint: uint64(lockPoint), Outcome: pb.Outcome_OUTCOME_COMMITTED}
	if failure != "" {
		found := rows[len(rows)-1]
		result.Outcome, result.FailedStepIndex, result.Detail = pb.Outcome_OUTCOME_CONDITION_FAILED, uint32(len(rows)-1), failure
		result.FailedRow = &pb.Row{Value: found.Data[:min(len(found.Data), maxFailedRowBytes)], Exists: found.Exists}
		return result
	}
	messages := make([]pb.Row, len(rows))
	result.Rows = make([]*pb.Row, len(rows))
	for index, row := range rows {
		messages[index].Value, messages[index].Exists, result.Rows[index] = row.Data, row.Exists, &messages[index]
	}
	return result
}
