package deadlock

import (
	"container/heap"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock/internal/acyclic"
)

const (
	// maxPlanSteps, in visited arcs, is about half a millisecond of planning.
	maxPlanSteps = 1 << 16
	// stepsPerWaiter accounts for the work outside the searches.
	stepsPerWaiter = 256
)

// plan chooses victims for all cycles of a sweptGraph. It takes the waiters from best to worst, and keeps each one
// that closes no cycle among those kept. Any other has a cycle of itself and better, kept waiters. So it is that
// cycle's proper victim, no other victim breaks that cycle, and all of them can be resolved in parallel.
type plan struct {
	remaining bestFirstHeap
	kept      *acyclic.Graph[*sweptTxn]
	// lockCount excludes the locks that are reported while the plan is made.
	lockCount     int
	expectedDelay time.Duration
	sources       []acyclic.Vertex
}

func newPlan(graph *sweptGraph) *plan {
	p := &plan{
		remaining:     slices.DeleteFunc(slices.Clone(graph.waiters), func(txn *sweptTxn) bool { return txn.isVictim }),
		kept:          acyclic.NewGraph[*sweptTxn](len(graph.locks)),
		lockCount:     len(graph.locks),
		expectedDelay: graph.getExpectedDuration(),
	}
	heap.Init(&p.remaining)
	return p
}

// chooseVictims does one batch of work, and sends the messages that end the cycles which it finds.
func (p *plan) chooseVictims(send func(ShardID, messageBody)) (isDone bool) {
	grants := map[ShardID][]WaitID{}
	for stepLimit := p.kept.GetStepCount() + maxPlanSteps; len(p.remaining) > 0 && p.kept.GetStepCount() < stepLimit; {
		txn := p.remaining[0]
		heap.Pop(&p.remaining)
		stepLimit -= stepsPerWaiter + len(txn.held)
		cycle := p.keepUnlessCyclic(txn)
		txn.isVictim = cycle != nil
		if txn.isVictim && txn.isCompatible {
			grants[txn.shard] = append(grants[txn.shard], txn.wait)
		} else if txn.isVictim {
			send(txn.shard, &routedProbe{members: cycle, expectedDelay: p.expectedDelay})
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(grants)) {
		send(shard, &plannedGrants{waits: grants[shard]})
	}
	return len(p.remaining) == 0
}

// keepUnlessCyclic returns nil, or the cycle that txn closes, starting with txn.
func (p *plan) keepUnlessCyclic(txn *sweptTxn) (cycle []member) {
	p.sources = p.sources[:0]
	for _, lock := range txn.held {
		if lock != txn.awaited && int(lock) < p.lockCount { // An upgrader does not wait for itself.
			p.sources = append(p.sources, lock)
		}
	}
	for _, next := range p.kept.AddArcs(p.sources, txn.awaited, txn) {
		cycle = append(cycle, next.member)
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
	assertInvariant(len(p.remaining) == 0 && len(locks) == p.lockCount, "ranks are taken from an incomplete plan")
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
type bestFirstHeap []*sweptTxn

func (h *bestFirstHeap) Len() int { return len(*h) }

func (h *bestFirstHeap) Less(leftIndex, rightIndex int) bool {
	left, right := (*h)[leftIndex], (*h)[rightIndex]
	if left.isCompatible != right.isCompatible {
		return right.isCompatible
	}
	return compareMembers(left.member, right.member) > 0
}

func (h *bestFirstHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }

func (*bestFirstHeap) Push(any) { panic("deadlock: a plan's waiters are fixed when it begins") }

func (h *bestFirstHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
