package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/waitstats"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// classNames is a direct-mapped cache, which saves an allocation for each transaction.
type classNames [64]string

func (n *classNames) findName(request *wire.LockRequest) string {
	if len(request.ClassName) == 0 {
		return ""
	}
	name := &n[int(request.Class)%len(n)]
	if *name != string(request.ClassName) {
		*name = string(request.ClassName)
	}
	return *name
}

// findHolderClass returns the class of a holder of the row of wait, other than its own transaction, or else of the next one.
func findHolderClass(wait *lockRequest) string {
	for _, grant := range wait.GetHolders() {
		if grant.Txn != wait.Txn {
			return grant.Txn.State.className
		}
	}
	if head := wait.GetQueueHead(); head != wait {
		return head.Txn.State.className
	}
	return ""
}

// countEndedWait must precede the transition of request.Txn out of phaseWaiting.
func (m *waitManager) countEndedWait(request *lockRequest) {
	state, context := &request.Txn.State, m.env.context
	m.env.waitHistory.AddWait(state.className, state.waiting.holderClass, request.GetKey(),
		context.Now()-state.waiting.startTime, time.Duration(context.GetClusterTime()))
}

// WaitHistory returns the waits that have ended on this loop.
func (s *Set) WaitHistory() *waitstats.History { return &s.waitHistory }
