package e2e

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func (f *fixture) runSteps(t *testing.T, steps ...client.Step) ([]client.Row, error) {
	return f.store.RunSteps(t.Context(), client.TxnOptions{}, steps...)
}

func testStepsNeverOverbook(t *testing.T, f *fixture) {
	const capacity, callerCount = 150, 200
	_, err := f.runSteps(t, client.Add("{1}slots", capacity))
	require.NoError(t, err)
	var bookedCount atomic.Int64
	var callers sync.WaitGroup
	keys, expectedValues := make([]string, callerCount), make([]string, callerCount)
	for index := range keys {
		keys[index], expectedValues[index] = fmt.Sprintf("{%d}booked/%d", index%4, index), missingValue
		callers.Go(func() {
			_, err := f.runSteps(t, client.ExpectAbsent(keys[index]), client.Put(keys[index], []byte("x")), client.Add("{1}slots", -1).WithMinimum(0))
			if failure, isFull := errors.AsType[*client.ConditionError](err); isFull {
				assert.Equal(t, 2, failure.StepIndex)
				assert.Equal(t, "0", string(failure.Row.Value))
			} else if assert.NoError(t, err) {
				expectedValues[index] = "x"
				bookedCount.Add(1)
			}
		})
	}
	callers.Wait()
	require.EqualValues(t, capacity, bookedCount.Load())
	require.Equal(t, append(expectedValues, "0"), f.readValues(t, append(keys, "{1}slots")...))
}

func testStepsReturnTheirOwnReads(t *testing.T, f *fixture) {
	var callers sync.WaitGroup
	for range 500 {
		callers.Go(func() {
			if rows, err := f.runSteps(t, client.Read("counted"), client.Add("counted", 1)); assert.NoError(t, err) && rows[0].Exists {
				number, _ := strconv.Atoi(string(rows[0].Value))
				assert.Equal(t, strconv.Itoa(number+1), string(rows[1].Value))
			}
		})
	}
	callers.Wait()
	require.Equal(t, []string{"500"}, f.readValues(t, "counted"))
}

func testStepsSeeEarlierWrites(t *testing.T, f *fixture) {
	txn := beginWriter(t, f.store, "40", "{1}sum", "{2}deleted", "{3}buffered")
	rows, err := txn.CommitSteps(t.Context(), []client.Step{
		client.Expect("{2}deleted", []byte("40")), client.Delete("{2}deleted"), client.ExpectAbsent("{2}deleted"),
		client.Put("{4}large", make([]byte, client.MaxValueBytes)), client.Add("{1}sum", 1), client.Add("{1}sum", 1).WithMaximum(42), client.Read("{1}sum"),
		client.ExpectExists("{3}buffered"),
	})
	require.NoError(t, err)
	sum := client.Row{Value: []byte("42"), Exists: true}
	require.Equal(t, []client.Row{{Exists: true}, {}, {}, {Exists: true}, {Value: []byte("41"), Exists: true}, sum, sum, {Exists: true}}, rows)
	require.ErrorIs(t, txn.Commit(t.Context()), client.ErrTxnDone)

	for expected, step := range map[string]client.Step{
		`CONDITION_FAILED: steps[1]: key "{1}sum" has value "42", expected "7"`: client.Expect("{1}sum", []byte("7")),
		"does not exist":                       client.Expect("{2}deleted", nil),
		`"{2}deleted" does not exist`:          client.ExpectExists("{2}deleted"),
		"exists":                               client.ExpectAbsent("{1}sum"),
		"would be 43, above the maximum of 42": client.Add("{1}sum", 1).WithMaximum(42),
		"overflows int64":                      client.Add("{1}sum", 1<<63-1),
		"not a decimal int64":                  client.Add("{4}large", 1),
		"INVALID_ARGUMENT: steps[1]: kind 0":   {Key: "{1}sum"},
		"only an ADD or INCREMENT step":        client.Read("{1}sum").WithMinimum(0),
	} {
		_, err := f.runSteps(t, client.Delete("{3}buffered"), step)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, []string{"42", missingValue, "40"}, f.readValues(t, "{1}sum", "{2}deleted", "{3}buffered"))
}

// Each call has prepared its first row when it waits.
func testWaitingStepsEndLikeAnyWait(t *testing.T, f *fixture) {
	holder := beginWriter(t, f.store, "holder", "{2}awaited")
	commitSteps := func(ctx context.Context, options ...client.LockOption) error {
		_, err := f.store.Begin(client.TxnOptions{}).CommitSteps(ctx, []client.Step{client.Add("{1}prepared", 1), client.Put("{2}awaited", nil)}, options...)
		return err
	}
	require.ErrorIs(t, commitSteps(t.Context(), client.WithNoWait()), client.ErrLockNotAvailable)
	require.ErrorIs(t, commitSteps(t.Context(), client.WithLockTimeout(20*time.Millisecond)), client.ErrLockTimeout)

	ctx, cancel := context.WithCancel(t.Context())
	waitForCanceled := startCall(t, func() error { return commitSteps(ctx) })
	f.waitForWaiters(t, 1)
	cancel()
	require.ErrorIs(t, waitForCanceled(), context.Canceled)

	waitForVictim := startCall(t, func() error { return commitSteps(t.Context()) })
	f.waitForWaiters(t, 1)
	row, err := holder.GetForUpdate(t.Context(), "{1}prepared")
	require.NoError(t, err)
	require.False(t, row.Exists)
	require.ErrorIs(t, waitForVictim(), client.ErrDeadlock)
}

func testRepeatedStepsAddOnce(t *testing.T, f *fixture) {
	session := f.openSession(t)
	require.NoError(t, session.Send(&pb.SessionRequest{}))
	response, err := session.Recv()
	require.NoError(t, err)
	reserved := response.Placement.ReservedIds
	sendAdd := func(sequence uint64) pb.Outcome {
		require.NoError(t, session.Send(&pb.SessionRequest{Calls: []*pb.Call{{
			Handle: 1, Begin: true, Operation: pb.Operation_OPERATION_COMMIT_STEPS, TxnSequence: sequence,
			Steps: []*pb.Step{{Kind: pb.StepKind_STEP_KIND_ADD, Key: []byte("once"), Delta: 1}},
		}}}))
		return receiveReplies(t, session, 1)[0].Outcome
	}
	require.Equal(t, pb.Outcome_OUTCOME_COMMITTED, sendAdd(reserved.FirstSequence))
	require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, sendAdd(reserved.FirstSequence))
	require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, sendAdd(reserved.FirstSequence+uint64(reserved.Count)))
	for offset, isCommitted := range []bool{true, false} {
		assertLookup(t, f.store, fmt.Sprintf("%08x%016x", reserved.Coordinator, reserved.FirstSequence+uint64(offset)), "once", isCommitted)
	}
	require.Equal(t, pb.Outcome_OUTCOME_LOCK_LOST, sendAdd(reserved.FirstSequence+1), "a call arrived after its lookup")
	require.Equal(t, []string{"1"}, f.readValues(t, "once"))
}

func TestLostReplyOfStepsIsLookedUp(t *testing.T) {
	f := startFaultFixture(t)
	for _, isRequestLost := range []bool{false, true} {
		proxy, key := startProxy(t, f.getAddress(1)), fmt.Sprint(keysByNode[0], isRequestLost)
		store := f.connectTo(t, proxy.address)
		proxy.dropsResponses.Store(true)
		proxy.dropsRequests.Store(isRequestLost)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err := store.RunSteps(ctx, client.TxnOptions{}, client.Add(keysByNode[1], 1), client.Add(key, 1))
		cancel()
		var unknown *client.UnknownOutcomeError
		require.ErrorAs(t, err, &unknown)
		assertLookup(t, f.store, unknown.TxnID, unknown.FirstWriteKey, !isRequestLost)
	}
	require.Equal(t, []string{"1"}, f.readValues(t, keysByNode[1]))
}
