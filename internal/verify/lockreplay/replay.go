// Package lockreplay rebuilds every lock table and the global wait-for graph from the event logs,
// and checks each grant, abort, certificate and cycle against them.
package lockreplay

import (
	"context"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/parallel"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// typeRestated is the type of a synthetic event that follows the last Carried record of a TableOpen.
const typeRestated = eventlog.Type(0xff)

// event is a record in the compact form that the shard partitions read.
type event struct {
	source.Instant
	txn        model.TxnID
	key        string
	rowHash    uint64 // identifies shard and key; computed while the key is in the CPU cache
	shard      model.ShardID
	request    uint32
	recordType eventlog.Type
	mode       model.Mode
	subtype    eventlog.Subtype
	outcome    model.Outcome
	isCarried  bool
	// since is the Timestamp of the original Wait or Grant record.
	since model.Timestamp
	// detail is set for types with further fields.
	detail *eventlog.Record
}

// logWindow holds the records in one range of timestamps on their way through the stages.
type logWindow struct {
	events       [parallel.PartitionCount][][]event // by partition, then stream
	changes      [parallel.PartitionCount][]change
	mergedOutput []change
}

// Replay is the pipeline: decode by stream, apply by shard partition, merge, resolve vertices, update the graph.
type Replay struct {
	// windowLimits holds the last Timestamp of each window.
	windowLimits   []model.Timestamp
	cursors        []streamCursor
	partitions     [parallel.PartitionCount]*shardPartition
	graph          *waitGraph
	refusedHolders map[shardTxn]bool
}

// ReplayLogs replays all records, about recordsPerWindow at a time, and writes its counts to result.
func ReplayLogs(ctx context.Context, logs *survey.Survey, found *findings.Collection, result *report.Report, recordsPerWindow int) (*Replay, error) {
	r := &Replay{
		windowLimits:   computeWindowLimits(logs.Input.ListSegments(), recordsPerWindow/source.SampleStride),
		graph:          newWaitGraph(logs, found, result),
		refusedHolders: make(map[shardTxn]bool),
	}
	for _, s := range logs.Input.Streams {
		r.cursors = append(r.cursors, streamCursor{stream: s, unopened: s.Segments})
	}
	for index := range r.partitions {
		r.partitions[index] = newShardPartition(logs, found, index)
	}
	resolver := &vertexResolver{vertices: make(map[model.TxnID]countedVertex)}
	err := parallel.RunPipeline(ctx, len(r.windowLimits), r.decodeWindow, r.applyEvents, mergeChanges, resolver.resolveWindow, r.updateGraph)
	if err != nil {
		return nil, err
	}
	r.graph.finishReplay()
	for _, partition := range r.partitions {
		maps.Copy(r.refusedHolders, partition.refusedHolders)
	}
	clear(r.partitions[:]) // frees the lock tables for the later passes
	return r, nil
}

// FindVictim returns the abort of txn, or nil.
func (r *Replay) FindVictim(txn model.TxnID) *Victim { return r.graph.victims[txn] }

// ReportLifetimes fills in the report's distributions. Call it after the review of the findings.
func (r *Replay) ReportLifetimes() { r.graph.summarizeLifetimes() }

func (r *Replay) decodeWindow(ctx context.Context, windowIndex int, window *logWindow) error {
	for partition := range window.events {
		window.events[partition] = slices.Grow(window.events[partition][:0], len(r.cursors))[:len(r.cursors)]
	}
	return parallel.RunTasks(ctx, len(r.cursors), func(index int) error {
		cursor := &r.cursors[index]
		for partition := range window.events {
			cursor.output[partition] = window.events[partition][index][:0]
		}
		err := cursor.decodeThrough(r.windowLimits[windowIndex])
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

func (r *Replay) applyEvents(ctx context.Context, _ int, window *logWindow) error {
	return parallel.RunTasks(ctx, parallel.PartitionCount, func(index int) error {
		partition := r.partitions[index]
		partition.changes = window.changes[index][:0]
		parallel.MergeRuns(window.events[index], func(e *event) model.Timestamp { return e.Timestamp }, partition.applyEvent)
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
	parallel.MergeRuns(window.changes[:], func(c *change) model.Timestamp { return c.Timestamp },
		func(c *change) { window.mergedOutput = append(window.mergedOutput, *c) })
	clearRuns(window.changes[:])
	return nil
}

func (r *Replay) updateGraph(_ context.Context, windowIndex int, window *logWindow) error {
	for changes := range slices.Chunk(window.mergedOutput, prefetchCount) {
		r.graph.prefetchEdges(changes)
		for index := range changes {
			r.graph.applyChange(&changes[index])
		}
	}
	r.graph.closeReleasedAborts(r.windowLimits[windowIndex])
	return nil
}

func computeWindowLimits(segments []*source.Segment, samplesPerWindow int) (limits []model.Timestamp) {
	var samples []model.Timestamp
	for _, s := range segments {
		samples = append(samples, s.SampledTimestamps...)
	}
	slices.Sort(samples)
	for index := samplesPerWindow; index < len(samples); index += samplesPerWindow {
		limits = append(limits, samples[index])
	}
	return append(limits, steady.MaxTimestamp)
}

// WasRefusedAsHolder reports whether shard released locks of txn with the outcome OVERLOADED.
func (r *Replay) WasRefusedAsHolder(txn model.TxnID, shard model.ShardID) bool {
	return r.refusedHolders[shardTxn{shard, txn}]
}
