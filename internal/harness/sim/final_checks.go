package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

const (
	// completionTimeout leaves time for several slow holders in a row.
	completionTimeout = 90 * time.Second
	cleanupTimeout    = 10 * time.Second
)

// checkFinalState runs when every fault has healed and no transaction will begin.
func (w *world) checkFinalState() {
	if w.plan.mode == ModeUnreliable {
		w.restoreReliableLinks()
	}
	w.pollUntil(completionTimeout, func() bool { return !w.faults.hasFaultSince(w.now - config.MaxBreakTime) })
	if !w.waitForAttempts() {
		return
	}
	w.readAllKeys()
	w.rows.checkAttempts()
	w.checkSnapshots()
	w.checkStoredEvidence()
	if !w.pollUntil(cleanupTimeout, func() bool { return w.findLeak() == "" }) {
		w.reportViolation(Liveness, "%s after the last transaction, %s", cleanupTimeout, w.findLeak())
	}
}

// restoreReliableLinks ends duplication and reordering. The resets repeat the probes that overtook their requests.
func (w *world) restoreReliableLinks() {
	w.plan.duplicatePercent, w.plan.reorderPercent = 0, 0
	w.schedule(maxReorderDelay, w.faults.trackFault("link-reset", w.nodes, func() {
		for index, first := range w.nodes {
			for _, second := range w.nodes[:index] {
				w.network.reportReset(first, second)
			}
		}
	}))
}

// waitForAttempts reports whether all attempts have ended. It reports lookups of IDs from before the end of a restore as a known issue,
// and ends them as not committed, so that the later checks run. A lookup finds every commit, so the row oracle must see none of their writes.
func (w *world) waitForAttempts() bool {
	if w.runUntil(completionTimeout, func() bool { return w.openAttempts.getCount() == 0 }) {
		return true
	}
	oldest := w.openAttempts.listAttempts()[0]
	// as in TestLookupOfAnIDFromBeforeTheEndOfARestoreIsConclusive
	hasOnlyEarlyLookups := !slices.ContainsFunc(w.openAttempts.listAttempts(), func(a *attempt) bool {
		return !a.hasUnknownLookup || model.Timestamp(a.Txn.Sequence) >= w.restoreEndTimestamp
	})
	w.reportClassifiedViolation(Liveness, hasOnlyEarlyLookups, "%d transactions have not ended; the oldest is %s, begun at %s on node %d",
		w.openAttempts.getCount(), oldest.Txn, oldest.beginTime, oldest.coordinatorNode.id)
	if !hasOnlyEarlyLookups {
		return false
	}
	for _, a := range w.openAttempts.listAttempts() {
		a.abandonLookup()
		a.end(model.OutcomeLockLost)
	}
	return w.waitForAttempts() // Their clients may have begun retries.
}

// readAllKeys lets the row oracle see that every acknowledged write is readable.
func (w *world) readAllKeys() {
	keys := slices.Sorted(maps.Keys(w.rows.versions))
	for shard := range w.plan.shardCount {
		keys = append(keys, fmt.Sprintf("{%d}unused", shard))
	}
	for len(keys) > 0 {
		count := min(len(keys), model.MaxTxnLocks)
		for w.rows.getMaxReadBytes(keys[:count]) > model.MaxReadBytes {
			count /= 2
		}
		w.readKeys(keys[:count])
		keys = keys[count:]
	}
}

func (w *world) readKeys(keys []string) {
	reader := w.beginAttempt(drawElement(w.random, w.nodes), 0)
	reader.IsFinalRead = true
	reader.addSteps(step{operation: pb.Operation_OPERATION_LOCK_SHARED, keys: keys},
		step{operation: pb.Operation_OPERATION_COMMIT})
	if w.waitForAttempts() && reader.Outcome != model.OutcomeCommitted {
		w.reportViolation(Liveness, "the final read %s ended as %s", reader.Txn, reader.Outcome)
	}
}

// findLeak describes state that an idle cluster must not have, or returns "".
func (w *world) findLeak() string {
	if w.faults.hasDefects() {
		return "a disk has unrepaired damage"
	}
	for shard, table := range w.locks.tables {
		if table.countEntries()+len(table.fences) > 0 {
			return fmt.Sprintf("shard %d has %d waits and grants, and %d fences", shard, table.countEntries(), len(table.fences))
		}
	}
	for l := range w.listLoops {
		for _, status := range l.engine.Replication().GetReplicaStatuses() {
			if len(status.LaggingNodes) > 0 {
				return fmt.Sprintf("the replicas of shard %d on nodes %v lag by up to %d entries", status.Shard, status.LaggingNodes, status.Lag)
			}
		}
		openCount, entryCount := l.engine.Coordinator().GetOpenCount(), l.engine.Shards().CountTransactionEntries()
		entryCount += int(l.engine.GetStats().SnapshotViews)
		recoveringCount := int(l.engine.Replication().GetStats().RecoveringReplicas)
		if openCount+entryCount+recoveringCount > 0 {
			return fmt.Sprintf("node %d has %d open transactions, %d entries in shard tables and %d recovering replicas",
				l.id, openCount, entryCount, recoveringCount)
		}
	}
	return ""
}

func (w *world) verifyRecording() *verify.Report {
	for l := range w.listLoops {
		w.recording.Streams = append(w.recording.Streams, l.sink.stream)
	}
	report, err := verify.CheckRecords(context.Background(), *w.recording)
	if err != nil {
		w.reportViolation(Internal, "verify refused the recording: %v", err)
	}
	if err == nil && w.plan.keepsClockSteps && !report.OK && len(report.Violations) == 0 {
		return nil // the records do not determine every clock offset
	}
	w.coverage[counterVerifiedRuns]++
	return report
}
