package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/restoreplan"
)

const (
	maxParallelRestoreCalls = 64
	// restoreBufferBytes is divided among the shards, whose batches have at most maxRestoreBatchBytes.
	restoreBufferBytes   = 64 << 20
	maxRestoreBatchBytes = 128 << 10
	// maxRestoreCallBytes bounds all calls in flight, because a large row exceeds maxRestoreBatchBytes.
	maxRestoreCallBytes = maxParallelRestoreCalls * maxRestoreBatchBytes
)

// ErrClusterInUse means that Restore found rows, open transactions, or an unfinished restore from another source.
var ErrClusterInUse = errors.New("the cluster is not empty and idle")

// Restore loads rows into an empty cluster without transactions. produce must pass each row to
// addRow, which copies its arguments and is safe for concurrent use. No key may occur twice.
//
// The cluster refuses transactions and snapshots until every shard has all its rows. That lasts through any
// failure, until Restore is repeated with the same rows and the same source, which should be a checksum of them.
// The call also fails, and must be repeated, if a recovery may have undone rows that it has loaded.
// Concurrent calls with the same source cooperate, and canceling one does not fail the others.
func (c *Client) Restore(ctx context.Context, source uint64, produce func(addRow func(key, value []byte) error) error) error {
	err := restoreplan.Run(&restoreExecutor{ctx: ctx, client: c, produce: produce}, source)
	if errors.As(err, new(*restoreplan.ConflictError)) {
		return fmt.Errorf("%w: %w", ErrClusterInUse, err)
	}
	return err
}

// restoreExecutor implements restoreplan.Executor for one call of Restore.
type restoreExecutor struct {
	ctx              context.Context
	client           *Client
	produce          func(addRow func(key, value []byte) error) error
	loadedBatchCount atomic.Uint64
}

func (r *restoreExecutor) ReadDecision() (model.RestoreState, int, error) {
	response, err := r.callShard(r.ctx, model.RestoreDecisionShard, restoreplan.Step{}, nil)
	return decodeRestoreState(response.GetState()), int(response.GetShardCount()), err
}

func decodeRestoreState(state *pb.RestoreState) model.RestoreState {
	return model.RestoreState{Run: state.GetRun(), Source: state.GetSource(), Phase: model.RestorePhase(state.GetPhase())}
}

func (r *restoreExecutor) RunStep(step restoreplan.Step) error {
	ctx := r.ctx
	if step.State.Phase == model.RestoreCanceled {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), r.client.options.NodeTimeout)
		defer cancel()
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxParallelRestoreCalls)
	if step.HasRows {
		return r.loadRows(ctx, calls, step)
	}
	for shard := step.StartShard; shard < step.EndShard; shard++ {
		calls.Go(func() error { return r.takeStep(ctx, shard, step, nil) })
	}
	return calls.Wait()
}

func (r *restoreExecutor) takeStep(ctx context.Context, shard model.ShardID, step restoreplan.Step, rows model.RowList) error {
	response, err := r.callShard(ctx, shard, step, rows)
	if err != nil && !errors.Is(err, errShardRefused) {
		return err
	}
	return step.CheckReply(shard, restoreplan.Reply{
		State: decodeRestoreState(response.GetState()), HasRows: response.GetHasRows(), HasOpenTxns: err != nil, HistoryKey: response.GetHistoryKey(),
	})
}

// loadBatch continues while other batches are loaded, because a leader drops rows that have waited too long for credit.
func (r *restoreExecutor) loadBatch(ctx context.Context, shard model.ShardID, step restoreplan.Step, rows model.RowList) error {
	for {
		earlierCount := r.loadedBatchCount.Load()
		err := r.takeStep(ctx, shard, step, rows)
		if err == nil {
			r.loadedBatchCount.Add(1)
		}
		if !errors.Is(err, ErrOverloaded) && !errors.Is(err, ErrUnavailable) || r.loadedBatchCount.Load() == earlierCount {
			return err
		}
	}
}

func (r *restoreExecutor) callShard(
	ctx context.Context, shard model.ShardID, step restoreplan.Step, rows model.RowList,
) (*pb.RestoreShardResponse, error) {
	state := step.State
	return callShard(ctx, r.client, shard, (*connection).RestoreShard, &pb.RestoreShardRequest{
		Shard: uint32(shard), State: &pb.RestoreState{Run: state.Run, Source: state.Source, Phase: pb.RestorePhase(state.Phase)}, Rows: rows,
		HistoryKey: step.GetHistoryKey(shard),
	})
}

func (r *restoreExecutor) loadRows(ctx context.Context, calls *errgroup.Group, step restoreplan.Step) error {
	shardCount := int(step.EndShard)
	batches := make([]struct {
		sync.Mutex
		rows model.RowList
	}, shardCount)
	callBytes := semaphore.NewWeighted(maxRestoreCallBytes)
	sendBatch := func(shard model.ShardID, minBytes int) {
		if rows := batches[shard].rows; len(rows) >= minBytes {
			batches[shard].rows = nil
			byteCount := int64(min(len(rows), maxRestoreCallBytes))
			_ = callBytes.Acquire(context.WithoutCancel(ctx), byteCount) // The calls end with ctx.
			calls.Go(func() error {
				defer callBytes.Release(byteCount)
				return r.loadBatch(ctx, shard, step, rows)
			})
		}
	}
	batchBytes := min(restoreBufferBytes/shardCount, maxRestoreBatchBytes)
	err := r.produce(func(key, value []byte) error {
		shard := model.FindShard(string(key), shardCount)
		batch := &batches[shard]
		batch.Lock()
		defer batch.Unlock()
		batch.rows = batch.rows.AppendRow(key, value)
		sendBatch(shard, batchBytes)
		return ctx.Err()
	})
	for shard := 0; shard < shardCount && err == nil; shard++ {
		sendBatch(model.ShardID(shard), 1)
	}
	return cmp.Or(calls.Wait(), err)
}
