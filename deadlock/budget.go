package deadlock

import "time"

// These constants give the message bound of doc.go. In any interval of length t, a lock
// does something that costs c at most (t+budgetWindow)/c times, rounded up.
const (
	budgetWindow = 100 * time.Millisecond
	// singleFanOutCost leaves room for the O(log n) probes that cross each lock of a chain of n.
	singleFanOutCost = budgetWindow / 32
	sharedFanOutCost = budgetWindow / 4
	wideFanOutCost   = budgetWindow / 2
	maxWideHolders   = 128
	minReportCost    = budgetWindow / 8
	// wideProbeCost is that of each holder, in Scheduler.wideProbes.
	wideProbeCost = 250 * time.Microsecond
	// costPerEntry, for each holder or wait, takes over on locks with thousands of them.
	costPerEntry = 10 * time.Microsecond
)

// getMaxSharedFanOuts limits a lock with several holders between two suspensions, however slowly it sends.
// An overloaded host could otherwise stay within every rate, and never start a sweep.
func (v *vertex) getMaxSharedFanOuts() uint8 {
	switch {
	case v.holderCount > maxWideHolders:
		return 0 // A sweep costs less, and may show that most holders are victims.
	case v.isWidelyShared():
		return 3
	}
	return 8
}

// budget is a token bucket, stored as the time at which it is full again.
type budget struct {
	fullAt time.Duration
}

// getDelay returns how long the next expense must wait.
func (b *budget) getDelay(now time.Duration) time.Duration {
	return max(b.fullAt-budgetWindow+time.Nanosecond-now, 0)
}

func (b *budget) addExpense(now, cost time.Duration) { b.fullAt = max(b.fullAt, now) + cost }

// lockBudgets limits the search traffic of one lock.
type lockBudgets struct {
	fanOuts, reports budget
}

func (v *vertex) getFanOutCost() time.Duration {
	switch {
	case v.holderCount > maxWideHolders:
		return max(budgetWindow, time.Duration(v.holderCount)*costPerEntry)
	case v.isWidelyShared():
		return wideFanOutCost
	case v.holderCount > 1:
		return sharedFanOutCost
	}
	return singleFanOutCost
}

// getReportCost is at most budgetWindow, so that a sweep waits no longer than that for a report.
func getReportCost(entryCount int) time.Duration {
	return min(max(minReportCost, time.Duration(entryCount)*costPerEntry), budgetWindow)
}

// retainBudgets keeps the budgets of a widely shared lock that has lost its last waiter until they are full.
// Otherwise a writer that repeatedly waits and cancels would cause a probe to every holder each time.
func (g *lockGraph) retainBudgets(lock *vertex) {
	if !lock.isWidelyShared() {
		return
	}
	key, budgets := lock.key, lock.budgets
	if delay := max(budgets.fanOuts.fullAt, budgets.reports.fullAt) - g.env.host.Now(); delay > 0 {
		g.retainedBudgets[key] = budgets
		g.env.schedule(delay, func() {
			if g.retainedBudgets[key] == budgets {
				delete(g.retainedBudgets, key)
			}
		})
	}
}
