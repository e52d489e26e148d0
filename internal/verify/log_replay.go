package verify

import (
	"context"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// typeRestated is the type of a synthetic event that follows the last Carried record of a TableOpen.
const typeRestated = eventlog.Type(0xff)

// event is a record in the compact form that the shard partitions read.
type event struct {
	instant
	txn        model.TxnID
	key        string
	rowHash    uint64 // identifies shard and key; computed while the key is in the CPU cache
	shard      model.ShardID
	request    uint32
	recordType eventlog.Type
	mode       model.Mode
	outcome    model.Outcome
	isCarried  bool
	// since is the Timestamp of the original Wait or Grant record.
	since model.Timestamp
	// detail is set for types with further fields.
	detail *eventlog.Record
}

// logWindow holds the records in one range of timestamps on their way through the stages.
type logWindow struct {
	events       [partitionCount][][]event // by partition, then stream
	changes      [partitionCount][]change
	mergedOutput []change
}

// logReplay is the pipeline: decode by stream, apply by shard partition, merge, resolve vertices, update the graph.
type logReplay struct {
	*verifier
	cursors    []streamCursor
	partitions [partitionCount]*shardPartition
}

func (v *verifier) replayLogs(ctx context.Context) error {
	v.graph = newWaitGraph(v)
	r := &logReplay{verifier: v}
	for _, s := range v.streams {
		r.cursors = append(r.cursors, streamCursor{stream: s, unopened: s.segments})
		if s.segments[len(s.segments)-1].ending == eventlog.EndingTorn {
			v.report.TornTails.Streams++
		}
	}
	for index := range r.partitions {
		r.partitions[index] = newShardPartition(v, index)
	}
	resolver := &vertexResolver{vertices: make(map[model.TxnID]countedVertex)}
	err := runPipeline(ctx, len(v.survey.windowLimits), r.decodeWindow,
		r.applyEvents, mergeChanges, resolver.resolveWindow, r.updateGraph)
	for index := range r.cursors {
		r.cursors[index].closeReader()
	}
	if err == nil {
		r.graph.finishReplay()
	}
	return err
}

func (r *logReplay) decodeWindow(ctx context.Context, windowIndex int, window *logWindow) error {
	for partition := range window.events {
		window.events[partition] = slices.Grow(window.events[partition][:0], len(r.cursors))[:len(r.cursors)]
	}
	return runParallel(ctx, len(r.cursors), func(index int) error {
		cursor := &r.cursors[index]
		for partition := range window.events {
			cursor.output[partition] = window.events[partition][index][:0]
		}
		err := cursor.decodeThrough(r.survey.windowLimits[windowIndex])
		for partition, run := range cursor.output {
			window.events[partition][index] = run
			if len(run) == 0 {
				window.events[partition][index] = nil // frees the buffers of a stream that has ended
			}
		}
		clear(cursor.output[:])
		return err
	})
}

func (r *logReplay) applyEvents(ctx context.Context, _ int, window *logWindow) error {
	return runParallel(ctx, partitionCount, func(index int) error {
		partition := r.partitions[index]
		partition.changes = window.changes[index][:0]
		mergeRuns(window.events[index], func(e *event) model.Timestamp { return e.timestamp }, partition.applyEvent)
		window.changes[index] = partition.changes
		clearRuns(window.events[index])
		partition.pruneVictims(r.graph.getOldestOpenAbort())
		return nil
	})
}

// clearRuns drops the references in buffers that will be reused. One stale key retains its whole block.
func clearRuns[T any](runs [][]T) {
	for _, run := range runs {
		clear(run)
	}
}

func mergeChanges(_ context.Context, _ int, window *logWindow) error {
	window.mergedOutput = window.mergedOutput[:0]
	mergeRuns(window.changes[:], func(c *change) model.Timestamp { return c.timestamp },
		func(c *change) { window.mergedOutput = append(window.mergedOutput, *c) })
	clearRuns(window.changes[:])
	return nil
}

func (r *logReplay) updateGraph(_ context.Context, windowIndex int, window *logWindow) error {
	for changes := range slices.Chunk(window.mergedOutput, prefetchCount) {
		r.graph.prefetchEdges(changes)
		for index := range changes {
			r.graph.applyChange(&changes[index])
		}
	}
	r.graph.closeReleasedAborts(r.survey.windowLimits[windowIndex])
	return nil
}
