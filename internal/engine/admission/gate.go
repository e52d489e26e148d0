package admission

import (
	"cmp"
	"container/heap"
	"math"
	"time"
)

const (
	tickInterval = 10 * time.Millisecond
	// A round is the mean time for which a transaction runs, within tickInterval and maxRoundTime.
	maxRoundTime      = 100 * time.Millisecond
	maxRunTimeSamples = 64
	// roundsPerGeneration is the least time for which a queue blocker counts as congestion.
	roundsPerGeneration = 16

	// targetBlockersPerRunner is the ratio of queue blockers to running transactions at which congestion is 1.
	targetBlockersPerRunner = 0.04
	// blockedHolderWeight lets other blocked holders count as runners, since a few of many will block a queue by chance.
	blockedHolderWeight = 0.3
	// An open gate starts to limit above onsetCongestion, with more than onsetBlockers queue blockers.
	onsetCongestion = 4
	onsetBlockers   = 2

	// Each round, the limit grows by at most growthPerRound, or shrinks by at most twice that.
	growthPerRound = 0.06
	// fairnessGrowthPerRound times the limit's square root is added too, so that the limits of all loops converge.
	fairnessGrowthPerRound = 0.05
	// minLimitShare keeps the limit near the admitted count while those drain, which takes many rounds.
	minLimitShare = 0.7

	// maxAdmissionInterval is the longest that a gate admits nobody. A holder's application may wait for a delayed transaction.
	maxAdmissionInterval = 250 * time.Millisecond
	// idleTicksBeforeOpening without a delayed transaction remove the limit.
	idleTicksBeforeOpening = 100
)

// gate limits the concurrent transactions that start on one table.
type gate struct {
	clock  Clock
	stats  *Stats
	census census
	// limit is 0 while the gate is open. Only slowStart then delays transactions.
	limit         float64
	slowStart     slowStart
	pacer         surgePacer
	delayed       delayQueue
	readers       readerQueues
	lastAdmission time.Duration
	restartEnd    time.Duration

	meanRunTime      time.Duration
	runTimeSamples   int
	commitsSinceTick int
	generationStart  time.Duration
	idleTicks        int
	isTicking        bool
	meanBlockerCount float64
	meanRunnerCount  float64
}

func (g *gate) isLimiting() bool { return g.limit > 0 }

func (g *gate) hasCapacity() bool {
	isOverdue := g.clock.Now()-g.lastAdmission > maxAdmissionInterval
	if !g.isLimiting() {
		return g.slowStart.hasCapacity(g.census.countLimited(), g.clock.Now()) || isOverdue
	}
	return float64(g.census.countLimited()+1) <= g.limit || isOverdue
}

func (g *gate) admitDelayed() {
	for len(g.delayed) > 0 && g.hasCapacity() {
		oldest := g.delayed[0]
		if overflow := g.readers.findOverflow(oldest.ticket.firstKeyHash); overflow != nil {
			heap.Pop(&g.delayed)
			oldest.joinQueue(overflow)
			continue
		}
		g.removeDelay(oldest)
		g.stats.AdmissionDelay += g.clock.Now() - oldest.since
		oldest.ticket.Admit()
		oldest.start()
	}
}

// chooseQueue returns where ticket waits if it is delayed.
func (g *gate) chooseQueue(ticket *Ticket) *delayQueue {
	return cmp.Or(g.readers.findOverflow(ticket.firstKeyHash), &g.delayed)
}

func (g *gate) removeQueuedReader(keyHash uint64) {
	for _, released := range g.readers.removeReader(keyHash) {
		released.joinQueue(&g.delayed)
	}
	g.startTicks()
}

func (g *gate) removeDelay(removed *delay) {
	heap.Remove(removed.queue, removed.index)
	removed.ticket.delay = nil
	g.stats.DelayedTransactions--
	if len(g.delayed) == 0 {
		g.pacer.endBacklog()
	}
}

func (g *gate) recordCommit(runTime time.Duration) {
	g.runTimeSamples = min(g.runTimeSamples+1, maxRunTimeSamples)
	g.meanRunTime += (runTime - g.meanRunTime) / time.Duration(g.runTimeSamples)
	g.commitsSinceTick++
}

func (g *gate) getRoundTime() time.Duration {
	if g.runTimeSamples == 0 {
		return maxRoundTime
	}
	return min(max(g.meanRunTime, tickInterval), maxRoundTime)
}

// handleWait starts to limit at once, and not at the next tick, because a burst can fill a table in one.
func (g *gate) handleWait() {
	isBurstCongested := len(g.delayed) > 0 && isOnset(float64(g.census.countQueueBlockers()), g.countRunners())
	if isBurstCongested || g.census.isTableFilling() {
		g.startLimiting()
	}
	g.admitDelayed()
	g.startTicks()
}

func (g *gate) startLimiting() {
	if !g.isLimiting() {
		g.limit, g.idleTicks, g.commitsSinceTick = float64(g.census.countLimited()+1), 0, 0
	}
}

func (g *gate) needsTicks() bool {
	return g.isLimiting() || len(g.delayed) > 0 || g.census.countQueueBlockers() > 0
}

func (g *gate) startTicks() {
	if !g.isTicking && g.needsTicks() {
		g.isTicking, g.meanBlockerCount, g.meanRunnerCount = true, 0, g.countRunners()
		g.clock.Schedule(tickInterval, g.runTick)
	}
}

func (g *gate) runTick() {
	g.sampleCensus()
	if isOnset(g.meanBlockerCount, g.meanRunnerCount) {
		g.startLimiting()
	}
	if g.isLimiting() {
		g.adjustLimit(computeCongestion(g.meanBlockerCount, g.meanRunnerCount))
		g.openIfIdle()
	} else if len(g.delayed) > 0 {
		g.adjustSlowStart()
	}
	g.admitDelayed()
	g.isTicking, g.commitsSinceTick = g.needsTicks(), 0
	if g.isTicking {
		g.clock.Schedule(tickInterval, g.runTick)
	}
}

func (g *gate) adjustSlowStart() {
	if g.isRestarting() {
		g.observeBacklog()
	}
	if now := g.clock.Now(); g.pacer.shouldThrottle(now, len(g.delayed)) {
		g.slowStart.lowerLimit(g.census.countLimited(), now)
	} else if now-g.slowStart.lastRaise >= g.getMinStepTime() {
		g.slowStart.raiseLimit(g.census.countLimited(), now, g.getRoundTime())
	}
}

// computeCongestion returns the ratio of queue blockers to runners, relative to its target.
func computeCongestion(blockerCount, runnerCount float64) float64 {
	return blockerCount / (runnerCount + 1) / targetBlockersPerRunner
}

func isOnset(blockerCount, runnerCount float64) bool {
	return blockerCount > onsetBlockers && computeCongestion(blockerCount, runnerCount) > onsetCongestion
}

func (g *gate) countRunners() float64 {
	return float64(g.census.counts[activityRunning]) + blockedHolderWeight*float64(g.census.countBlockedHolders())
}

// sampleCensus updates the means, which cover about two rounds.
func (g *gate) sampleCensus() {
	roundTime := g.getRoundTime()
	if now := g.clock.Now(); now-g.generationStart > roundsPerGeneration*roundTime {
		g.generationStart = now
		g.census.startGeneration()
	}
	const minSampleWeight = 0.1
	weight := max(float64(tickInterval)/float64(2*roundTime), minSampleWeight)
	g.meanBlockerCount += weight * (float64(g.census.countQueueBlockers()) - g.meanBlockerCount)
	g.meanRunnerCount += weight * (g.countRunners() - g.meanRunnerCount)
}

func (g *gate) adjustLimit(congestion float64) {
	rounds := float64(tickInterval) / float64(g.getRoundTime())
	headroom := max(1-congestion, -2)
	if headroom > 0 && g.census.hasManyLockedRows() && g.census.hasManyBlockedHolders() {
		// Behind a stalled holder no queue moves, so there is no queue blocker either. Only commits show that more would help.
		rounds = min(rounds, float64(g.commitsSinceTick)/g.limit)
	}
	if headroom < 0 || len(g.delayed) > 0 {
		g.limit += rounds * (growthPerRound*headroom*g.limit + fairnessGrowthPerRound*math.Sqrt(g.limit))
	}
	g.limit = max(g.limit, 1, minLimitShare*float64(g.census.countLimited()))
}

func (g *gate) openIfIdle() {
	g.idleTicks++
	if len(g.delayed) > 0 {
		g.idleTicks = 0
	} else if g.idleTicks > idleTicksBeforeOpening {
		g.limit = 0
	}
}
