package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/storage"
)

// acknowledgment is a granted vote or an accepted append that waits for a sync.
type acknowledgment struct {
	sender          *raftDriver
	to, term, index uint64
	logTerm         uint64
	messageType     raftpb.MessageType
	workingSet      []prefetch.Region // of sender
}

// syncQueue shares each Log.Sync among all groups of a Host, and detects a stalled disk.
type syncQueue struct {
	context    *loop.Context
	log        storage.Log
	store      storage.Store
	onSynced   func() // completeBatch, bound once to avoid an allocation per sync
	stallTicks int
	timer      health.SyncTimer
	receipt    syncReceipt // of the last completed sync

	batch          []acknowledgment
	isRequested    bool
	submitted      [][]acknowledgment
	startOffsets   []int64 // Log.GetSyncedBytes when each of submitted began
	free           [][]acknowledgment
	completedCount uint64
	waitingTicks   int // ticks for which the oldest submitted batch has been the oldest

	isOtherFileStalled bool    // Options.IsDiskStalled at the last tick
	retentionDebt      float64 // Host.computeRetentionDebt at the last tick
}

func (q *syncQueue) getDebt() float64 { return max(storage.GetDebt(q.log, q.store), q.retentionDebt) }

func (q *syncQueue) initialize(context *loop.Context, log storage.Log, store storage.Store, stallTicks int) {
	q.context = context
	q.log, q.store = log, store
	q.stallTicks = stallTicks
	q.onSynced = q.completeBatch
}

// requestSync makes the next submitBatch sync the log, and returns that sync's sequence number.
func (q *syncQueue) requestSync() uint64 {
	q.isRequested = true
	return q.completedCount + uint64(len(q.submitted)) + 1
}

func (q *syncQueue) isComplete(sequence uint64) bool { return q.completedCount >= sequence }

func (q *syncQueue) isStalled() bool { return q.waitingTicks > q.stallTicks || q.isOtherFileStalled }

// sendAfterSync holds message back until all that has been appended so far is durable.
func (q *syncQueue) sendAfterSync(sender *raftDriver, message *raftpb.Message) {
	q.batch = append(q.batch, acknowledgment{
		sender, message.To, message.Term, message.Index, message.LogTerm, message.Type, sender.env.workingSets[sender.log.state.shard],
	})
	q.isRequested = true
	if sender.peers.isUrgent(message) {
		q.log.ExpediteSync()
	}
}

func (q *syncQueue) submitBatch() {
	if !q.isRequested {
		return
	}
	q.submitted = append(q.submitted, q.batch)
	q.batch, q.isRequested = nil, false
	if last := len(q.free) - 1; last >= 0 {
		q.batch, q.free = q.free[last], q.free[:last]
	}
	q.startOffsets = append(q.startOffsets, q.log.GetSyncedBytes())
	q.timer.RecordStart(q.context.Now())
	q.log.Sync(q.onSynced)
}

func (q *syncQueue) completeBatch() {
	const maxFreeBatches = 16
	batch := q.submitted[0]
	q.submitted = removeFirst(q.submitted)
	q.receipt = syncReceipt{
		Delay: q.timer.RecordCompletion(q.context.Now()), ByteCount: int(q.log.GetSyncedBytes() - q.startOffsets[0]),
		InputDelay: q.context.GetCPUDelay(), Debt: credit.MakeDebt(q.getDebt()),
	}
	q.startOffsets = removeFirst(q.startOffsets)
	q.completedCount++
	q.waitingTicks = 0
	for index, held := range batch {
		if index+1 < len(batch) {
			prefetch.LoadRegions(batch[index+1].workingSet)
		}
		held.sender.routeResponse(&raftpb.Message{Type: held.messageType, To: held.to, Term: held.term, Index: held.index, LogTerm: held.logTerm})
	}
	if len(q.free) < maxFreeBatches {
		q.free = append(q.free, batch[:0])
	}
}

// removeFirst keeps the capacity of a short queue, and does not copy a long one.
func removeFirst[T any](queue []T) []T {
	const maxCopiedLength = 16
	if len(queue) <= maxCopiedLength {
		return slices.Delete(queue, 0, 1)
	}
	return queue[1:]
}

func (q *syncQueue) runTick(isOtherFileStalled bool) {
	q.isOtherFileStalled = isOtherFileStalled
	if len(q.submitted) > 0 {
		q.waitingTicks++
	}
}
