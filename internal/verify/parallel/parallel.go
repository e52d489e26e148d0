// Package parallel runs the passes of a check on all cores, with results that do not depend on their number.
package parallel

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
)

// PartitionCount is the number of shard partitions and of key partitions. It is
// fixed so that a report does not depend on the core count.
const PartitionCount = 32

// RunTasks calls runTask for each index below count, on all cores.
func RunTasks(ctx context.Context, count int, runTask func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return runTask(index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// RunPipeline passes batchCount batches through stages. Each stage has its own
// goroutine and sees the batches in order. Batches are reused.
func RunPipeline[T any](
	ctx context.Context, batchCount int, stages ...func(ctx context.Context, index int, batch *T) error,
) error {
	queues := make([]chan *T, len(stages))
	for index := range queues {
		queues[index] = make(chan *T, len(stages)+1)
	}
	for range cap(queues[0]) {
		queues[0] <- new(T)
	}
	group, ctx := errgroup.WithContext(ctx)
	for stageIndex, runStage := range stages {
		group.Go(func() error {
			for index := range batchCount {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case batch := <-queues[stageIndex]:
					if err := runStage(ctx, index, batch); err != nil {
						return err
					}
					queues[(stageIndex+1)%len(stages)] <- batch
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// MergeRuns visits the elements of runs, each of which is sorted, in Timestamp order.
// Among equal timestamps, earlier runs come first.
func MergeRuns[T any](runs [][]T, getTimestamp func(*T) model.Timestamp, visit func(*T)) {
	var heads runHeap
	for index, run := range runs {
		if len(run) > 0 {
			heads = append(heads, runHead{timestamp: getTimestamp(&run[0]), runIndex: index})
		}
	}
	for index := len(heads)/2 - 1; index >= 0; index-- {
		heads.siftDown(index)
	}
	for len(heads) > 0 {
		head := &heads[0]
		run := runs[head.runIndex]
		visit(&run[head.offset])
		head.offset++
		if head.offset < len(run) {
			head.timestamp = getTimestamp(&run[head.offset])
		} else {
			*head, heads = heads[len(heads)-1], heads[:len(heads)-1]
		}
		heads.siftDown(0)
	}
}

type runHead struct {
	timestamp model.Timestamp
	runIndex  int
	offset    int
}

// runHeap is a binary min-heap. It runs once per record, so it avoids the interface calls of container/heap.
type runHeap []runHead

func (h runHeap) isLess(a, b int) bool {
	return h[a].timestamp < h[b].timestamp || h[a].timestamp == h[b].timestamp && h[a].runIndex < h[b].runIndex
}

func (h runHeap) siftDown(parent int) {
	for child := 2*parent + 1; child < len(h); parent, child = child, 2*child+1 {
		if child+1 < len(h) && h.isLess(child+1, child) {
			child++
		}
		if !h.isLess(child, parent) {
			return
		}
		h[parent], h[child] = h[child], h[parent]
	}
}
