package deadlock

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/edgechase/edgechase/deadlock/internal/acyclic"
)

const (
	// maxPlanSteps, in visited arcs, is a millisecond or two of planning.
	maxPlanSteps = 1 << 18
	// stepsPerWaiter accounts for the work outside the searches.
	stepsPerWaiter = 256
	// stepsPerHolder accounts for finding a holder's wait.
	stepsPerHolder = 16
	// maxEarlyFenceEntries is the largest graph whose fences overlap its probes. In a larger
	// one, a host that falls behind delays the probes, and thereby all the work that follows them.
	maxEarlyFenceEntries = 1 << 15
)

// plan chooses victims for all cycles of a sweptGraph. It takes the waiters from best to worst, and keeps each one
// that closes no cycle among those kept. Any other has a cycle of itself and better, kept waiters. So it is that
// cycle's proper victim, no other victim breaks that cycle, and all of them can be resolved in parallel.
type plan struct {
	graph       *sweptGraph
	heldLocks   heldLockIndex
	remaining   bestFirstHeap
	kept        *acyclic.Graph[waiterIndex]
	victimCount int
	sources     []acyclic.Vertex
	// victimEdgeCount is the number of locks in graph that the victims hold.
	victimEdgeCount int
	// maxUrgentCount is the number of victims beyond which resolutions are bulk.
	maxUrgentCount int
}

func newPlan(graph *sweptGraph, maxUrgentCount int) *plan {
	return &plan{
		maxUrgentCount: maxUrgentCount,
		graph:          graph,
		heldLocks:      newHeldLockIndex(graph),
		remaining:      newBestFirstHeap(graph.waiters),
		kept:           acyclic.NewGraph[waiterIndex](len(graph.locks)),
	}
}

// chooseVictims does one batch of work, and sends the messages that end the cycles which it finds.
func (p *plan) chooseVictims(send func(ShardID, messageBody)) (isDone bool) {
	if !p.heldLocks.joinHolders(p.graph, maxPlanSteps/stepsPerHolder) {
		return false
	}
	grants := map[ShardID][]WaitID{}
	for stepLimit := p.kept.GetStepCount() + maxPlanSteps; p.remaining.Len() > 0 && p.kept.GetStepCount() < stepLimit; {
		index := p.remaining.takeBest()
		waiter, cycle := &p.graph.waiters[index], p.keepUnlessCyclic(index)
		stepLimit -= stepsPerWaiter + len(p.sources)
		waiter.isVictim = cycle != nil
		if waiter.isVictim && waiter.isCompatible {
			grants[waiter.shard] = append(grants[waiter.shard], waiter.wait)
		} else if waiter.isVictim {
			p.victimCount++
			flag := bulkFlag{isBulk: p.victimCount > p.maxUrgentCount || p.victimEdgeCount > maxUrgentEdges}
			p.victimEdgeCount += len(p.sources)
			send(waiter.shard, &suspectedCycle{bulkFlag: flag, members: cycle, isPlanned: true, isFencedEarly: p.graph.entryCount <= maxEarlyFenceEntries})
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
	p.sources = p.heldLocks.appendLocks(p.sources[:0], index)
	p.sources = slices.DeleteFunc(p.sources, func(lock acyclic.Vertex) bool { return lock == awaited }) // An upgrader does not wait for itself.
	indexes := p.kept.AddArcs(p.sources, awaited, index)
	cycle = slices.Grow(cycle, len(indexes))
	for _, next := range indexes {
		cycle = append(cycle, p.graph.waiters[next].member)
	}
	return cycle
}

func (g *lockGraph) grantPlannedWaits(grants *plannedGrants) {
	for _, id := range grants.waits {
		if g.findWait(id) != nil {
			g.env.host.GrantOutOfOrder(id)
		}
	}
}

// raiseRanks makes every kept edge rise in rank, so that each lock's next probe stops after one edge.
func (p *plan) raiseRanks(locks []sweptLock, random *rand.Rand) {
	assertInvariant(p.remaining.Len() == 0 && len(locks) == len(p.heldLocks.unjoinedHolders), "ranks are taken from an incomplete plan")
	for _, target := range p.kept.GetTopologicalOrder() {
		for source := range p.kept.ListSources(target) {
			if locks[source].rank >= locks[target].rank {
				locks[target].rank = chooseNextRank(locks[source].rank, random)
			}
		}
	}
}
