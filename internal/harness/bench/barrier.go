package bench

import "github.com/edgechase/edgechase/internal/harness/trace"

// barrier opens when enough transactions have reached it or ended their first attempt.
type barrier struct {
	// unstartedCount parties have not started, and missingCount have not arrived.
	unstartedCount, missingCount int32
	waiters                      []func()
}

// minSweepSize is the table size below which open barriers are not removed.
const minSweepSize = 1024

// barrierTable finds barriers by name. It belongs to one event loop.
type barrierTable struct {
	post   func(func())
	byName map[string]*barrier
	// removedNames are open barriers, which later members pass at once.
	removedNames trace.RecentNames
	sweepSize    int
}

// addMember returns the barriers of transaction, in step order.
func (t *barrierTable) addMember(transaction *trace.Transaction) []*barrier {
	var barriers []*barrier
	for index := range transaction.Steps {
		if step := &transaction.Steps[index]; step.Op == trace.OpBarrier {
			found := t.byName[step.Key]
			if found == nil {
				found = t.addBarrier(step.Key, step.Parties)
			}
			found.unstartedCount--
			barriers = append(barriers, found)
		}
	}
	return barriers
}

func (t *barrierTable) addBarrier(name string, parties int32) *barrier {
	if len(t.byName) >= t.sweepSize {
		t.removeOpenBarriers()
	}
	added := &barrier{unstartedCount: parties, missingCount: parties}
	if t.removedNames.Contains(name) {
		added.missingCount = 0
	}
	t.byName[name] = added
	return added
}

func (t *barrierTable) removeOpenBarriers() {
	remaining := map[string]*barrier{}
	for name, candidate := range t.byName {
		if candidate.missingCount > 0 {
			remaining[name] = candidate
		} else {
			t.removedNames.Add(name)
		}
	}
	t.byName, t.sweepSize = remaining, 2*len(remaining)+minSweepSize
}

// addArrivals resumes the waiters of reached if it is now open.
func (t *barrierTable) addArrivals(reached *barrier, count int32) {
	reached.missingCount = max(reached.missingCount-count, 0)
	if reached.missingCount == 0 {
		for _, resume := range reached.waiters {
			t.post(resume)
		}
		reached.waiters = nil
	}
}

// dropMissingMembers counts the parties that will never start as ended.
func (t *barrierTable) dropMissingMembers() {
	for _, pending := range t.byName {
		t.addArrivals(pending, max(pending.unstartedCount, 0))
	}
	t.byName = nil
}
