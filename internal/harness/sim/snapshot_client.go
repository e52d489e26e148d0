package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const simulatedSnapshotTimeout = 3 * time.Second

var (
	counterClusterSnapshots  = declareCounter("snapshot: all shards read")
	counterTagSnapshots      = declareCounter("snapshot: one tag read")
	counterUnorderedScans    = declareCounter("snapshot: shard read by an unordered scan of several pages")
	counterParallelScans     = declareCounter("snapshot: rows read by a further branch of an unordered scan")
	counterSurvivedSnapshots = declareCounter("snapshot: read completely despite a fault")
	counterMissingSnapshots  = declareCounter("snapshot: expired or lost")
)

// snapshotReader is the client side of one snapshot. It stops if a node fails during its call.
type snapshotReader struct {
	*world
	history.Attempt
	id        wire.SnapshotID
	prefix    string
	shards    []model.ShardID
	keys      []string
	beginTime time.Duration
	isRenewed bool
	// consumer, unless it is nil, gets the snapshot's cursor and all its rows.
	consumer *feedConsumer
}

func (w *world) startSnapshots(keys []string, endTime time.Duration) {
	if interval := w.plan.snapshotInterval; interval > 0 {
		w.schedule(w.delayUntilCommits(w.random.drawDuration(2*interval)), func() {
			if w.now < endTime {
				prefix := w.drawPrefix(keys)
				w.beginSnapshot(drawElement(w.random, w.nodes), prefix, keys)
				w.startSnapshots(keys, endTime)
			}
		})
	}
}

// delayUntilCommits usually extends delay to shortly after the start of a burst.
func (w *world) delayUntilCommits(delay time.Duration) time.Duration {
	if burst := w.plan.workload.burstInterval; w.random.drawBool(70) {
		delay += burst - (w.now+delay)%burst + w.random.drawDuration(32*(w.plan.networkLatency+w.plan.diskLatency))
	}
	return delay
}

func (w *world) drawPrefix(keys []string) string {
	return drawElement(w.random, []string{"", "", fmt.Sprintf("{%d}", w.random.IntN(w.plan.shardCount)), drawElement(w.random, keys)})
}

// beginSnapshot opens a snapshot on opener, and reads those of keys that have prefix.
func (w *world) beginSnapshot(opener *node, prefix string, keys []string) *snapshotReader {
	r := w.newSnapshotReader(prefix, keys)
	r.openSnapshot(opener)
	return r
}

func (w *world) newSnapshotReader(prefix string, keys []string) *snapshotReader {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) })
	r := &snapshotReader{world: w, prefix: prefix, shards: model.ListPrefixShards(prefix, w.plan.shardCount), keys: keys, beginTime: w.now}
	r.StartTime, r.Finish, r.isRenewed = w.getUnixMicroseconds(), history.FinishSnapshot, w.random.drawBool(90)
	return r
}

func (r *snapshotReader) openSnapshot(opener *node) {
	r.callDriver(opener, r.plan.networkLatency, func(driver *snapshot.Driver) {
		if r.consumer == nil {
			driver.Open(r.prefix, simulatedSnapshotTimeout, r.finishOpening)
			return
		}
		driver.OpenWithCursor(r.prefix, simulatedSnapshotTimeout, func(id wire.SnapshotID, starts []wire.FeedStart, failure *snapshot.Failure) {
			if r.finishOpening(id, failure); failure == nil {
				r.consumer.startReading(starts)
			}
		})
	})
}

func (r *snapshotReader) finishOpening(id wire.SnapshotID, failure *snapshot.Failure) {
	if r.id, r.FinishTime = id, r.getUnixMicroseconds(); failure != nil {
		r.checkFailure(failure.Shard, failure.Status)
	} else {
		r.readPage(0, "", map[string][]byte{})
	}
}

func (r *snapshotReader) callDriver(target *node, delay time.Duration, call func(*snapshot.Driver)) {
	if target.acceptsClients() {
		l := drawElement(r.random, target.loops)
		l.postAfter(delay, func() { call(l.engine.Snapshots()) })
	}
}

// checkFailure requires a cause, so a snapshot that an idle holder blocks is a violation.
func (r *snapshotReader) checkFailure(shard model.ShardID, status wire.CallStatus) {
	r.tracef("snapshot %s fails with status %d", r.id, status)
	r.coverage.incrementIf(status == wire.StatusMissing, counterMissingSnapshots)
	isExplained := status == wire.StatusOverloaded ||
		status == wire.StatusMissing && (!r.isRenewed || r.replicas.haveAllReplicasMoved(shard, r.beginTime))
	if !isExplained && r.plan.mode != ModeUnreliable && !r.faults.hasFaultSince(r.beginTime-config.MaxBreakTime) {
		// as in TestSnapshotOpensBesideContinuousResumesOfACommit
		hasContinuousResumes := status == wire.StatusRetry && r.plan.workload.earlyResumePercent > 0 &&
			r.lastCommitResumeTime > max(r.beginTime, r.now-simulatedSnapshotTimeout/2)
		r.reportClassifiedViolation(Liveness, hasContinuousResumes, "the snapshot begun at %s failed with status %d without a fault", r.beginTime, status)
	}
}

// readPage reads r.shards[shardIndex] by key or in short pages, each on a random node. rows has the earlier pages.
func (r *snapshotReader) readPage(shardIndex int, startAfter string, rows map[string][]byte) {
	shard := r.shards[shardIndex]
	keys := slices.DeleteFunc(slices.Clone(r.keys), func(key string) bool { return model.FindShard(key, r.plan.shardCount) != shard })
	request := wire.SnapshotRead{
		Snapshot: r.id, Prefix: []byte(r.prefix), StartAfter: []byte(startAfter), MaxRows: r.random.drawInt(1, 12), MaxBytes: math.MaxInt32,
	}
	if r.random.drawBool(30) && r.consumer == nil {
		for _, key := range keys {
			request.Keys, request.MaxRows = append(request.Keys, []byte(key)), len(keys)
		}
	}
	if request.Keys == nil && startAfter == "" && request.MaxRows%3 == 0 {
		request.IsUnordered = true
	}
	r.sendRead(shardIndex, request, keys, rows, &scanProgress{branchCount: 1})
}

// scanProgress is shared by the branches of an unordered scan.
type scanProgress struct {
	// branchCount counts those that have not ended.
	branchCount int
	hasFailed   bool
}

func (r *snapshotReader) sendRead(shardIndex int, request wire.SnapshotRead, keys []string, rows map[string][]byte, progress *scanProgress) {
	shard, startAfter := r.shards[shardIndex], string(request.StartAfter)
	delay := r.random.drawLogUniform(r.plan.networkLatency, 500*time.Millisecond)
	r.callDriver(drawElement(r.random, r.nodes), delay, func(driver *snapshot.Driver) {
		if r.isRenewed {
			driver.Renew(r.id, r.shards, func(*snapshot.Failure) {})
		}
		driver.Read(shard, request, func() bool { return false }, func(reply *wire.CallReply) {
			if progress.hasFailed {
				return
			}
			progress.hasFailed = reply.Status != wire.StatusOK
			for key, value := range reply.Rows.ListRows {
				if request.IsUnordered && rows[string(key)] != nil {
					r.reportViolation(verify.P5, "an unordered scan of snapshot %s repeats the row %q", r.id, key)
				}
				startAfter, rows[string(key)] = string(key), slices.Clone(value)
			}
			r.coverage.incrementIf(request.Position.Node != 0 && reply.Status == wire.StatusOK && !reply.HasMore, counterUnorderedScans)
			switch {
			case reply.Status == wire.StatusInterrupted:
				r.readPage(shardIndex, "", map[string][]byte{})
			case reply.Status == wire.StatusOK && reply.HasMore && request.IsUnordered:
				positions := []wire.ScanPosition{reply.Position}
				if request.Position.Node == 0 && request.MaxRows%2 == 1 {
					positions = append(positions, reply.Position.ListOtherBranches()...)
				}
				progress.branchCount += len(positions) - 1
				for _, request.Position = range positions {
					r.sendRead(shardIndex, request, keys, rows, progress)
				}
			case reply.Status != wire.StatusOK:
				r.checkFailure(shard, reply.Status)
			case reply.HasMore:
				r.readPage(shardIndex, startAfter, rows)
			case progress.branchCount > 1:
				progress.branchCount--
				r.coverage.incrementIf(request.Position.Branch > 0 && reply.Position.RowCount > 0, counterParallelScans)
			default:
				if r.recordReads(keys, rows); r.consumer != nil {
					r.consumer.baseRows[shard] = rows
				}
				r.finishShard(shardIndex, driver)
			}
		})
	})
}

func (r *snapshotReader) recordReads(keys []string, rows map[string][]byte) {
	if r.EndTime == 0 {
		r.snapshots = append(r.snapshots, r)
	}
	r.EndTime = r.getUnixMicroseconds()
	for _, key := range keys {
		r.Reads = append(r.Reads, model.Write{Key: key, Value: model.Value{Data: rows[key], Exists: rows[key] != nil}})
		r.tracef("snapshot %s reads %q = %q", r.id, key, rows[key])
	}
}

func (r *snapshotReader) finishShard(shardIndex int, driver *snapshot.Driver) {
	if shardIndex+1 < len(r.shards) {
		r.readPage(shardIndex+1, "", map[string][]byte{})
		return
	}
	r.Outcome = model.OutcomeCommitted
	r.coverage.incrementIf(len(r.shards) > 1, counterClusterSnapshots)
	r.coverage.incrementIf(len(r.shards) < r.plan.shardCount, counterTagSnapshots)
	r.coverage.incrementIf(r.plan.mode == ModeFaults && r.faults.hasFaultSince(r.beginTime), counterSurvivedSnapshots)
	if r.random.drawBool(80) {
		driver.Close(r.id, r.shards, func(*snapshot.Failure) {})
	}
}
