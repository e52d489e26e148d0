package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// lookupTimeoutStep is the timeout of the first GetOutcome call, and its increase
	// per attempt: a silent node is skipped early, yet a slow disk gets enough time.
	lookupTimeoutStep    = time.Second
	maxUnresolvedCommits = 10_000
)

// LookUpOutcome resolves the commit that an *UnknownOutcomeError names. Any client of
// the cluster can call it. If isCommitted is false and err is nil, the transaction
// has written nothing and never will. If there is no answer before ctx ends or
// Options.OutcomeTimeout passes, err is an *UnknownOutcomeError.
//
// The answer is the same for any key. With the right one, only its shard is needed, if the
// transaction committed or this client sent the commit. Otherwise all shards are asked.
//
// A transaction of another cluster, or of another history of this one, gives an *UnknownOutcomeError.
func (c *Client) LookUpOutcome(ctx context.Context, txnID, firstWriteKey string) (isCommitted bool, err error) {
	if err := new(model.TxnID).UnmarshalText([]byte(txnID)); err != nil {
		return false, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	if err := checkKey(firstWriteKey); err != nil {
		return false, err
	}
	return c.pollOutcome(ctx, txnID, firstWriteKey, c.unresolved.getFirstWriteKey(txnID) == firstWriteKey, nil)
}

// pollOutcome repeats a lookup until it has an answer. isKeyCertain means that this client sent
// the commit with firstWriteKey, so that no other shard can have the decision. The first request avoids
// the zone of failed, unless that is nil.
func (c *Client) pollOutcome(ctx context.Context, txnID, firstWriteKey string, isKeyCertain bool, failed *stream) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.OutcomeTimeout)
	defer cancel()
	defer context.AfterFunc(c.pool.ctx, cancel)()
	request := &pb.GetOutcomeRequest{TxnId: txnID, FirstWriteKey: []byte(firstWriteKey), KeyShardOnly: isKeyCertain}
	for attempt := 1; ; attempt++ {
		routes := c.pool.routes.Load()
		target := routes.chooseRandomStream()
		if attempt == 1 && failed != nil {
			target = cmp.Or(routes.chooseResumeStream(failed), target)
		}
		response, err := c.requestOutcome(ctx, target, request, time.Duration(attempt)*lookupTimeoutStep)
		if status.Code(err) == codes.PermissionDenied {
			return false, fmt.Errorf("%w: %s", ErrInvalidArgument, status.Convert(err).Message())
		}
		isCommitted, isKnown := failover.InterpretLookup(request, response)
		if isCommitted || isKnown && !c.histories.mayBeFromOtherHistory(response.GetClusterHistory(), txnID) {
			return isCommitted, nil
		}
		if waitForBackoff(ctx, faultBackoff, attempt) != nil {
			return false, &UnknownOutcomeError{TxnID: txnID, FirstWriteKey: firstWriteKey}
		}
	}
}

// requestOutcome returns no response after any failure, or if stream is nil.
func (c *Client) requestOutcome(ctx context.Context, stream *stream, request *pb.GetOutcomeRequest, timeout time.Duration) (*pb.GetOutcomeResponse, error) {
	if stream == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := stream.connection.service.GetOutcome(ctx, request)
	if err != nil || c.pool.identity.checkID(response.ClusterId) != nil {
		return nil, err
	}
	return response, nil
}

// resolveCommit looks up the awaited call, a commit whose reply was lost, and passes its result to done.
func (a *attempt) resolveCommit(done func(error)) {
	a.stopWaiting()
	a.awaited, a.isResolving = pb.Operation_OPERATION_UNSPECIFIED, true
	ctx, id, primaryKey, failed := a.callContext, a.id, a.primaryKey, a.stream
	go func() {
		isCommitted, err := a.client.pollOutcome(ctx, id, primaryKey, true, failed)
		if err != nil {
			a.client.unresolved.add(id, primaryKey)
		} else if !isCommitted {
			err = fmt.Errorf("%w: the commit was interrupted and did not take effect", ErrLockLost)
		}
		a.executor.postCallback(func() { done(err) })
	}()
}

// unresolvedCommits has the first write keys of the client's commits that ended with an unknown outcome.
type unresolvedCommits struct {
	mutex       sync.Mutex
	keysByTxnID map[string]string
}

// add forgets all earlier commits when there are too many. Their lookups then ask all shards.
func (u *unresolvedCommits) add(txnID, firstWriteKey string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.keysByTxnID == nil || len(u.keysByTxnID) == maxUnresolvedCommits {
		u.keysByTxnID = map[string]string{}
	}
	u.keysByTxnID[txnID] = firstWriteKey
}

func (u *unresolvedCommits) getFirstWriteKey(txnID string) string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.keysByTxnID[txnID]
}
