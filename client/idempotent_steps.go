package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// MaxIdempotencyKeyBytes is the largest size of the key of RunStepsOnce.
const MaxIdempotencyKeyBytes = 256

// maxOnceCallsPerConnection is below a node's limit of 1,024 streams. These calls can wait for a holder that needs a new stream to commit.
const maxOnceCallsPerConnection = 768

// ErrKeyReused means that the key of RunStepsOnce was used with other steps. It also matches ErrInvalidArgument.
var ErrKeyReused = fmt.Errorf("%w", ErrInvalidArgument)

// StepsResult is the result of the first RunStepsOnce with an idempotency key.
type StepsResult struct {
	// Rows are those of Txn.CommitSteps, or nil with a *ConditionError.
	Rows []Row
	// TxnID names the transaction that produced the result.
	TxnID string
	// IsRepeated means that an earlier request did, which this call may have sent before a fault.
	IsRepeated bool
	// LockPoint orders that transaction after every committed one that held a conflicting lock earlier.
	LockPoint uint64
}

// RunStepsOnce is RunSteps that is safe to repeat, also from another process. All calls with idempotencyKey take effect once, and return
// the same result or *ConditionError, for the cluster's limits.request_retention. It uses only the Label, Class and Priority of options.
// ConditionError.Row has at most 1,024 bytes of the value.
//
// It repeats the request after faults and overload, for up to six times Options.NodeTimeout, of which one attempt counts at most one.
// Any error other than a *ConditionError and ErrInvalidArgument matches ErrOutcomeUnknown as well as its cause:
// call again with the same key and steps to learn the result.
func (c *Client) RunStepsOnce(ctx context.Context, idempotencyKey string, options TxnOptions, steps ...Step) (StepsResult, error) {
	if idempotencyKey == "" {
		return StepsResult{}, &LimitError{"idempotencyKey is empty"}
	}
	keyErr := checkLimit("idempotency key size in bytes", len(idempotencyKey), MaxIdempotencyKeyBytes)
	if err := cmp.Or(keyErr, options.validate(), checkSteps(steps)); err != nil {
		return StepsResult{}, err
	}
	request := &pb.RunStepsRequest{
		IdempotencyKey: []byte(idempotencyKey), Label: options.Label, Class: options.Class, Priority: uint32(options.Priority),
		Steps: make([]*pb.Step, len(steps)),
	}
	primaryKey := idempotencyKey
	for index, step := range steps {
		request.Steps[index] = &pb.Step{
			Kind: pb.StepKind(step.Kind), Key: []byte(step.Key), Value: step.Value, Delta: step.Delta, Minimum: step.Minimum, Maximum: step.Maximum,
		}
		if step.Kind.isWrite() {
			primaryKey = step.Key
		}
	}
	switch response, err := callLeader(ctx, c, primaryKey, (*connection).runSteps, request); {
	case errors.Is(err, ErrInvalidArgument):
		return StepsResult{}, err
	case err != nil:
		return StepsResult{}, fmt.Errorf("%w: request %q may have been applied: %w", ErrOutcomeUnknown, idempotencyKey, err)
	case response == nil:
		return StepsResult{}, fmt.Errorf("%w: request %q may have been applied earlier: %w by an operator", ErrOutcomeUnknown, idempotencyKey, ErrCanceled)
	default:
		return convertStepsResponse(response)
	}
}

// runSteps returns neither a response nor an error after an operator's cancel, which must not be repeated.
func (c *connection) runSteps(ctx context.Context, request *pb.RunStepsRequest, options ...grpc.CallOption) (*pb.RunStepsResponse, error) {
	select {
	case c.onceCallSlots <- struct{}{}:
		defer func() { <-c.onceCallSlots }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	response, err := c.service.RunSteps(ctx, request, options...)
	if status.Code(err) == codes.Canceled && ctx.Err() == nil && c.ctx.Err() == nil {
		err = nil
	}
	return response, err
}

func convertStepsResponse(response *pb.RunStepsResponse) (StepsResult, error) {
	result := StepsResult{TxnID: response.TxnId, IsRepeated: response.Repeated, LockPoint: response.LockPoint}
	if response.Outcome == pb.Outcome_OUTCOME_CONDITION_FAILED {
		found := Row{Value: response.FailedRow.GetValue(), Exists: response.FailedRow.GetExists()}
		return result, &ConditionError{StepIndex: int(response.FailedStepIndex), Row: found, detail: response.Detail}
	}
	for _, row := range response.Rows {
		result.Rows = append(result.Rows, Row{Value: row.Value, Exists: row.Exists})
	}
	return result, nil
}
