package deadlock

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
)

// lockGraph is this shard's part of the wait-for graph. The host's lock table has the holders.
type lockGraph struct {
	env             *environment
	vertices        map[string]*vertex
	waits           flatmap.TxnMap[TxnID, *waitState]
	retainedBudgets map[string]lockBudgets
	// clockOffset converts Environment.Now to the clock of Wait.QueuedAt.
	clockOffset  time.Duration
	holderBuffer []TxnID
	keyBuffer    []string
}

func (g *lockGraph) addWait(description Wait) *waitState {
	assertInvariant(g.waits.Get(description.ID.Txn) == nil, "AddWait is called before RemoveWait for the transaction's previous wait")
	lock := g.vertices[description.Key]
	if lock == nil {
		lock = &vertex{
			id:      vertexID{shard: g.env.shard, number: uint32(g.env.takeNumber())},
			key:     description.Key,
			budgets: g.retainedBudgets[description.Key],
		}
		g.vertices[lock.key] = lock
	}
	wait := lock.addWait(description, g.env.host.Now())
	g.waits.Set(wait.ID.Txn, wait)
	g.clockOffset = time.Duration(wait.QueuedAt) - wait.addedAt
	return wait
}

// removeWait also deletes the vertex of wait if that has no other.
func (g *lockGraph) removeWait(wait *waitState) {
	lock := wait.vertex
	lock.removeWait(wait)
	if !lock.isContended() {
		g.retainBudgets(lock)
		delete(g.vertices, lock.key)
	}
}

func (g *lockGraph) hasConflict(wait *waitState, holder TxnID) bool {
	_, exists := g.env.host.DescribeEdge(wait.ID, holder)
	return exists
}

// listHolders returns the holders of lock, in a buffer that the next call overwrites.
func (g *lockGraph) listHolders(lock *vertex) []TxnID {
	g.holderBuffer = g.env.host.AppendHolders(g.holderBuffer[:0], lock.key)
	lock.holderCount = len(g.holderBuffer)
	if lock.holderCount > 0 {
		lock.firstHolder = g.holderBuffer[0]
	}
	return g.holderBuffer
}

// listHeldKeys returns the keys that txn holds on this shard, in a buffer that the next call overwrites.
func (g *lockGraph) listHeldKeys(txn TxnID) []string {
	g.keyBuffer = g.env.host.AppendHeldKeys(g.keyBuffer[:0], txn)
	return g.keyBuffer
}

func (g *lockGraph) describeMember(wait *waitState) member {
	return member{waitLocation: waitLocation{wait: wait.ID, shard: g.env.shard}, priority: wait.Priority, age: wait.Age}
}

// isPresumedVictim also holds for the victim of a bulk resolution until an attempt expires.
func (g *lockGraph) isPresumedVictim(wait *waitState) bool {
	return wait.presumedVictimUntil != 0 && g.env.host.Now() < wait.presumedVictimUntil ||
		slices.ContainsFunc(wait.resolutions, func(r *resolution) bool { return r.isBulk && !r.hasExpired })
}

func (g *lockGraph) findWait(id WaitID) *waitState {
	if wait := g.waits.Get(id.Txn); wait != nil && wait.ID == id {
		return wait
	}
	return nil
}
