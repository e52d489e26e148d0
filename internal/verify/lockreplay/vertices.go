package lockreplay

import (
	"context"

	"github.com/edgechase/edgechase/internal/base/model"
)

// txnVertex is a transaction that waits, or holds a lock with waiters. The graph stage owns its fields.
type txnVertex struct {
	wait  *waitEdge
	holds []*holdEdge

	// reachedBy is the mark of the last search that reached the vertex.
	reachedBy dependency
}

// getWait returns the pending wait of v, or nil. v may be nil.
func (v *txnVertex) getWait() *waitEdge {
	if v == nil {
		return nil
	}
	return v.wait
}

// setWait replaces the pending wait of v. wait may be nil.
func (v *txnVertex) setWait(wait *waitEdge) {
	v.wait = wait
	for _, hold := range v.holds {
		hold.lock.successors[hold.index] = v.getSuccessor()
	}
}

func (v *txnVertex) getSuccessor() successor {
	if v.wait == nil {
		return successor{}
	}
	return successor{v.wait.lock, v.wait.sequence}
}

// findHold returns the grant of lock to v, or nil. v may be nil.
func (v *txnVertex) findHold(lock *lockVertex) *holdEdge {
	if v == nil {
		return nil
	}
	candidates := v.holds
	if len(lock.holds) < len(candidates) {
		candidates = lock.holds
	}
	for _, hold := range candidates {
		if hold.owner == v && hold.lock == lock {
			return hold
		}
	}
	return nil
}

// vertexResolver is the pipeline stage that maps transactions to vertices. It takes
// the hash table lookups off the graph stage, which cannot be partitioned.
type vertexResolver struct {
	vertices     map[model.TxnID]countedVertex
	freeVertices []*txnVertex
}

type countedVertex struct {
	vertex    *txnVertex
	edgeCount int
}

func (r *vertexResolver) resolveWindow(_ context.Context, _ int, window *logWindow) error {
	for index := range window.mergedOutput {
		switch c := &window.mergedOutput[index]; c.kind {
		case waitStarted, holdStarted:
			c.vertex = r.countEdge(c.txn, 1)
		case waitEnded, holdEnded:
			r.countEdge(c.txn, -1)
		case edgePinned:
			c.vertex, c.holderVertex = r.vertices[c.record.Txn].vertex, r.vertices[c.record.Holder].vertex
		case victimAborted:
			c.memberVertices = make(map[model.TxnID]*txnVertex, len(c.record.Cycle))
			for _, member := range c.record.Cycle {
				c.memberVertices[member.Txn] = r.vertices[member.Txn].vertex
			}
		}
	}
	return nil
}

// countEdge returns the vertex of txn. A vertex is reused once its last edge has ended.
func (r *vertexResolver) countEdge(txn model.TxnID, delta int) *txnVertex {
	entry, exists := r.vertices[txn]
	if !exists {
		entry.vertex = takeObject(&r.freeVertices)
	}
	entry.edgeCount += delta
	if entry.edgeCount > 0 {
		r.vertices[txn] = entry
	} else {
		delete(r.vertices, txn)
		r.freeVertices = append(r.freeVertices, entry.vertex)
	}
	return entry.vertex
}
