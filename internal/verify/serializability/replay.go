// Package serializability executes the histories' commits one at a time, and checks that each read returns the last write.
package serializability

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/parallel"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// chunksPerBatch is the number of chunks that are decoded in parallel.
const chunksPerBatch = 32

// Options is the input and output of ReplayHistories.
type Options struct {
	Survey   *survey.Survey
	Findings *findings.Collection
	Report   *report.Report
	// MaxKeysPerPass bounds the memory, at about 100 bytes per key.
	MaxKeysPerPass int
	// VisitAttempt is called once for every attempt, in parallel.
	VisitAttempt func(*source.HistoryFile, *history.Attempt)
}

// historyReplay is the pipeline: read chunks, check their attempts, replay the commits by key partition.
//
// Under strict two-phase locking a transaction that commits holds all its locks
// when its client calls commit. So the order of those calls is a serial order, and
// because each lies between its transaction's start and end, it respects real time.
// The replay needs no log record, so the records that a crash loses do not weaken it.
type historyReplay struct {
	options Options
	// schedule lists the chunks of all files in the order of their earliest commit call.
	schedule   []scheduledChunk
	partitions [parallel.PartitionCount]*keyPartition
	unknown    unknownCommits
	order      serialOrder
	// unorderedCommits are in the order of their calls.
	unorderedCommits []*unorderedCommit
	// hasClockEstimates means that times from all histories are comparable.
	hasClockEstimates bool
	// Each pass replays its share of the keys. The first also checks the outcomes.
	passIndex, passCount    uint64
	unreadKeyCount          int64
	uncheckedIncrementCount int64
	snapshotCount           atomic.Int64
	outcomeCounts           [model.OutcomeCount + 1]int64
}

type scheduledChunk struct {
	reader *source.HistoryReader
	// watermark is at or before the position of every commit and snapshot in this chunk and in all later ones.
	watermark int64
}

type historyBatch [chunksPerBatch]struct {
	chunk         history.Chunk
	accesses      [parallel.PartitionCount][]access
	outcomeCounts [model.OutcomeCount + 1]int64
}

// ReplayHistories checks P5. It needs the results of the log replay.
func ReplayHistories(ctx context.Context, options Options) error {
	options.Report.Outcomes = make(map[string]int64)
	if len(options.Survey.Input.Histories) == 0 {
		return nil
	}
	r := &historyReplay{options: options, hasClockEstimates: options.Survey.Clocks.EstimateOffsets()}
	r.order = chooseSerialOrder(options.Survey)
	r.unknown.observations = make(map[model.TxnID]observation)
	r.passCount = 1 + uint64(options.Survey.Clients.EstimateKeyCount()/options.MaxKeysPerPass)
	r.collectUnorderedCommits()
	for r.passIndex = range r.passCount {
		if err := r.runPass(ctx); err != nil {
			return err
		}
	}
	for _, commit := range r.unorderedCommits {
		r.checkUnorderedCommit(commit)
	}
	for outcome, count := range r.outcomeCounts {
		options.Report.Attempts += count
		if count > 0 {
			options.Report.Outcomes[model.Outcome(outcome).String()] = count
		}
	}
	options.Report.Snapshots = r.snapshotCount.Load()
	if r.unreadKeyCount > 0 {
		r.options.Findings.Add(findings.NewUnverified(report.P5, nil, "the last committed write of %d keys was never read back", r.unreadKeyCount))
	}
	if r.uncheckedIncrementCount > 0 {
		r.options.Findings.Add(findings.NewUnverified(report.P5, nil, "%d increments changed rows whose earlier value no history has", r.uncheckedIncrementCount))
	}
	return nil
}

func (r *historyReplay) runPass(ctx context.Context) error {
	r.schedule = nil
	if r.passCount > 1 {
		// Free the previous pass's tables before this one allocates its own.
		clear(r.partitions[:])
		runtime.GC()
	}
	for _, file := range r.options.Survey.Input.Histories {
		reader, err := file.OpenReader()
		if err != nil {
			return err
		}
		defer reader.Close()
		for _, finishTime := range file.EarliestFinishTimes {
			r.schedule = append(r.schedule, scheduledChunk{reader, r.options.Survey.Clocks.GetHostClock(file).ConvertTime(finishTime) + r.order.minLead})
		}
	}
	slices.SortStableFunc(r.schedule, func(a, b scheduledChunk) int { return cmp.Compare(a.watermark, b.watermark) })
	for index := range r.partitions {
		r.partitions[index] = newKeyPartition(r)
	}
	r.assignUnorderedWrites()
	batchCount := (len(r.schedule) + chunksPerBatch - 1) / chunksPerBatch
	err := parallel.RunPipeline(ctx, batchCount, r.readBatch, r.decodeBatch, r.replayBatch)
	for _, partition := range r.partitions {
		partition.closeFinalGaps()
		r.unreadKeyCount += partition.unreadCount
		r.uncheckedIncrementCount += partition.uncheckedIncrementCount
		r.options.Report.KeysReadBack += partition.writtenCount - partition.unreadCount
	}
	return err
}

func (r *historyReplay) isInPass(keyHash uint64) bool {
	return keyHash/parallel.PartitionCount%r.passCount == r.passIndex
}

func (r *historyReplay) getChunks(batchIndex int) []scheduledChunk {
	return r.schedule[batchIndex*chunksPerBatch : min((batchIndex+1)*chunksPerBatch, len(r.schedule))]
}

func (r *historyReplay) readBatch(_ context.Context, batchIndex int, batch *historyBatch) error {
	for index, scheduled := range r.getChunks(batchIndex) {
		if _, err := scheduled.reader.ReadNextChunk(&batch[index].chunk); err != nil {
			return err
		}
	}
	return nil
}

func (r *historyReplay) decodeBatch(ctx context.Context, batchIndex int, batch *historyBatch) error {
	chunks := r.getChunks(batchIndex)
	return parallel.RunTasks(ctx, len(chunks), func(index int) error {
		file, output := chunks[index].reader.File, &batch[index]
		clear(output.outcomeCounts[:])
		for partition := range output.accesses {
			output.accesses[partition] = output.accesses[partition][:0]
		}
		return file.WrapError(output.chunk.DecodeAttempts(func(attempt *history.Attempt) {
			r.appendAccesses(&output.accesses, attempt, r.options.Survey.Clocks.GetHostClock(file))
			if r.passIndex > 0 || attempt.Finish == history.FinishFeed {
				return
			}
			if attempt.Finish == history.FinishSnapshot {
				r.snapshotCount.Add(1)
				return
			}
			output.outcomeCounts[min(attempt.Outcome, model.OutcomeCount)]++
			r.options.VisitAttempt(file, attempt)
		}))
	})
}

// appendAccesses adds the reads and writes of attempt, unless it certainly did not commit.
func (r *historyReplay) appendAccesses(output *[parallel.PartitionCount][]access, attempt *history.Attempt, clock *clocks.HostClock) {
	isValidated := attempt.Outcome == model.OutcomeCommitted || attempt.Outcome == model.OutcomeConditionFailed
	isUnordered := attempt.IsPipelined && attempt.LockPoint == 0
	mayHaveCommitted := (isValidated || attempt.Outcome == model.OutcomeUnknown) && !isUnordered
	if attempt.Finish != history.FinishSnapshot && (attempt.Finish != history.FinishCommit || !mayHaveCommitted) {
		return
	}
	commitTime := clock.ConvertTime(attempt.FinishTime * steady.Microsecond)
	clockError := clock.GetError(attempt.FinishTime * steady.Microsecond)
	var snapshot *snapshotState
	if attempt.Finish == history.FinishSnapshot {
		snapshot = r.newSnapshotState(attempt, commitTime)
		commitTime = snapshot.endTime
	}
	position, endTime := r.order.getPosition(attempt, commitTime), commitTime+(attempt.EndTime-attempt.FinishTime)*steady.Microsecond
	var increment *history.Increment
	appendAccess := func(kind accessKind, key string, value model.Value, replyTime int64) {
		keyHash := xxhash.Sum64String(key)
		if !r.isInPass(keyHash) {
			return
		}
		var operand addOperand
		if len(r.unorderedCommits) > 0 || r.options.Survey.Clients.HasIncrements {
			operand = parseOperand(value)
		}
		run := &output[keyHash%parallel.PartitionCount]
		*run = append(*run, access{
			position, attempt.LockPoint, commitTime, replyTime, endTime, keyHash, hashValue(value), attempt.Txn, key, kind, snapshot, clock, clockError, operand,
			increment,
		})
	}
	for _, read := range attempt.Reads {
		appendAccess(accessSnapshotRead, read.Key, read.Value, commitTime)
	}
	writeKind := accessPossibleWrite
	if isValidated || r.options.Survey.Clients.IsLoggedAsCommitted(attempt.Txn) {
		writeKind = accessWrite
		for index := range slices.Backward(attempt.Locks) { // an upgrade comes before its shared lock
			if call := &attempt.Locks[index]; call.Granted {
				appendAccess(getReadKind(call.Mode), call.Key, call.Value,
					commitTime-(attempt.FinishTime-call.EndTime)*steady.Microsecond)
			}
		}
	}
	for _, write := range attempt.Writes {
		appendAccess(writeKind, write.Key, write.Value, endTime)
	}
	if attempt.Outcome == model.OutcomeCommitted { // With a lock point, the outcome of a pipelined call is known.
		for _, step := range attempt.Increments {
			increment = &step
			appendAccess(accessIncrement, step.Key, model.Value{}, endTime)
		}
	}
}

func (r *historyReplay) replayBatch(ctx context.Context, batchIndex int, batch *historyBatch) error {
	decoded, watermark := batch[:len(r.getChunks(batchIndex))], int64(2*steady.MaxTime)
	if next := (batchIndex + 1) * chunksPerBatch; next < len(r.schedule) {
		watermark = r.schedule[next].watermark
	}
	for index := range decoded {
		for outcome, count := range decoded[index].outcomeCounts {
			r.outcomeCounts[outcome] += count
		}
	}
	return parallel.RunTasks(ctx, parallel.PartitionCount, func(partitionIndex int) error {
		partition := r.partitions[partitionIndex]
		for index := range decoded {
			partition.pending = append(partition.pending, decoded[index].accesses[partitionIndex]...)
		}
		partition.replayBefore(watermark)
		return nil
	})
}
