package admission

import "time"

// The values are discussed in journal/after-a-heal.md.
const (
	maxDelayedForReadmission = 256
	maxReadmittedAtNewGate   = 16
	// maxRestartStep bounds a step of the slow start during a restart, which ends restartMemory after its backlog.
	maxRestartStep = 500 * time.Millisecond
	restartMemory  = 2 * time.Second
)

// TryReadmit admits a first call that a failure has interrupted, unless its gate shows that the call was probably still delayed
// on the failed node. Otherwise each failure would start that node's whole backlog at once. After false, the ticket can Delay.
func (c *Controller) TryReadmit(ticket *Ticket, firstKey []byte) bool {
	g := c.getGate(c.shedder.tables.chooseGate(firstKey, c.clock.Now()))
	ticket.gate = g
	if g.census.lacksAnswers() && g.census.unansweredCount >= maxReadmittedAtNewGate {
		g.observeBacklog()
	}
	if g.isLimiting() || g.isRestarting() || len(g.delayed) > maxDelayedForReadmission {
		return false
	}
	ticket.Admit()
	return true
}

// ReportBacklog reports that a call for firstKey has waited through an outage.
func (c *Controller) ReportBacklog(firstKey []byte) {
	c.getGate(c.shedder.tables.chooseGate(firstKey, c.clock.Now())).observeBacklog()
}

// isNew limits the rules of this file to gates without a history. Otherwise one failed shard would delay the rest of its table.
func (g *gate) isNew() bool { return g.runTimeSamples < maxRunTimeSamples }

func (g *gate) observeBacklog() {
	if g.isNew() || g.isRestarting() {
		g.restartEnd = g.clock.Now() + restartMemory
	}
}

// isRestarting reports whether a new gate drains the backlog of an outage, which can fill a table before any conflict shows.
func (g *gate) isRestarting() bool { return g.clock.Now() < g.restartEnd }

// getMinStepTime returns the least time between two raises of the slow start's limit.
func (g *gate) getMinStepTime() time.Duration {
	switch {
	case g.isRestarting() && g.runTimeSamples == 0:
		return maxRestartStep
	case g.isRestarting():
		return min(max(2*g.meanRunTime, maxRoundTime), maxRestartStep)
	case g.isNew() && g.census.lacksAnswers():
		return maxRoundTime
	default:
		return 0
	}
}
