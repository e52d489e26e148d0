package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// offerWaiters begins one transaction per 10 ms, and returns how many of 300 remain delayed. They take their
// keys from keyPrefixes in turn, and each waits for its last key.
func offerWaiters(c *Coordinator, keyPrefixes ...[]string) (delayedCount uint64) {
	for index := range 300 {
		prefixes := keyPrefixes[index%len(keyPrefixes)]
		start := c.Context.Now()
		advanceUntil(c, func() bool { return c.Context.Now() > start })
		c.Router.MarkAlive(0)
		c.Router.MarkAlive(1)
		session := c.OpenSession(func(*pb.Reply) {})
		session.HandleCall(makeBeginCall(fmt.Sprint(prefixes[0], index)))
		txn := session.txns.Get(1)
		if txn.isDelayed() {
			continue
		}
		for _, prefix := range prefixes[1:] {
			grantRequest(c, txn)
			call := makeBeginCall(fmt.Sprint(prefix, index))
			call.Begin = false
			session.HandleCall(call)
		}
		c.locks.handleWaitNotice(&wire.WaitNotice{Wait: model.WaitID{Txn: txn.id, Request: txn.nextRequest}})
	}
	return c.locks.gates.GetStats().DelayedTransactions
}

func TestPrivateFirstRowDoesNotHideAFillingTable(t *testing.T) {
	for _, namespace := range []string{"", "shop:"} {
		prefixes := []string{namespace + "order/", namespace + "stock/1/", namespace + "stock/2/"}
		require.Greater(t, offerWaiters(newTestCoordinator(), prefixes[:2], prefixes), uint64(200), "namespace %q", namespace)
	}
}

func TestQueuesAndChainsAcrossTablesAreNotDelayed(t *testing.T) {
	require.Zero(t, offerWaiters(newTestCoordinator(), []string{"order/", "stock/"}, []string{"order/1/", "order/2/"}))
	require.Zero(t, offerWaiters(newTestCoordinator(), []string{"order/", "stock/1/", "stock/2/"}))
}

func TestRefusedFirstCallIsAnswered(t *testing.T) {
	c := newTestCoordinator()
	c.locks.gates = admission.NewController(c.Context, func() loop.Load { return loop.LoadSaturated })
	var outcomes []pb.Outcome
	session := c.OpenSession(func(reply *pb.Reply) { outcomes = append(outcomes, reply.GetOutcome()) })
	session.HandleCall(makeBeginCall("row"))
	session.HandleCall(&pb.Call{
		Handle: 1, Begin: true, Operation: pb.Operation_OPERATION_COMMIT_STEPS,
		Steps: []*pb.Step{{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("row")}},
	})
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_OVERLOADED, pb.Outcome_OUTCOME_OVERLOADED}, outcomes)
	require.Zero(t, c.GetOpenCount())
}

func TestLockTimeoutDoesNotPassTheGateOfACongestedTable(t *testing.T) {
	c := newTestCoordinator()
	offerWaiters(c, []string{"order/", "stock/1/"}, []string{"order/", "stock/1/", "stock/2/"})
	var last *pb.Reply
	session := c.OpenSession(func(reply *pb.Reply) { last = reply.CloneVT() })
	call := makeBeginCall("order/limited")
	call.TimeoutUs = 50_000
	session.HandleCall(call)
	txn := session.txns.Get(1)
	require.True(t, txn.isDelayed())
	advanceUntil(c, func() bool { return !txn.isDelayed() })
	require.Equal(t, pb.Outcome_OUTCOME_LOCK_TIMEOUT, last.GetOutcome())
	require.Equal(t, "order/limited", string(last.GetConflict().GetKey()))
}
