package deadlock

import (
	"container/heap"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/edgechase/edgechase/deadlock/internal/acyclic"
)

const (
	// maxPlanSteps, in visited arcs, is about half a millisecond of planning.
	maxPlanSteps = 1 << 16
	// stepsPerWaiter accounts for the work outside the searches.
	stepsPerWaiter = 256
	// stepsPerHolder accounts for finding a holder's wait.
	stepsPerHolder = 8
)

// plan chooses victims for all cycles of a sweptGraph. It takes the waiters from best to worst, and keeps each one
// that closes no cycle among those kept. Any other has a cycle of itself and better, kept waiters. So it is that
// cycle's proper victim, no other victim breaks that cycle, and all of them can be resolved in parallel.
type plan struct {
	graph *sweptGraph
	// unjoinedHolders has, for each lock that was reported before the plan began, the holders that are not yet in heldLocks.
	unjoinedHolders [][]TxnID
	joinedLockCount int
	// heldLocks is indexed by waiterIndex, and excludes the waiters that are reported while the plan is made.
	heldLocks   [][]acyclic.Vertex
	remaining   bestFirstHeap
	kept        *acyclic.Graph[waiterIndex]
	victimCount int
}

func newPlan(graph *sweptGraph) *plan {
	p := &plan{
		graph:     graph,
		heldLocks: make([][]acyclic.Vertex, len(graph.waiters)),
		remaining: bestFirstHeap{waiters: graph.waiters},
		kept:      acyclic.NewGraph[waiterIndex](len(graph.locks)),
	}
	for _, lock := range graph.locks {
		p.unjoinedHolders = append(p.unjoinedHolders, lock.holders)
	}
	for index := range graph.waiters {
		if !graph.waiters[index].isVictim {
			p.remaining.indexes = append(p.remaining.indexes, waiterIndex(index))
		}
	}
	heap.Init(&p.remaining)
	return p
}

// joinHolders does one batch of filling heldLocks.
func (p *plan) joinHolders() (isDone bool) {
	for allowedCount := maxPlanSteps / stepsPerHolder; p.joinedLockCount < len(p.unjoinedHolders); p.joinedLockCount++ {
		holders := &p.unjoinedHolders[p.joinedLockCount]
		for _, holder := range takeBatch(holders, allowedCount) {
			allowedCount--
			if index, isWaiting := p.graph.waiterIndexes[holder]; isWaiting && int(index) < len(p.heldLocks) {
				p.heldLocks[index] = append(p.heldLocks[index], acyclic.Vertex(p.joinedLockCount))
			}
		}
		if len(*holders) > 0 {
			return false
		}
	}
	return true
}

// chooseVictims does one batch of work, and sends the messages that end the cycles which it finds.
func (p *plan) chooseVictims(send func(ShardID, messageBody)) (isDone bool) {
	if !p.joinHolders() {
		return false
	}
	grants := map[ShardID][]WaitID{}
	for stepLimit := p.kept.GetStepCount() + maxPlanSteps; p.remaining.Len() > 0 && p.kept.GetStepCount() < stepLimit; {
		index := p.remaining.indexes[0]
		heap.Pop(&p.remaining)
		stepLimit -= stepsPerWaiter + len(p.heldLocks[index])
		waiter, cycle := &p.graph.waiters[index], p.keepUnlessCyclic(index)
		waiter.isVictim = cycle != nil
		if waiter.isVictim && waiter.isCompatible {
			grants[waiter.shard] = append(grants[waiter.shard], waiter.wait)
		} else if waiter.isVictim {
			p.victimCount++
			send(waiter.shard, &plannedCycle{bulkFlag{isBulk: p.victimCount > maxUrgentVictims}, cycle})
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(grants)) {
		send(shard, &plannedGrants{waits: grants[shard]})
	}
	return p.remaining.Len() == 0
}

// keepUnlessCyclic returns nil, or the cycle that the waiter at index closes, starting with that waiter.
func (p *plan) keepUnlessCyclic(index waiterIndex) (cycle []member) {
	awaited := p.graph.waiters[index].awaited
	// An upgrader does not wait for itself.
	sources := slices.DeleteFunc(p.heldLocks[index], func(lock acyclic.Vertex) bool { return lock == awaited })
	indexes := p.kept.AddArcs(sources, awaited, index)
	cycle = slices.Grow(cycle, len(indexes))
	for _, next := range indexes {
		cycle = append(cycle, p.graph.waiters[next].member)
	}
	return cycle
}

func (g *plannedGrants) deliver(d *Detector) {
	for _, id := range g.waits {
		if d.findWait(id) != nil {
			d.host.GrantOutOfOrder(id)
		}
	}
}

// raiseRanks makes every kept edge rise in rank, so that each lock's next probe stops after one edge.
func (p *plan) raiseRanks(locks []sweptLock, random *rand.Rand) {
	assertInvariant(p.remaining.Len() == 0 && len(locks) == p.joinedLockCount, "ranks are taken from an incomplete plan")
	for _, target := range p.kept.GetTopologicalOrder() {
		for source := range p.kept.ListSources(target) {
			if locks[source].rank >= locks[target].rank {
				locks[target].rank = chooseNextRank(locks[source].rank, random)
			}
		}
	}
}

// bestFirstHeap is the reverse of the victim order. Waits that only queue order blocks
// come last, because granting one of them ends its cycle without an abort.
type bestFirstHeap struct {
	waiters []sweptWaiter
	indexes []waiterIndex
}

func (h *bestFirstHeap) Len() int { return len(h.indexes) }

func (h *bestFirstHeap) Less(leftIndex, rightIndex int) bool {
	left, right := &h.waiters[h.indexes[leftIndex]], &h.waiters[h.indexes[rightIndex]]
	if left.isCompatible != right.isCompatible {
		return right.isCompatible
	}
	return compareMembers(left.member, right.member) > 0
}

func (h *bestFirstHeap) Swap(left, right int) {
	h.indexes[left], h.indexes[right] = h.indexes[right], h.indexes[left]
}

func (*bestFirstHeap) Push(any) { panic("deadlock: a plan's waiters are fixed when it begins") }

func (h *bestFirstHeap) Pop() any {
	h.indexes = h.indexes[:len(h.indexes)-1]
	return nil
}
