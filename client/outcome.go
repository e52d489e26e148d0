package client

import (
	"context"
	"fmt"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// lookupTimeoutStep is the timeout of the first GetOutcome call, and its increase
// per attempt: a silent node is skipped early, yet a slow disk gets enough time.
const lookupTimeoutStep = time.Second

// LookUpOutcome resolves the commit that an *UnknownOutcomeError names. Any client of
// the cluster can call it. If isCommitted is false and err is nil, the transaction
// has not committed and never will. If there is no answer before ctx ends or
// Options.OutcomeTimeout passes, err is an *UnknownOutcomeError.
func (c *Client) LookUpOutcome(ctx context.Context, txnID, firstWriteKey string) (isCommitted bool, err error) {
	if err := new(model.TxnID).UnmarshalText([]byte(txnID)); err != nil {
		return false, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	if err := checkKey(firstWriteKey); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.OutcomeTimeout)
	defer cancel()
	defer context.AfterFunc(c.pool.ctx, cancel)()
	request := &pb.GetOutcomeRequest{TxnId: txnID, FirstWriteKey: []byte(firstWriteKey)}
	for attempt := 1; ; attempt++ {
		outcome := c.requestOutcome(ctx, request, time.Duration(attempt)*lookupTimeoutStep)
		if outcome == pb.Outcome_OUTCOME_COMMITTED || outcome == pb.Outcome_OUTCOME_LOCK_LOST {
			return outcome == pb.Outcome_OUTCOME_COMMITTED, nil
		}
		if waitForBackoff(ctx, faultBackoff, attempt) != nil {
			return false, &UnknownOutcomeError{TxnID: txnID, FirstWriteKey: firstWriteKey}
		}
	}
}

// requestOutcome asks one usable node, chosen at random. Any failure is OUTCOME_UNKNOWN.
func (c *Client) requestOutcome(ctx context.Context, request *pb.GetOutcomeRequest, timeout time.Duration) pb.Outcome {
	stream := c.pool.routes.Load().chooseRandomStream()
	if stream == nil {
		return pb.Outcome_OUTCOME_UNKNOWN
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := stream.connection.service.GetOutcome(ctx, request)
	if err != nil {
		return pb.Outcome_OUTCOME_UNKNOWN
	}
	return response.Outcome
}

// resolveCommit returns the result of a commit whose reply was lost.
func (t *Txn) resolveCommit(ctx context.Context, firstWriteKey string) error {
	isCommitted, err := t.client.LookUpOutcome(ctx, t.id, firstWriteKey)
	if err == nil && !isCommitted {
		return fmt.Errorf("%w: the commit was interrupted and did not take effect", ErrLockLost)
	}
	return err
}
