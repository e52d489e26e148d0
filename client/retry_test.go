package client_test

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestLockLimitsAreRetriedOnlyOnRequest(t *testing.T) {
	for outcome, option := range map[pb.Outcome]client.LockOption{
		pb.Outcome_OUTCOME_LOCK_TIMEOUT:       client.WithLockTimeout(time.Hour),
		pb.Outcome_OUTCOME_LOCK_NOT_AVAILABLE: client.WithNoWait(),
	} {
		for isRequested, expectedAttempts := range map[bool]uint64{false: 1, true: 3} {
			node := newNodeWithOutcome(pb.Operation_OPERATION_LOCK_EXCLUSIVE, outcome)
			options := client.TxnOptions{MaxAttempts: 3, RetryLockLimits: isRequested}
			err := connectToFakes(t, client.Options{}, node).RunTransaction(t.Context(), options, func(txn *client.Txn) error {
				return txn.Delete(t.Context(), "key", option)
			})
			require.EqualValues(t, outcome, client.GetOutcome(err))
			require.Equal(t, expectedAttempts, node.beginCount.Load())
		}
	}
}

func TestRetryBudgetLimitsAttemptsThatAreNotExempt(t *testing.T) {
	const callCount, maxAttempts, burst, retriesPerSecond = 1000, 4, 100, 10
	for outcome, exemptAttempts := range map[pb.Outcome]int{
		pb.Outcome_OUTCOME_OVERLOADED: 1, pb.Outcome_OUTCOME_LOCK_LOST: 2, pb.Outcome_OUTCOME_DEADLOCK: maxAttempts,
	} {
		node := newNodeWithOutcome(pb.Operation_OPERATION_LOCK_EXCLUSIVE, outcome)
		store, start := connectToFakes(t, client.Options{}, node), time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				attemptCount := 0
				err := store.RunTransaction(ctx, client.TxnOptions{MaxAttempts: maxAttempts}, func(txn *client.Txn) error {
					attemptCount++
					return txn.Delete(ctx, "key")
				})
				if ctx.Err() == nil {
					assert.EqualValues(t, outcome, client.GetOutcome(err))
					assert.Equal(t, maxAttempts, attemptCount, "the budget ended a call without a deadline")
				}
			})
		}
		minBeginCount := min(callCount*exemptAttempts+burst, callCount*maxAttempts)
		require.Eventually(t, func() bool { return int(node.beginCount.Load()) >= minBeginCount }, time.Minute, time.Millisecond)
		time.Sleep(300 * time.Millisecond) // This exceeds the backoffs of maxAttempts attempts.
		cancel()
		calls.Wait()
		chargedCount := int(node.beginCount.Load()) - callCount*exemptAttempts
		require.LessOrEqual(t, chargedCount, burst+int(time.Since(start).Seconds()*retriesPerSecond)+1, outcome)
	}
}

func TestRetryReadsUpgradedKeysInExclusiveMode(t *testing.T) {
	calls := make(chan string, 100)
	node := new(fakeNode)
	node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		description := fmt.Sprintf("%s %s", call.Operation, call.Keys)
		if node.beginCount.Load() > 1 {
			calls <- description
		} else if description == "OPERATION_LOCK_EXCLUSIVE [c]" {
			reply.Outcome = pb.Outcome_OUTCOME_DEADLOCK
		}
		return reply
	}
	ctx := t.Context()
	require.NoError(t, connectToFakes(t, client.Options{}, node).RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		_, err := txn.Get(ctx, "a")
		require.NoError(t, err)
		_, err = txn.GetMany(ctx, []string{"b", "c"})
		require.NoError(t, err)
		require.NoError(t, txn.Delete(ctx, "a"))
		return txn.Delete(ctx, "c")
	}))
	for _, expected := range []string{"LOCK_EXCLUSIVE [a]", "LOCK_EXCLUSIVE [c]", "LOCK_SHARED [b]", "COMMIT []"} {
		require.Equal(t, "OPERATION_"+expected, <-calls)
	}
}

func TestContextErrorOfTheBodyDoesNotHideAnUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Begin {
			return reply
		}
		cancel()
		return nil
	}}
	err := connectToFakes(t, client.Options{}, node).RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		require.NoError(t, txn.Delete(ctx, "a"))
		_, err := txn.CommitSteps(ctx, []client.Step{client.Add("b", 1)})
		return cmp.Or(ctx.Err(), err)
	})
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

// The retry budget alone would end 10 of those calls a second.
func TestCloseEndsTheCallsThatWaitForARetry(t *testing.T) {
	const callCount = 1000
	node := newNodeWithOutcome(pb.Operation_OPERATION_LOCK_EXCLUSIVE, pb.Outcome_OUTCOME_OVERLOADED)
	store, results := connectToFakes(t, client.Options{}, node), make(chan error, callCount)
	for range callCount {
		go func() { results <- putRow(t.Context(), store, client.TxnOptions{MaxAttempts: 1000}) }()
	}
	require.Eventually(t, func() bool { return node.beginCount.Load() >= callCount }, time.Minute, time.Millisecond)
	store.Close()
	require.Eventually(t, func() bool { return len(results) == callCount }, 20*time.Second, time.Millisecond)
	for range callCount {
		require.ErrorIs(t, <-results, client.ErrClosed)
	}
}
