package sim

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

// checkLockPoints requires that the lock points of conflicting commits increase. o.ended must be in serial order.
func (o *rowOracle) checkLockPoints() {
	lastPoints, lastExclusivePoints := map[string]int64{}, map[string]int64{}
	for _, a := range o.ended {
		if a.Outcome != model.OutcomeCommitted || a.LockPoint == 0 {
			continue
		}
		for _, lock := range a.Locks {
			previous := lastExclusivePoints[lock.Key]
			if lock.Mode == model.Exclusive {
				previous = lastPoints[lock.Key]
			}
			if a.LockPoint <= previous {
				o.reportViolation(verify.P5, "%s has lock point %d, but an earlier holder of key %q has %d", a.Txn, a.LockPoint, lock.Key, previous)
			}
		}
		for _, lock := range a.Locks {
			lastPoints[lock.Key] = max(lastPoints[lock.Key], a.LockPoint)
			if lock.Mode == model.Exclusive {
				lastExclusivePoints[lock.Key] = a.LockPoint
			}
		}
	}
}
