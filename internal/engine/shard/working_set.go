package shard

import (
	"reflect"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// listWorkingSet returns the objects that an uncontended lock or commit request reads.
func (t *table) listWorkingSet() []prefetch.Region {
	return []prefetch.Region{
		prefetch.MakeRegion(t.replica), prefetch.MakeRegion(t), prefetch.MakeRegion(t.env), prefetch.MakeRegion(t.snapshots),
		prefetch.MakeRegion(t.snapshots.holds), prefetch.MakeRegion(t.env.recorder), prefetch.MakeRegion(t.txns),
		prefetch.MakeRegion(t.locks), prefetch.MakeRegion(t.acquirer), prefetch.MakeRegion(t.acquirer.reclaims),
		prefetch.MakeRegion(t.acquirer.early), prefetch.MakeRegion(t.restores), prefetch.MakeRegion(t.replier),
		prefetch.MakeRegion(t.commits), prefetch.MakeRegion(t.proposer), prefetch.MakeRegion(t.participant),
		prefetch.MakeRegion(t.primary), prefetch.MakeRegion(t.releaser), prefetch.MakeRegion(t.noWait),
		prefetch.MakeDynamicRegion(reflect.ValueOf(t.replica.rows)), prefetch.MakeRegion(t.replica.state.prepared),
	}
}

// prefetchRequest overlaps the cache misses of the lookups that request needs.
func (a *lockAcquirer) prefetchRequest(request *wire.LockRequest) {
	a.txns.prefetchTxn(request.Wait.Txn, request.Owner)
	if len(request.Keys) > 0 {
		a.locks.PrefetchLock(request.Keys[0])
		storage.PrefetchRows(a.replier.rows, request.Keys)
	}
}

func (r *txnRegistry) prefetchTxn(id model.TxnID, owner model.Owner) {
	r.byID.Prefetch(id)
	r.watermarks.byLoop.Prefetch(getLoopID(owner.GetCoordinator(id)))
}

// prefetchWrites does nothing on a follower, whose writes are sequential.
func (r *replica) prefetchWrites(id model.TxnID, writes []stored.Write) {
	if r.table == nil {
		return
	}
	r.table.txns.byID.Prefetch(id)
	keys := r.buffers.prefetchedKeys[:min(len(writes), len(r.buffers.prefetchedKeys))]
	for index := range keys {
		keys[index] = writes[index].Key
	}
	storage.PrefetchRows(r.rows, keys)
	clear(keys)
}
