package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// typicalPrefetchCount transactions are prefetched without an allocation.
const typicalPrefetchCount = 16

// Prefetch is a hint that envelopes are about to be delivered.
func (c *Coordinator) Prefetch(envelopes []wire.Envelope) {
	sequences := make([]uint64, 0, typicalPrefetchCount)
	for index := range envelopes {
		if envelope := &envelopes[index]; envelope.Kind >= wire.FirstCoordinatorKind {
			if id, exists := envelope.PeekTxn(); exists {
				sequences = append(sequences, id.Sequence)
			}
		}
	}
	prefetchTxns(&c.txns.bySequence, sequences)
}

// PrefetchTxns is a hint that calls are about to be handled.
func (s *Session) PrefetchTxns(calls []*pb.Call) {
	handles := make([]uint64, 0, typicalPrefetchCount)
	for _, call := range calls {
		handles = append(handles, call.GetHandle())
	}
	prefetchTxns(&s.txns, handles)
}

// prefetchTxns follows each pointer for all keys before the next, so that their cache misses overlap.
func prefetchTxns(index *flatmap.Map[uint64, *transaction], keys []uint64) {
	for _, key := range keys {
		index.Prefetch(key)
	}
	txns := make([]*transaction, 0, typicalPrefetchCount)
	for _, key := range keys {
		if txn := prefetch.LoadObject(index.Get(key)); txn != nil {
			txns = append(txns, txn)
		}
	}
	for _, txn := range txns {
		prefetch.LoadSlice(txn.held.grants.encoded[:min(cap(txn.held.grants.encoded), maxPooledLogBytes)])
		prefetch.LoadObject(txn.pipeline.program)
	}
}
