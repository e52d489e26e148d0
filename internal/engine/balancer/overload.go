package balancer

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// An overloaded loop cannot wait for the moving averages, which take seconds: all its arrivals of that time would be late.
const (
	// A loop is late if its work has waited overloadDelay in overloadCheckCount consecutive checks.
	overloadCheckInterval, overloadCheckCount = roundInterval / 2, 2
	overloadDelay                             = 20 * time.Millisecond
	// A pause, as for a garbage collection, makes it late too, but that backlog drains by itself. So a late loop is overloaded only if
	// it falls further behind than maxPauseBacklog, if it stays late for lastingCheckCount checks, or if a host takes starvedShare of its time.
	maxPauseBacklog, lastingCheckCount, starvedShare = 100 * time.Millisecond, 5, 0.2
	// reliefDuration is how long the moves for an overload take to have an effect.
	reliefDuration = 500 * time.Millisecond
	// overloadRoundCount is the duration of NodeLoad.wasOverloaded, which a lasting overload renews in time.
	overloadRoundCount = 4
	// The loads of equal nodes in an even overload differ by less than minOverloadExcess.
	minOverloadExcess = 0.2
	// usualWeight averages over about 2 s, so that a rate still shows the demand when admission has lowered it.
	usualWeight, recentRateWeight = 0.05, 0.5
	maxRateRatio, maxDemand       = 1.5, 3
	// In an even overload, a loop's usual load is over saturatedLoad, and its demand stays under minSaturatedDemand.
	saturatedLoad, minSaturatedDemand = 0.95, 1.35
)

// overloadDetector follows the delay and the message rate of one event loop.
type overloadDetector struct {
	// delaySum and messageCount cover the time since checkTime.
	delaySum, checkTime              time.Duration
	messageCount                     int
	usualRate, recentRate, usualLoad float64
	lateCheckCount                   int
	// backlog is the time of usualRate that the late checks have missed.
	backlog, reliefEndTime time.Duration
}

// addMessage counts only the delay since the last check, so that one pause cannot make two checks late.
func (d *overloadDetector) addMessage(delay, now time.Duration) {
	d.delaySum, d.messageCount = d.delaySum+min(delay, now-d.checkTime), d.messageCount+1
}

// removeShard follows the handover of a shard that had workShare of the loop's work.
func (d *overloadDetector) removeShard(workShare float64, now time.Duration) {
	d.reliefEndTime = now + reliefDuration
	d.usualRate, d.recentRate = d.usualRate*(1-workShare), d.recentRate*(1-workShare)
}

// runCheck returns the demand on an overloaded loop, in multiples of what it serves, at most once in each reliefDuration.
func (d *overloadDetector) runCheck(now, admissionDelay time.Duration, load float64, isUrgent bool) (demand float64, isOverloaded bool) {
	elapsed := max(now-d.checkTime, overloadCheckInterval/2)
	rate := float64(d.messageCount) / elapsed.Seconds()
	missedTime := time.Duration(float64(elapsed) * (d.usualRate - rate) / max(d.usualRate, 1))
	d.backlog = max(d.backlog+missedTime, 0)
	d.usualRate += usualWeight * (rate - d.usualRate)
	d.recentRate += recentRateWeight * (rate - d.recentRate)
	d.usualLoad += usualWeight * (load - d.usualLoad)
	if d.lateCheckCount++; d.delaySum/time.Duration(max(d.messageCount, 1))+admissionDelay < overloadDelay {
		d.lateCheckCount, d.backlog = 0, 0
	}
	d.delaySum, d.messageCount, d.checkTime = 0, 0, now
	demand = min(max(d.usualRate/max(d.recentRate, 1), 1), maxDemand)
	switch {
	case d.recentRate > maxRateRatio*d.usualRate: // It has probably risen on all nodes, whose reports do not show that yet.
		d.usualLoad = load
	case d.lateCheckCount < overloadCheckCount, now < d.reliefEndTime:
	case load <= lightLoad: // It is only recovering from pauses.
	case !isUrgent && d.lateCheckCount < lastingCheckCount && (missedTime <= 0 || d.backlog < maxPauseBacklog):
	case !isUrgent && d.usualLoad >= saturatedLoad && demand < minSaturatedDemand: // Saturated loops are late in turns.
	default:
		d.reliefEndTime = now + reliefDuration
		return demand, true
	}
	return 0, false
}

func (a *Agent) checkOverload() {
	context, admissionDelay := a.options.Context, time.Duration(0)
	if context.GetAdmissionDelay != nil {
		admissionDelay = context.GetAdmissionDelay()
	}
	// On a small machine beside spare nodes, the backlog of a heal delays cycles at once.
	isUrgent := context.CPUUsage.StolenShare >= starvedShare || len(a.options.Cluster.Nodes) > a.options.Cluster.ShardCount
	if demand, isOverloaded := a.overload.runCheck(context.Now(), admissionDelay, a.load, isUrgent); isOverloaded {
		a.sendSample(loopSample{Load: demand, IsOverloaded: true})
	}
}

// relieveOverload offers a loop's shards until its demand has fallen to the loads of the targets.
// It does nothing if most peers are overloaded too or nearly as busy, because their loads then differ mostly by chance.
func (p *planner) relieveOverload(loopIndex int, demand float64) {
	p.overloadExpiryRound = p.round + overloadRoundCount
	measuredLoad, busyCount := p.own.Loops[loopIndex], 0
	demand = max(measuredLoad, demand)
	for _, known := range p.peers {
		if known.load.wasOverloaded || known.load.Loops[loopIndex%len(known.load.Loops)] > demand-minOverloadExcess {
			busyCount++
		}
	}
	if 2*busyCount >= len(p.peers) {
		return
	}
	p.own.Loops[loopIndex] = demand
	for range maxRoundOfferCount {
		moves, bestGains := p.findBestMoves(func(shard model.ShardID, target *peer) bool {
			return p.own.findLoop(shard) == loopIndex && !target.load.wasOverloaded && !target.intake.isFull(reasonRelief)
		})
		if bestGains[reasonRelief] == 0 {
			break
		}
		p.sendOffer(moves[reasonRelief], reasonRelief)
	}
	p.own.Loops[loopIndex] = min(p.own.Loops[loopIndex], measuredLoad)
}
