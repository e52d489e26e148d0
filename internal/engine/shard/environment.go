package shard

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/locktable"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/waitstats"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// environment is what the components of one table share besides locks and transactions.
type environment struct {
	shard       model.ShardID
	context     *loop.Context
	cluster     *config.Cluster
	router      *routing.Router
	stats       *Stats
	waitHistory *waitstats.History
	buffers     *buffers
	recorder    *recorder
	// markDirty has the table flushed at the end of this iteration.
	markDirty func()
	// isCurrent is cleared when the table is deposed or handed over. Timers and disk callbacks may run later.
	isCurrent bool
	// missCount counts the row reads that waited for the disk, until Set.TakeMissCount.
	missCount int
}

// buffers are reused by all shards of an event loop. Only pendingReadCount outlives one call.
type buffers struct {
	evidence                     evidenceEncoder
	codec                        codec.Codec
	lockRequest                  wire.LockRequest
	lockReply                    wire.LockReply
	commitRequest                wire.CommitRequest
	commitReply                  wire.CommitReply
	decision, sentDecision       wire.Decision
	decisionAck, sentDecisionAck wire.DecisionAck
	release                      wire.Release
	sentDetection                wire.ShardDetection
	proposed                     reusedBodies
	decoded                      reusedBodies
	writes                       []stored.Write
	values                       []model.Value
	valueBytes                   []byte
	sums                         []byte
	classNames                   classNames

	lockPool   locktable.Pool[txnState]
	prefetcher prefetcher
	// pendingReadCount counts the reads of single granted rows that wait for the disk.
	pendingReadCount int
}

func (b *buffers) convertWrites(writes []wire.RowWrite) []stored.Write {
	clear(b.writes) // A longer earlier list would otherwise retain its frame.
	b.writes = b.writes[:0]
	for _, write := range writes {
		b.writes = append(b.writes, stored.Write(write))
	}
	return b.writes
}

func (e *environment) sendCommitReply(txn model.TxnID, owner model.Owner, status wire.CommitStatus) {
	e.buffers.commitReply = wire.CommitReply{Txn: txn, Owner: owner, Shard: e.shard, Status: status}
	e.context.SendToCoordinator(owner.GetCoordinator(txn), &e.buffers.commitReply)
}
