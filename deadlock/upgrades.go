package deadlock

import (
	"slices"
	"time"
)

// Upgraders that arrive within pairingInterval of a pairing share the next one. Otherwise
// each of a series of ever better upgraders would be aborted only after the one before it.
const pairingInterval = time.Millisecond

// upgraders suspects the cycles within one vertex, which ranks cannot show: any two upgraders of one lock. Each is
// the best one, or is in losers, or is the victim of a resolution that adds it again if it fails.
// Both fields may name waits that have ended.
type upgraders struct {
	best               *waitState
	losers             []*waitState
	isPairingScheduled bool
}

// upgradePairer suspects a cycle of each upgrader with the best upgrader of its lock.
type upgradePairer struct {
	env      *environment
	graph    *lockGraph
	declarer *declarer
	resolver *resolver
}

func (p *upgradePairer) addUpgrader(wait *waitState) {
	u := &wait.vertex.upgraders
	p.rankUpgrader(u, wait)
	if !u.isPairingScheduled {
		p.pairUpgraders(u)
	}
}

// retryUpgrader runs when a resolution with the victim wait has failed.
func (p *upgradePairer) retryUpgrader(wait *waitState) {
	if u := &wait.vertex.upgraders; u.best != wait {
		p.rankUpgrader(u, wait)
		p.schedulePairing(u)
	}
}

func (p *upgradePairer) rankUpgrader(u *upgraders, wait *waitState) {
	if u.best == nil || compareMembers(p.graph.describeMember(wait), p.graph.describeMember(u.best)) > 0 {
		u.best, wait = wait, u.best
	}
	if wait != nil && wait != u.best {
		u.losers = append(u.losers, wait)
	}
}

// pairUpgraders sends a probe round the cycle of each loser with the best upgrader.
func (p *upgradePairer) pairUpgraders(u *upgraders) {
	if u.best != nil && !u.best.isPending() {
		remaining := slices.DeleteFunc(u.losers, func(wait *waitState) bool { return !wait.isPending() })
		u.best, u.losers = nil, nil
		for _, wait := range remaining {
			p.rankUpgrader(u, wait)
		}
	}
	if len(u.losers) == 0 {
		return
	}
	losers := takeBatch(&u.losers, maxMessagesPerBatch)
	// The backlog of a crowded lock must not delay the upgraders of another (P3).
	otherCount := p.resolver.urgentUpgraderCount
	if len(u.best.vertex.waits) > maxUrgentVictims {
		otherCount = len(p.resolver.attempts) + len(p.resolver.backlog.waiting)
	}
	flag := bulkFlag{isBulk: len(losers)+otherCount > maxUrgentVictims}
	for _, loser := range losers {
		if loser.isPending() && loser != u.best {
			p.declarer.handleSuspectedCycle(&suspectedCycle{bulkFlag: flag, members: []member{p.graph.describeMember(loser), p.graph.describeMember(u.best)}, isFencedEarly: true})
		}
	}
	clear(losers)
	p.schedulePairing(u)
}

func (p *upgradePairer) schedulePairing(u *upgraders) {
	if !u.isPairingScheduled {
		u.isPairingScheduled = true
		p.env.schedule(pairingInterval, func() {
			u.isPairingScheduled = false
			p.pairUpgraders(u)
		})
	}
}
