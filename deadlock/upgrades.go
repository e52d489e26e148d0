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

func (d *Detector) addUpgrader(wait *waitState) {
	u := &wait.vertex.upgraders
	d.rankUpgrader(u, wait)
	if !u.isPairingScheduled {
		d.pairUpgraders(u)
	}
}

// retryUpgrader runs when a resolution with the victim wait has failed.
func (d *Detector) retryUpgrader(wait *waitState) {
	if u := &wait.vertex.upgraders; u.best != wait {
		d.rankUpgrader(u, wait)
		d.schedulePairing(u)
	}
}

func (d *Detector) rankUpgrader(u *upgraders, wait *waitState) {
	if u.best == nil || compareMembers(d.describeMember(wait), d.describeMember(u.best)) > 0 {
		u.best, wait = wait, u.best
	}
	if wait != nil && wait != u.best {
		u.losers = append(u.losers, wait)
	}
}

// pairUpgraders sends a probe round the cycle of each loser with the best upgrader.
func (d *Detector) pairUpgraders(u *upgraders) {
	if u.best != nil && !u.best.isPending() {
		remaining := slices.DeleteFunc(u.losers, func(wait *waitState) bool { return !wait.isPending() })
		u.best, u.losers = nil, nil
		for _, wait := range remaining {
			d.rankUpgrader(u, wait)
		}
	}
	if len(u.losers) == 0 {
		return
	}
	losers := takeBatch(&u.losers, maxMessagesPerBatch)
	flag := bulkFlag{isBulk: len(losers)+len(d.attempts)+len(d.backlog.waiting) > maxUrgentVictims}
	for _, loser := range losers {
		if loser.isPending() && loser != u.best {
			(&suspectedCycle{bulkFlag: flag, members: []member{d.describeMember(loser), d.describeMember(u.best)}, isFencedEarly: true}).deliver(d)
		}
	}
	clear(losers)
	d.schedulePairing(u)
}

func (d *Detector) schedulePairing(u *upgraders) {
	if !u.isPairingScheduled {
		u.isPairingScheduled = true
		d.schedule(pairingInterval, func() {
			u.isPairingScheduled = false
			d.pairUpgraders(u)
		})
	}
}
