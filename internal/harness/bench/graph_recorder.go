package bench

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

// GraphSummary describes the wait-for graphs that first attempts formed after their barriers.
type GraphSummary struct {
	Waiters uint64 `json:"waiters"`
	// Edges counts each held row of each waiter.
	Edges   uint64 `json:"edges"`
	Victims uint64 `json:"victims"`
	// GreedyVictims is the result of keeping each waiter, from best to worst in the
	// victim order, that closes no cycle among those kept.
	GreedyVictims uint64 `json:"greedy_victims"`
	// VictimShards counts each shard on which each victim held a row.
	VictimShards uint64 `json:"victim_shards"`
	// The ratios include the detector messages that retries and other clients caused.
	DetectorMessagesPerEdge        float64 `json:"detector_messages_per_edge"`
	DetectorMessagesPerVictimShard float64 `json:"detector_messages_per_victim_shard"`
}

// graphRecorder rebuilds each barrier's graph from the grants and ages that its members received.
// It requires that a member make exactly one lock request after its only barrier.
type graphRecorder struct {
	shardCount int
	// groups has the barriers with a member whose first attempt has not ended.
	groups  map[string]*waiterGroup
	summary GraphSummary
	// planners run in the background, because a large plan would stall an event loop.
	planners          sync.WaitGroup
	greedyVictimCount atomic.Uint64
}

type waiterGroup struct {
	endedCount int32
	rowNumbers map[string]int
	waiters    []waiter
}

func (g *waiterGroup) getRowNumber(key string) int {
	if _, isKnown := g.rowNumbers[key]; !isKnown {
		g.rowNumbers[key] = len(g.rowNumbers)
	}
	return g.rowNumbers[key]
}

func (r *graphRecorder) addFirstAttempt(ended *execution) {
	steps := ended.transaction.Steps
	step := steps[slices.IndexFunc(steps, isBarrier)]
	group := r.groups[step.Key]
	if group == nil {
		group = &waiterGroup{rowNumbers: map[string]int{}}
		r.groups[step.Key] = group
	}
	if hasRequestedLastRow := !slices.ContainsFunc(ended.steps, isLock); hasRequestedLastRow {
		r.addWaiter(group, &ended.record, ended.txn.Age())
	}
	if group.endedCount++; group.endedCount == step.Parties {
		delete(r.groups, step.Key)
		r.planners.Go(func() { r.greedyVictimCount.Add(countGreedyVictims(group.waiters, len(group.rowNumbers))) })
	}
}

func isBarrier(step trace.Step) bool { return step.Op == trace.OpBarrier }

func isLock(step trace.Step) bool { return step.Op == trace.OpLock }

func (r *graphRecorder) addWaiter(group *waiterGroup, attempt *record, age uint64) {
	grantCount := len(attempt.Locks) - 1
	added := waiter{txn: attempt.Txn, priority: attempt.Priority, age: age, requestedRow: group.getRowNumber(attempt.Locks[grantCount].Key)}
	heldShards := map[model.ShardID]bool{}
	for index := range grantCount {
		key := attempt.Locks[index].Key
		added.heldRows = append(added.heldRows, group.getRowNumber(key))
		heldShards[model.FindShard(key, r.shardCount)] = true
	}
	group.waiters = append(group.waiters, added)
	r.summary.Waiters++
	r.summary.Edges += uint64(grantCount)
	if attempt.Outcome == model.OutcomeDeadlock {
		r.summary.Victims++
		r.summary.VictimShards += uint64(len(heldShards))
	}
}

// summarize must not be called until the load has ended. server may be nil.
func (r *graphRecorder) summarize(server *ServerSummary) *GraphSummary {
	r.planners.Wait()
	summary := r.summary
	summary.GreedyVictims = r.greedyVictimCount.Load()
	if server != nil {
		summary.DetectorMessagesPerEdge = computeRatio(float64(server.DetectorMessages), float64(summary.Edges))
		summary.DetectorMessagesPerVictimShard = computeRatio(float64(server.DetectorMessages), float64(summary.VictimShards))
	}
	return &summary
}
