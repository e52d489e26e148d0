package sim

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

// checkLockPoints requires that the lock points of conflicting commits increase. o.ended must be in serial order.
func (o *rowOracle) checkLockPoints() {
	type modeKey struct {
		key  string
		mode model.Mode
	}
	lastPoints := map[modeKey]int64{}
	for _, a := range o.ended {
		if a.Outcome != model.OutcomeCommitted || a.LockPoint == 0 {
			continue
		}
		for _, lock := range a.Locks {
			for _, mode := range []model.Mode{model.Shared, model.Exclusive, model.Increment} {
				if previous := lastPoints[modeKey{lock.Key, mode}]; (mode == model.Exclusive || mode != lock.Mode) && a.LockPoint <= previous {
					o.reportViolation(verify.P5, "%s has lock point %d, but an earlier holder of key %q has %d", a.Txn, a.LockPoint, lock.Key, previous)
				}
			}
		}
		for _, lock := range a.Locks {
			lastPoints[modeKey{lock.Key, lock.Mode}] = max(lastPoints[modeKey{lock.Key, lock.Mode}], a.LockPoint)
		}
	}
}
