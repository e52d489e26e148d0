package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	maxParallelRestoreCalls = 64
	// restoreBufferBytes is divided among the shards, whose batches have at most maxRestoreBatchBytes.
	restoreBufferBytes   = 64 << 20
	maxRestoreBatchBytes = 128 << 10
)

// ErrClusterInUse means that Restore found rows, open transactions, or an unfinished restore from another source.
var ErrClusterInUse = errors.New("the cluster is not empty and idle")

// Restore loads rows into an empty cluster without transactions. produce must pass each row to
// addRow, which copies its arguments and is safe for concurrent use. No key may occur twice.
//
// The cluster refuses transactions and snapshots until every shard has all its rows. That lasts through any
// failure, until Restore is repeated with the same rows and the same source, which should be a checksum of them.
func (c *Client) Restore(ctx context.Context, source uint64, produce func(addRow func(key, value []byte) error) error) error {
	run := &restoreRun{client: c, source: source}
	needsRows, err := run.prepareShards(ctx)
	if err == nil && needsRows {
		err = run.loadRows(ctx, produce)
	}
	if err != nil {
		return err
	}
	if err := run.advanceShards(ctx, 1, run.shardCount, pb.RestorePhase_RESTORE_PHASE_ENDED); err != nil {
		return err
	}
	return run.advanceShards(ctx, 0, 1, pb.RestorePhase_RESTORE_PHASE_ENDED)
}

// restoreRun is one call of Restore. Shard 0 is the first to be reserved and to load, and the last to
// end. So it decides between concurrent restores, and shows whether an interrupted one has loaded rows.
type restoreRun struct {
	client         *Client
	number, source uint64
	shardCount     int
}

// prepareShards starts or continues a restore. needsRows is false if an interrupted one had loaded them all.
func (r *restoreRun) prepareShards(ctx context.Context) (needsRows bool, err error) {
	first, err := r.callShard(ctx, &pb.RestoreShardRequest{})
	if err != nil {
		return false, err
	}
	r.shardCount, r.number = int(first.ShardCount), first.State.GetRun()
	if first.State.GetPhase() != pb.RestorePhase_RESTORE_PHASE_LOADING {
		if err := r.reserveShards(ctx, first.State.GetPhase() == pb.RestorePhase_RESTORE_PHASE_RESERVED); err != nil {
			return false, err
		}
	}
	err = r.advanceAll(ctx, pb.RestorePhase_RESTORE_PHASE_LOADING)
	if errors.Is(err, errRestoreEnded) {
		return false, nil
	}
	return true, err
}

// reserveShards first looks for rows without a reservation, so that a wrong target does not stop serving.
func (r *restoreRun) reserveShards(ctx context.Context, isReserved bool) error {
	if !isReserved {
		if err := r.advanceAll(ctx, pb.RestorePhase_RESTORE_PHASE_UNSPECIFIED); err != nil {
			return err
		}
	}
	r.number++
	// Only the owner of shard 0 may cancel the others: they could belong to a restore that is loading.
	askedCount, err := 1, r.advanceShards(ctx, 0, 1, pb.RestorePhase_RESTORE_PHASE_RESERVED)
	if err == nil {
		askedCount, err = r.shardCount, r.advanceShards(ctx, 1, r.shardCount, pb.RestorePhase_RESTORE_PHASE_RESERVED)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.client.options.NodeTimeout)
		defer cancel()
		if r.advanceShards(ctx, 1, askedCount, pb.RestorePhase_RESTORE_PHASE_CANCELED) == nil {
			_ = r.advanceShards(ctx, 0, 1, pb.RestorePhase_RESTORE_PHASE_CANCELED) // After a failure, the next Restore cancels.
		}
	}
	return err
}

func (r *restoreRun) advanceAll(ctx context.Context, phase pb.RestorePhase) error {
	if err := r.advanceShards(ctx, 0, 1, phase); err != nil {
		return err
	}
	return r.advanceShards(ctx, 1, r.shardCount, phase)
}

// advanceShards moves the shards in [start, end) to phase.
func (r *restoreRun) advanceShards(ctx context.Context, start, end int, phase pb.RestorePhase) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxParallelRestoreCalls)
	for shard := start; shard < end; shard++ {
		calls.Go(func() error { return r.takeStep(ctx, model.ShardID(shard), phase, nil) })
	}
	return calls.Wait()
}

var errRestoreEnded = errors.New("a concurrent restore from the same source has finished")

func (r *restoreRun) takeStep(ctx context.Context, shard model.ShardID, phase pb.RestorePhase, rows model.RowList) error {
	response, err := r.callShard(ctx, &pb.RestoreShardRequest{
		Shard: uint32(shard), State: &pb.RestoreState{Run: r.number, Source: r.source, Phase: phase}, Rows: rows,
	})
	isSameRun := response.GetState().GetRun() == r.number && response.GetState().GetSource() == r.source
	switch actual := response.GetState().GetPhase(); {
	case errors.Is(err, errShardRefused):
		return fmt.Errorf("%w: shard %d has open transactions", ErrClusterInUse, shard)
	case err != nil:
		return err
	case response.HasRows && phase <= pb.RestorePhase_RESTORE_PHASE_RESERVED:
		return fmt.Errorf("%w: shard %d has rows", ErrClusterInUse, shard)
	case phase == pb.RestorePhase_RESTORE_PHASE_UNSPECIFIED, isSameRun && actual == phase:
		return nil
	case isSameRun && actual == pb.RestorePhase_RESTORE_PHASE_ENDED:
		return errRestoreEnded
	default:
		return fmt.Errorf("%w: shard %d is in a restore or import of other rows; finish that one, or use a new cluster", ErrClusterInUse, shard)
	}
}

func (r *restoreRun) callShard(ctx context.Context, request *pb.RestoreShardRequest) (*pb.RestoreShardResponse, error) {
	return callShard(ctx, r.client, model.ShardID(request.Shard), (*connection).RestoreShard, request)
}

func (r *restoreRun) loadRows(ctx context.Context, produce func(addRow func(key, value []byte) error) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxParallelRestoreCalls)
	batches := make([]struct {
		sync.Mutex
		rows model.RowList
	}, r.shardCount)
	sendBatch := func(shard model.ShardID, minBytes int) {
		if rows := batches[shard].rows; len(rows) >= minBytes {
			batches[shard].rows = nil
			calls.Go(func() error { return r.takeStep(ctx, shard, pb.RestorePhase_RESTORE_PHASE_LOADING, rows) })
		}
	}
	batchBytes := min(restoreBufferBytes/r.shardCount, maxRestoreBatchBytes)
	err := produce(func(key, value []byte) error {
		shard := model.FindShard(string(key), r.shardCount)
		batch := &batches[shard]
		batch.Lock()
		defer batch.Unlock()
		batch.rows = batch.rows.AppendRow(key, value)
		sendBatch(shard, batchBytes)
		return ctx.Err()
	})
	for shard := 0; shard < r.shardCount && err == nil; shard++ {
		sendBatch(model.ShardID(shard), 1)
	}
	return cmp.Or(calls.Wait(), err)
}
