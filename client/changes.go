package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// ErrCursorExpired means that the changes after a cursor are no longer retained, or that a restore or a recovery
// has replaced them. Copy the rows again from a snapshot with SnapshotOptions.WithCursor.
var ErrCursorExpired = errors.New("CURSOR_EXPIRED")

// missingCursor is that of a snapshot without one. An empty cursor would silently skip the changes since the snapshot.
const missingCursor = "none"

// ChangeOptions select changes.
type ChangeOptions struct {
	// Prefix selects the keys that start with it. With a {tag} at its start, only one shard is read.
	Prefix string
	// Cursor is that of a batch or a snapshot with the same Prefix. Without it, the
	// feed has every transaction that begins after the first batch, and no part of an earlier one.
	Cursor string
	// IncludeRequestRecords adds the records of Client.RunStepsOnce, whose keys exceed MaxKeyBytes. It is for backups, and excludes a Prefix.
	IncludeRequestRecords bool
	// OnRetry, unless nil, gets each error after which the feed continues by itself.
	OnRetry func(error)
}

// Change is what one transaction has written to one row.
type Change struct {
	Key string
	// Value is that of the row after the change, also if IsIncrement. The caller owns it, and it keeps the memory of its whole batch.
	Value     []byte
	IsDeleted bool
	// IsIncrement means that the transaction has only added Delta to the row.
	IsIncrement bool
	Delta       int64
	TxnID       string
	// CommitTime is the same for all changes of a transaction. It is not before that of a transaction whose write this one has read or overwritten.
	CommitTime time.Time

	commitSequence uint32
}

// ChangeBatch is the next changes of a feed. It may have none.
type ChangeBatch struct {
	Changes []Change
	// Cursor continues after this batch. Store it together with the batch's effects to apply each change once.
	Cursor string
	// All changes with a CommitTime up to ResolvedTime are in this batch or before it. It is zero while that is unknown, and never decreases in one loop.
	ResolvedTime time.Time
}

// ReadChanges yields each committed change once, and the changes of each row in order. The first batch has
// no changes, and another follows at least each second while the cluster is available. An error is the last element, and has the last Cursor.
//
// After the first batch it retries every failure of a node or shard, until ctx ends.
func (c *Client) ReadChanges(ctx context.Context, options ChangeOptions) iter.Seq2[ChangeBatch, error] {
	return func(yield func(ChangeBatch, error) bool) {
		if _, _, err := parseTransactionCursor(options.Cursor); err == nil && strings.Contains(options.Cursor, cursorSeparator) {
			err = fmt.Errorf("%w: cursor is that of whole transactions; pass it to ReadTransactions or to changes --transactions", ErrInvalidArgument)
			yield(ChangeBatch{Cursor: options.Cursor}, err)
			return
		}
		reader := changeReader{client: c, yield: yield, request: &pb.ReadChangesRequest{
			Prefix: []byte(options.Prefix), Cursor: options.Cursor, IncludeRequestRecords: options.IncludeRequestRecords,
		}}
		if err := reader.readStreams(ctx, options.OnRetry); err != nil {
			yield(ChangeBatch{Cursor: reader.request.Cursor}, err)
		}
	}
}

// changeReader continues one feed over a sequence of gRPC streams.
type changeReader struct {
	client            *Client
	request           *pb.ReadChangesRequest
	yield             func(ChangeBatch, error) bool
	resolvedTimestamp uint64
	responseCount     int
}

// readStreams returns nil once yield has returned false.
func (r *changeReader) readStreams(ctx context.Context, onRetry func(error)) error {
	if r.request.Cursor == missingCursor {
		return fmt.Errorf("%w: the snapshot has no cursor: it lacks SnapshotOptions.WithCursor, or the cluster runs a release without a change feed", ErrInvalidArgument)
	}
	startDeadline := time.Now().Add(unaryTotalTimeouts * r.client.options.NodeTimeout)
	for attempt := 1; ; attempt++ {
		previousCount := r.responseCount
		isTransient, err := r.readStream(ctx, attempt == 1)
		switch {
		case err != nil && ctx.Err() != nil:
			return makeContextError(ctx)
		case !isTransient, r.responseCount == 0 && time.Now().After(startDeadline):
			return err
		case onRetry != nil:
			onRetry(err)
		}
		if r.responseCount > previousCount+1 { // The first response of a stream needs no shard.
			attempt = 1
		}
		if err := waitForBackoff(ctx, faultBackoff, attempt); err != nil {
			return err
		}
	}
}

func (r *changeReader) readStream(ctx context.Context, prefersLeader bool) (isTransient bool, err error) {
	chosen, err := r.client.waitForUnaryStream(ctx, string(r.request.Prefix), prefersLeader && len(r.request.Prefix) > 0)
	if err != nil {
		return errors.Is(err, ErrUnavailable), err
	}
	callContext, finishCall := chosen.startUnaryCall(ctx, 0, r.request)
	defer finishCall()
	responses, err := chosen.connection.ReadChanges(callContext, r.request)
	for err == nil {
		var response changesResponse
		if err = responses.RecvMsg(&response); err == nil {
			r.responseCount++
			r.request.Cursor, r.resolvedTimestamp = response.batch.Cursor, max(r.resolvedTimestamp, response.resolvedTimestamp)
			if r.resolvedTimestamp != 0 {
				response.batch.ResolvedTime = time.Unix(0, int64(r.resolvedTimestamp))
			}
			if applySeededBug(&response.batch); !r.yield(response.batch, nil) {
				return false, nil
			}
			if ctx.Err() != nil { // gRPC would return the responses that it has buffered.
				return false, ctx.Err()
			}
		}
	}
	if status.Code(err) == codes.Canceled || errors.Is(err, io.EOF) {
		return true, fmt.Errorf("%w: %s", ErrUnavailable, chosen.connection.describeFailure())
	}
	return convertStatus(status.Convert(err))
}

func applySeededBug(batch *ChangeBatch) {
	switch {
	case seededbug.IsActive(seededbug.ReverseChanges):
		slices.Reverse(batch.Changes)
	case seededbug.IsActive(seededbug.DropFirstChange) && len(batch.Changes) > 0:
		batch.Changes = batch.Changes[1:]
	case seededbug.IsActive(seededbug.RepeatFirstChange) && len(batch.Changes) > 0:
		batch.Changes = append(batch.Changes, batch.Changes[0])
	}
}

// changesResponse decodes a pb.ReadChangesResponse without an allocation for each value.
type changesResponse struct {
	batch             ChangeBatch
	resolvedTimestamp uint64
}

// DecodeOwned implements rpcbatch.OwningDecoder.
func (r *changesResponse) DecodeOwned(data rpcbatch.Message) error {
	count := 0
	if _, err := data.VisitElements(func([]byte) error { count++; return nil }); err != nil {
		return err
	}
	r.batch.Changes = make([]Change, 0, count)
	var decoded pb.Change
	var txnID string
	otherFields, err := data.VisitElements(func(element []byte) error {
		decoded = pb.Change{}
		if err := decoded.UnmarshalVTUnsafe(element); err != nil {
			return err
		}
		if decoded.TxnId != txnID {
			txnID = strings.Clone(decoded.TxnId)
		}
		r.batch.Changes = append(r.batch.Changes, Change{
			Key: string(decoded.Key), Value: slices.Clip(decoded.Value), IsDeleted: decoded.Deleted, IsIncrement: decoded.Delta != nil, Delta: decoded.GetDelta(),
			TxnID: txnID, CommitTime: time.Unix(0, int64(decoded.CommitTimestamp)), commitSequence: decoded.CommitSequence,
		})
		return nil
	})
	var response pb.ReadChangesResponse
	err = cmp.Or(err, response.UnmarshalVT(otherFields))
	r.batch.Cursor, r.resolvedTimestamp = response.Cursor, response.ResolvedTimestamp
	return err
}
