package sim

import (
	"cmp"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// checkLockOrder requires that the transaction of a Wait record holds only what a sequential call would.
// After a fault or a resume, an earlier leader or owner may have left a tried lock.
func (o *lockOracle) checkLockOrder(record *eventlog.Record) {
	if o.plan.mode != ModeHealthy && o.plan.mode != ModePlanned || o.plan.workload.multiKeyPercent+o.plan.workload.pipelinePercent == 0 {
		return
	}
	attempts := o.openAttempts.listAttempts()
	index := slices.IndexFunc(attempts, func(a *attempt) bool { return a.Txn == record.Txn })
	if index < 0 || attempts[index].resume.GetGeneration() > 0 || !attempts[index].isBusy {
		return
	}
	allowedModes := attempts[index].listLocksBefore(record.Key, record.Mode)
	for _, table := range o.tables {
		for _, grant := range table.grants[record.Txn] {
			if allowed := allowedModes[grant.lock.key]; allowed != grant.mode && allowed != model.Exclusive && !model.IsPrefixLockKey(grant.lock.key) {
				o.reportViolation(verify.P9, "%s waits for key %q while it holds the later key %q (%s)", record.Txn, record.Key, grant.lock.key, grant.mode)
			}
		}
	}
}

// listLocksBefore returns the mode of each key that precedes the request of the pending call for key in mode.
func (a *attempt) listLocksBefore(key string, mode model.Mode) map[string]model.Mode {
	current, locks := &a.steps[0], slices.Clone(a.Locks)
	callLocks := locks[len(locks)-len(current.keys):]
	if current.operation == pb.Operation_OPERATION_LOCK_SHARED || current.operation == pb.Operation_OPERATION_LOCK_EXCLUSIVE {
		slices.SortFunc(callLocks, func(left, right history.LockCall) int {
			return cmp.Or(cmp.Compare(model.FindShard(left.Key, a.plan.shardCount), model.FindShard(right.Key, a.plan.shardCount)), cmp.Compare(left.Key, right.Key))
		})
	}
	modes := map[string]model.Mode{}
	for _, lock := range locks {
		if lock.Mode == model.Increment { // It may need the exclusive mode.
			lock.Mode = model.Exclusive
		}
		if lock.Key == key && (lock.Mode == mode || lock.Mode == model.Exclusive) {
			break
		}
		modes[lock.Key] = max(modes[lock.Key], lock.Mode)
	}
	return modes
}
