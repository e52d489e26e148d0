package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// outcomeLookup is a pending query to a transaction's primary.
type outcomeLookup struct {
	callbacks []func(model.Outcome)
}

// LookUpOutcome passes done the outcome of a commit by any coordinator: OutcomeCommitted,
// OutcomeLockLost if it has not committed and never will, or OutcomeUnknown.
func (c *Coordinator) LookUpOutcome(txn model.TxnID, firstWriteKey string, done func(model.Outcome)) {
	if lookup := c.lookups[txn]; lookup != nil {
		lookup.callbacks = append(lookup.callbacks, done)
		return
	}
	lookup := &outcomeLookup{callbacks: []func(model.Outcome){done}}
	c.lookups[txn] = lookup
	c.queryOutcome(txn, model.FindShard(firstWriteKey, c.Cluster.ShardCount), lookup, 0)
}

func (c *Coordinator) queryOutcome(txn model.TxnID, primary model.ShardID, lookup *outcomeLookup, elapsed time.Duration) {
	const queryInterval = 100 * time.Millisecond
	switch {
	case c.lookups[txn] != lookup:
	case elapsed > c.Cluster.Timers.Unavailable:
		c.handleOutcomeReply(&wire.OutcomeReply{Txn: txn, Outcome: model.OutcomeUnknown})
	default:
		if c.routes.confirmRoute(primary) {
			c.Router.Send(primary, &wire.OutcomeQuery{Txn: txn})
		}
		c.Context.Schedule(queryInterval, func() { c.queryOutcome(txn, primary, lookup, elapsed+queryInterval) })
	}
}

func (c *Coordinator) handleOutcomeReply(reply *wire.OutcomeReply) {
	if lookup := c.lookups[reply.Txn]; lookup != nil {
		delete(c.lookups, reply.Txn)
		for _, callback := range lookup.callbacks {
			callback(reply.Outcome)
		}
	}
}
