package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

var triedKeys = []string{"{0}a", "{1}b", "{2}c", "{3}d"}

func (s *script) beginTrying() *attempt {
	a := s.beginAttempt(s.getNode(coordinatorNode), 0)
	a.addSteps(step{operation: exclusive, keys: triedKeys})
	a.commitAfter(0)
	return a
}

func TestMultiKeyCallAsksAllShardsBeforeAnyReply(t *testing.T) {
	runScript(t, func(s *script) {
		grants := s.withholdMessages(anyNode, coordinatorNode, "LockReply")
		caller := s.beginTrying()
		grants.waitForMessages(len(triedKeys))
		grants.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, caller)
	})
}

func TestMultiKeyCallWaitsOnlyAfterReturningItsLaterLocks(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{1}b")
		tries, returns := s.observeMessages(coordinatorNode, anyNode, "Action:1"), s.withholdMessages(coordinatorNode, anyNode, "Action:2")
		caller := s.beginTrying()
		returns.waitForMessages(2)
		holder.addSteps(step{operation: exclusive, keys: []string{"{2}c"}})
		s.runFor(settleTime)
		require.Empty(t, s.locks.tables[1].waits)

		returns.deliverMessages()
		s.runFor(settleTime)
		tries.deliverMessages()
		s.runFor(settleTime)
		require.Len(t, s.locks.tables[1].waits, 1)
		require.Empty(t, s.locks.tables[3].grants, "a late copy of a try took its row again")
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder, caller)
		s.requireVictimCount(0)
	})
}

// moveFirstShard drains the leader of shard 0 until another node has its lock table.
func (s *script) moveFirstShard() {
	table := s.locks.tables[0]
	leader := table.leader
	heal := s.startFault((*faultInjector).drainNode, leader.id)
	s.waitUntil("a move", func() bool { return table.leader != nil && table.leader != leader })
	heal()
}

func (s *script) listHeldKeys(a *attempt) (keys []string) {
	for _, table := range s.locks.tables {
		for _, grant := range table.grants[a.Txn] {
			keys = append(keys, grant.lock.key)
		}
	}
	return keys
}

func TestOrderedCallAsksEachShardOnce(t *testing.T) {
	runScript(t, func(s *script) {
		caller, call := s.beginHolding(0, exclusive, triedKeys...), step{operation: pb.Operation_OPERATION_LOCK_IN_ORDER}
		for index := range 100 {
			if call.keys = append(call.keys, fmt.Sprintf("{%d}row%d", index%len(triedKeys), index)); index%3 == 0 {
				call.sharedKeys = append(call.sharedKeys, call.keys[index])
			}
		}
		requests := s.observeMessages(coordinatorNode, anyNode, "LockRequest")
		caller.addSteps(call)
		caller.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, caller)
		require.Len(t, requests.messages, len(triedKeys))
	})
}

func TestOrderedCallReturnsItsLaterLocksOnHeldShards(t *testing.T) {
	for name, disturb := range map[string]func(*script){
		"healthy": func(*script) {}, "move": func(s *script) { s.moveFirstShard() }, "failover": func(s *script) { s.failOver(0)() },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				holder, caller := s.beginHolding(0, exclusive, "{2}blocked"), s.beginHolding(0, shared, "{0}held", "{3}upgraded")
				returns := s.withholdMessages(coordinatorNode, anyNode, "Action:2")
				caller.addSteps(step{operation: pb.Operation_OPERATION_LOCK_IN_ORDER, sharedKeys: []string{"{0}held"}, keys: []string{
					"{0}kept", "{1}kept", "{2}blocked", "{0}returned", "{0}kept", "{0}held", "{1}returned", "{3}returned", "{3}upgraded",
				}})
				caller.commitAfter(0)
				returns.waitForMessages(3)
				disturb(s)
				returns.deliverMessages()
				s.waitUntil("the caller's wait", func() bool { return len(s.locks.tables[2].waits) == 1 })
				require.Equal(t, []string{"{0}held", "{0}kept", "{1}kept", "{3}upgraded"}, s.listHeldKeys(caller))
				s.acquireLocks(holder, shared, "{0}returned", "{1}returned", "{3}returned", "{3}upgraded")
				holder.commitAfter(0)
				s.requireOutcome(model.OutcomeCommitted, holder, caller)
				s.requireVictimCount(0)
			})
		})
	}
}
