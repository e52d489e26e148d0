// Package unary runs the calls of StoreService.RunSteps on an event loop's coordinator, and deletes their expired records.
//
// It needs none of the client protocol: a request record makes a repetition safe after any failure, so nothing is resumed or looked up.
// See docs/idempotent-calls.md.
package unary

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/requestrecord"
)

// DefaultClass is the admission class of the requests that name none.
const DefaultClass = "RunSteps"

// maxStepCount leaves one lock for the record.
const maxStepCount = model.MaxTxnLocks - 1

// Request is a valid pb.RunStepsRequest. It can be run once.
type Request struct {
	call *pb.Call
	// digest is nil without an idempotency key.
	digest *requestrecord.Digest
	// RoutingKey is on the shard whose leader runs the request fastest.
	RoutingKey []byte
}

// ParseRequest may run on any goroutine. The result aliases source.
func ParseRequest(source *pb.RunStepsRequest) (Request, error) {
	steps, key := source.GetSteps(), source.GetIdempotencyKey()
	switch {
	case len(steps) == 0:
		return Request{}, errors.New("steps is empty")
	case len(steps) > maxStepCount:
		return Request{}, fmt.Errorf("steps has more than %d elements, the limit for one call", maxStepCount)
	case len(key) > model.MaxIdempotencyKeyBytes:
		return Request{}, fmt.Errorf("idempotency_key has %d bytes; the limit is %d", len(key), model.MaxIdempotencyKeyBytes)
	}
	if err := coordinator.CheckSteps(steps); err != nil {
		return Request{}, err
	}
	request := Request{RoutingKey: coordinator.FindPrimaryKey(steps), call: &pb.Call{
		Operation: pb.Operation_OPERATION_COMMIT_STEPS, Begin: true, Steps: steps,
		Label: source.GetLabel(), Class: source.GetClass(), Priority: source.GetPriority(), TimeoutUs: source.GetLockTimeoutUs(),
	}}
	switch {
	case request.RoutingKey == nil:
		request.RoutingKey = steps[0].GetKey()
	case len(key) == 0:
		return Request{}, errors.New("idempotency_key is empty, but a step writes; set a key that is unique to this request, such as a UUID")
	}
	if request.call.Class == "" {
		request.call.Class = DefaultClass
	}
	if len(key) > 0 {
		request.digest = new(computeDigest(steps))
		first := &pb.Step{Kind: requestrecord.StepKind, Key: slices.Concat(recordPrefix, key), Value: request.digest[:]}
		request.call.Steps = slices.Concat([]*pb.Step{first}, steps)
	}
	return request, nil
}

var recordPrefix = []byte(model.RequestRecordPrefix)

// computeDigest is part of the format of a record. It does not depend on how a client has encoded steps.
func computeDigest(steps []*pb.Step) requestrecord.Digest {
	hash, header := sha256.New(), make([]byte, 0, 64)
	for _, step := range steps {
		header = header[:0]
		for _, number := range [...]int64{int64(step.GetKind()), int64(len(step.GetKey())), int64(len(step.GetValue())), step.GetDelta()} {
			header = binary.AppendVarint(header, number)
		}
		for _, bound := range [...]*int64{step.Minimum, step.Maximum} {
			if bound == nil {
				header = append(header, 0)
			} else {
				header = binary.AppendVarint(append(header, 1), *bound)
			}
		}
		for _, part := range [...][]byte{header, step.GetKey(), step.GetValue()} {
			_, _ = hash.Write(part) // It never fails.
		}
	}
	return requestrecord.Digest(hash.Sum(header[:0]))
}
