package deadlock

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// makeDenseGraph returns the graph of waiters that each share five random locks and wait on a sixth.
func makeDenseGraph(waiterCount, lockCount int) sweptGraph {
	random, locks := rand.New(rand.NewPCG(1, 0)), make([]reportedLock, lockCount)
	for index := range waiterCount {
		txn := TxnID{Sequence: uint64(index)}
		for range 5 {
			held := &locks[random.IntN(lockCount)]
			held.holders = append(held.holders, txn)
		}
		awaited := &locks[random.IntN(lockCount)]
		waiter := member{waitLocation: waitLocation{wait: WaitID{Txn: txn}}, age: Timestamp(random.Uint32())}
		awaited.waits = append(awaited.waits, reportedWait{member: waiter})
	}
	graph := newSweptGraph()
	for index := range locks {
		graph.addLock(ShardID(index), &locks[index], func(*reportedWait) {})
	}
	return graph
}

func BenchmarkPlan(b *testing.B) {
	for _, waiterCount := range []int{10_000, 60_000} {
		b.Run(fmt.Sprint(waiterCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				graph := makeDenseGraph(waiterCount, 1000)
				b.StartTimer()
				memberCount, batchCount, p := 0, 1, newPlan(&graph, maxUrgentVictims)
				for !p.chooseVictims(func(_ ShardID, body messageBody) {
					if cycle, isCycle := body.(*suspectedCycle); isCycle {
						memberCount += len(cycle.members)
					}
				}) {
					batchCount++
				}
				b.ReportMetric(float64(batchCount), "batches")
				b.ReportMetric(float64(memberCount)/float64(p.victimCount), "members/cycle")
				b.ReportMetric(float64(p.kept.GetStepCount())/float64(waiterCount), "steps/waiter")
			}
		})
	}
}
