package deadlock

import (
	"slices"
	"time"
)

// maxImmediateUpgraders is how many upgraders of one lock are paired on arrival. Further
// ones wait for the periodic check, since each call of resolveUpgraders visits all of them.
const maxImmediateUpgraders = 16

func (d *Detector) addUpgrader(lock *vertex, wait *waitState) {
	lock.upgraders = append(lock.upgraders, wait)
	if len(lock.upgraders) <= maxImmediateUpgraders {
		d.resolveUpgraders(lock)
	}
}

// resolveUpgraders handles the cycles that need no probe: any two upgraders of one lock.
// The best upgrader is paired with each of the others, and all pairs are resolved together.
func (d *Detector) resolveUpgraders(lock *vertex) {
	if len(lock.upgraders) < 2 {
		return
	}
	best := slices.MaxFunc(lock.upgraders, func(left, right *waitState) int {
		return compareMembers(d.describeMember(left), d.describeMember(right))
	})
	for _, upgrader := range lock.upgraders {
		if upgrader != best && len(upgrader.resolutions) == 0 {
			d.submitCandidate([]member{d.describeMember(upgrader), d.describeMember(best)}, 0)
		}
	}
	if !lock.isUpgradeCheckScheduled {
		const upgradeCheckInterval = 5 * time.Millisecond
		lock.isUpgradeCheckScheduled = true
		d.schedule(upgradeCheckInterval, func() {
			lock.isUpgradeCheckScheduled = false
			d.resolveUpgraders(lock)
		})
	}
}
