package verify

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// chunksPerBatch is the number of chunks that are decoded in parallel.
const chunksPerBatch = 32

// historyReplay is the pipeline: read chunks, check their attempts, replay the commits by key partition.
//
// Under strict two-phase locking a transaction that commits holds all its locks
// when its client calls commit. So the order of those calls is a serial order, and
// because each lies between its transaction's start and end, it respects real time.
// The replay needs no log record, so the records that a crash loses do not weaken it.
type historyReplay struct {
	*verifier
	// schedule lists the chunks of all files in the order of their earliest commit call.
	schedule   []scheduledChunk
	partitions [partitionCount]*keyPartition
	unknown    unknownCommits
	// hasClockEstimates means that times from all histories are comparable.
	hasClockEstimates bool
	// Each pass replays its share of the keys. The first also checks the outcomes.
	passIndex, passCount uint64
	unreadKeyCount       int64
	outcomeCounts        [model.OutcomeCount + 1]int64
}

type scheduledChunk struct {
	reader *historyReader
	// watermark is at or before every commit call in this chunk and in all later ones.
	watermark int64
}

type historyBatch [chunksPerBatch]struct {
	chunk         history.Chunk
	accesses      [partitionCount][]access
	outcomeCounts [model.OutcomeCount + 1]int64
}

func (v *verifier) replayHistories(ctx context.Context) error {
	v.report.Outcomes = make(map[string]int64)
	if len(v.histories) == 0 {
		return nil
	}
	r := &historyReplay{verifier: v, hasClockEstimates: v.clients.estimateOffsets()}
	r.unknown.observations = make(map[model.TxnID]observation)
	r.passCount = 1 + uint64(len(v.clients.sampledKeys)*keySampleStride/v.maxKeysPerPass)
	for r.passIndex = range r.passCount {
		if err := r.runPass(ctx); err != nil {
			return err
		}
	}
	for outcome, count := range r.outcomeCounts {
		v.report.Attempts += count
		if count > 0 {
			v.report.Outcomes[model.Outcome(outcome).String()] = count
		}
	}
	if r.unreadKeyCount > 0 {
		r.findings.add(newUnverified(P5, nil, "the last committed write of %d keys was never read back", r.unreadKeyCount))
	}
	v.report.TornTails.Certificates = int(v.lostCertificateCount.Load())
	return nil
}

func (r *historyReplay) runPass(ctx context.Context) error {
	r.schedule = nil
	if r.passCount > 1 {
		// Free the previous pass's tables before this one allocates its own.
		clear(r.partitions[:])
		runtime.GC()
	}
	for _, file := range r.histories {
		reader, err := file.openReader()
		if err != nil {
			return err
		}
		defer reader.Close()
		for _, finishTime := range file.earliestFinishTimes {
			r.schedule = append(r.schedule, scheduledChunk{reader, file.clock.convertTime(finishTime)})
		}
	}
	slices.SortStableFunc(r.schedule, func(a, b scheduledChunk) int { return cmp.Compare(a.watermark, b.watermark) })
	for index := range r.partitions {
		r.partitions[index] = newKeyPartition(r)
	}
	batchCount := (len(r.schedule) + chunksPerBatch - 1) / chunksPerBatch
	err := runPipeline(ctx, batchCount, r.readBatch, r.decodeBatch, r.replayBatch)
	for _, partition := range r.partitions {
		r.unreadKeyCount += partition.unreadCount
		r.report.KeysReadBack += partition.writtenCount - partition.unreadCount
	}
	return err
}

func (r *historyReplay) getChunks(batchIndex int) []scheduledChunk {
	return r.schedule[batchIndex*chunksPerBatch : min((batchIndex+1)*chunksPerBatch, len(r.schedule))]
}

func (r *historyReplay) readBatch(_ context.Context, batchIndex int, batch *historyBatch) error {
	for index, scheduled := range r.getChunks(batchIndex) {
		if _, err := scheduled.reader.readChunk(&batch[index].chunk); err != nil {
			return err
		}
	}
	return nil
}

func (r *historyReplay) decodeBatch(ctx context.Context, batchIndex int, batch *historyBatch) error {
	chunks := r.getChunks(batchIndex)
	return runParallel(ctx, len(chunks), func(index int) error {
		file, output := chunks[index].reader.file, &batch[index]
		clear(output.outcomeCounts[:])
		for partition := range output.accesses {
			output.accesses[partition] = output.accesses[partition][:0]
		}
		return file.wrapError(output.chunk.DecodeAttempts(func(attempt *history.Attempt) {
			r.appendAccesses(&output.accesses, attempt, file.clock)
			if r.passIndex > 0 {
				return
			}
			output.outcomeCounts[min(attempt.Outcome, model.OutcomeCount)]++
			if f := r.checkOutcome(attempt, file); f != nil {
				r.findings.add(f)
			}
		}))
	})
}

// appendAccesses adds the reads and writes of attempt, unless it certainly did not commit.
func (r *historyReplay) appendAccesses(output *[partitionCount][]access, attempt *history.Attempt, clock *hostClock) {
	if attempt.Finish != history.FinishCommit ||
		attempt.Outcome != model.OutcomeCommitted && attempt.Outcome != model.OutcomeUnknown {
		return
	}
	commitTime := clock.convertTime(attempt.FinishTime * microsecond)
	appendAccess := func(kind accessKind, key string, value model.Value, grantTime int64) {
		keyHash := xxhash.Sum64String(key)
		if keyHash/partitionCount%r.passCount != r.passIndex {
			return
		}
		run := &output[keyHash%partitionCount]
		*run = append(*run, access{commitTime, grantTime, keyHash, hashValue(value), attempt.Txn, key, kind})
	}
	writeKind := accessPossibleWrite
	if attempt.Outcome == model.OutcomeCommitted || r.clients.isLoggedAsCommitted(attempt.Txn) {
		writeKind = accessWrite
		for index := range slices.Backward(attempt.Locks) { // an upgrade comes before its shared lock
			if call := &attempt.Locks[index]; call.Granted {
				appendAccess(getReadKind(call.Mode), call.Key, call.Value,
					commitTime-(attempt.FinishTime-call.EndTime)*microsecond)
			}
		}
	}
	for _, write := range attempt.Writes {
		appendAccess(writeKind, write.Key, write.Value, commitTime)
	}
}

func (r *historyReplay) replayBatch(ctx context.Context, batchIndex int, batch *historyBatch) error {
	decoded, watermark := batch[:len(r.getChunks(batchIndex))], int64(2*maxTime)
	if next := (batchIndex + 1) * chunksPerBatch; next < len(r.schedule) {
		watermark = r.schedule[next].watermark
	}
	for index := range decoded {
		for outcome, count := range decoded[index].outcomeCounts {
			r.outcomeCounts[outcome] += count
		}
	}
	return runParallel(ctx, partitionCount, func(partitionIndex int) error {
		partition := r.partitions[partitionIndex]
		for index := range decoded {
			partition.pending = append(partition.pending, decoded[index].accesses[partitionIndex]...)
		}
		partition.replayBefore(watermark)
		return nil
	})
}
