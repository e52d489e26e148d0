package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

const checkKey = "{0}edgechase-cancel-check"

// cancelCheckFixture has a node with two shards. The commit of "{0}lost" has no reported outcome, and its lookup finds it uncommitted.
type cancelCheckFixture struct {
	node *movableNode
	// checkOutcome answers the calls for checkKey. With OUTCOME_UNKNOWN, they get no reply.
	checkOutcome atomic.Int32
	// beforeCheckReply, unless it is nil, runs before the node edits that reply. The node is silent meanwhile.
	beforeCheckReply atomic.Pointer[func()]
	// runAttempt deletes key and commits, with the age of the previous attempt.
	runAttempt func(key string, option client.LockOption) (txnID string, err error)
}

func (f *cancelCheckFixture) editReply(call *pb.Call, reply *pb.Reply) *pb.Reply {
	switch {
	case len(call.Writes) > 0 && string(call.Writes[0].Key) == "{0}lost":
		reply.Outcome = pb.Outcome_OUTCOME_UNKNOWN
	case len(call.Keys) > 0 && string(call.Keys[0]) == checkKey:
		if hook := f.beforeCheckReply.Load(); hook != nil {
			(*hook)()
		}
		reply.Outcome = pb.Outcome(f.checkOutcome.Load())
		if reply.Outcome == pb.Outcome_OUTCOME_UNKNOWN {
			f.node.begins <- call
			return nil
		}
	case len(call.Keys) > 0 && strings.HasSuffix(string(call.Keys[0]), "unavailable"):
		reply.Outcome = pb.Outcome_OUTCOME_UNAVAILABLE
	}
	return f.node.editReply(call, reply)
}

func (f *cancelCheckFixture) requireAttempt(t *testing.T, key string, expected error) (txnID string) {
	t.Helper()
	txnID, err := f.runAttempt(key, client.LockOption{})
	require.ErrorIs(t, err, expected)
	return txnID
}

// requireFirstCalls compares the first keys of all transactions so far, and returns the last call.
func (f *cancelCheckFixture) requireFirstCalls(t *testing.T, expectedKeys ...string) (last *pb.Call) {
	t.Helper()
	var keys []string
	for len(f.node.begins) > 0 {
		last = <-f.node.begins
		keys = append(keys, string(last.Keys[0]))
	}
	require.Equal(t, expectedKeys, keys)
	return last
}

func runCancelCheckTest(t *testing.T, body func(*testing.T, *cancelCheckFixture)) {
	t.Parallel()
	connect := func(t *testing.T) (*cancelCheckFixture, *client.Client) {
		f := &cancelCheckFixture{node: newMovableNode()}
		f.node.leaders, f.node.intercept = []*fakeNode{&f.node.fakeNode, &f.node.fakeNode}, f.editReply
		f.node.outcome.Store(int32(pb.Outcome_OUTCOME_LOCK_LOST))
		return f, connectToFakes(t, client.Options{}, &f.node.fakeNode)
	}
	t.Run("Txn", func(t *testing.T) {
		f, store := connect(t)
		txn := store.Begin(client.TxnOptions{})
		f.runAttempt = func(key string, option client.LockOption) (string, error) {
			txn = store.Begin(client.TxnOptions{Age: txn.Age()})
			_ = txn.Delete(t.Context(), key, option)
			err := txn.Commit(t.Context())
			return txn.ID(), err
		}
		body(t, f)
	})
	t.Run("AsyncTxn", func(t *testing.T) {
		f, store := connect(t)
		driver := newAsyncDriver(t, store)
		f.runAttempt = func(key string, option client.LockOption) (string, error) {
			driver.Begin(client.TxnOptions{Age: driver.Age()})
			driver.Lock([]string{key}, client.Exclusive, option)
			_ = driver.waitForResult()
			driver.Commit([]client.Write{{Key: key}})
			err := driver.waitForResult()
			return driver.ID(), err
		}
		body(t, f)
	})
}

func TestRetryOnAnotherShardFindsAHiddenCancel(t *testing.T) {
	runCancelCheckTest(t, func(t *testing.T, f *cancelCheckFixture) {
		failedID := f.requireAttempt(t, "{0}lost", client.ErrLockLost)
		f.checkOutcome.Store(int32(pb.Outcome_OUTCOME_UNAVAILABLE))
		f.requireAttempt(t, "{1}key", client.ErrUnavailable)
		f.checkOutcome.Store(int32(pb.Outcome_OUTCOME_CANCELED))
		f.requireAttempt(t, "{1}key", client.ErrCanceled)
		require.Equal(t, []string{failedID}, f.requireFirstCalls(t, "{0}lost", checkKey, checkKey).PreviousTxnIds)
	})
}

func TestRetryChecksEachShardOnce(t *testing.T) {
	runCancelCheckTest(t, func(t *testing.T, f *cancelCheckFixture) {
		f.requireAttempt(t, "{0}lost", client.ErrLockLost)
		f.requireAttempt(t, "{1}unavailable", client.ErrUnavailable)
		f.requireAttempt(t, "{1}key", nil)
		f.requireFirstCalls(t, "{0}lost", checkKey, "{1}unavailable", "{1}key")
		<-f.node.cancels // The check releases its lock.
	})
}

func TestRetryOnTheSameShardNeedsNoCancelCheck(t *testing.T) {
	runCancelCheckTest(t, func(t *testing.T, f *cancelCheckFixture) {
		f.requireAttempt(t, "{0}lost", client.ErrLockLost)
		f.requireAttempt(t, "{0}key", nil)
		f.requireFirstCalls(t, "{0}lost", "{0}key")
	})
}

func TestFaultThatTheOnlyCoordinatorReportsNeedsNoCancelCheck(t *testing.T) {
	runCancelCheckTest(t, func(t *testing.T, f *cancelCheckFixture) {
		f.requireAttempt(t, "{0}unavailable", client.ErrUnavailable)
		f.requireAttempt(t, "{1}key", nil)
		f.requireFirstCalls(t, "{0}unavailable", "{1}key")
	})
}

func TestLockLimitEndsAnUnansweredCancelCheck(t *testing.T) {
	runCancelCheckTest(t, func(t *testing.T, f *cancelCheckFixture) {
		f.requireAttempt(t, "{0}lost", client.ErrLockLost)
		silence, endSilence := context.WithCancel(t.Context())
		defer endSilence()
		f.beforeCheckReply.Store(new(func() { <-silence.Done() }))
		_, err := f.runAttempt("{1}key", client.WithLockTimeout(time.Millisecond))
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "within the call's limit")
		f.checkOutcome.Store(int32(pb.Outcome_OUTCOME_CANCELED))
		endSilence()
		f.requireAttempt(t, "{1}key", client.ErrCanceled)
	})
}

func TestRespondingNodeEnforcesTheLockLimitOfACancelCheck(t *testing.T) {
	runCancelCheckTest(t, func(t *testing.T, f *cancelCheckFixture) {
		f.requireAttempt(t, "{0}lost", client.ErrLockLost)
		<-f.node.begins
		f.checkOutcome.Store(int32(pb.Outcome_OUTCOME_UNKNOWN))
		checkCalls := make(chan *pb.Call, 1)
		go func() {
			call := <-f.node.begins
			checkCalls <- call
			time.Sleep(time.Second) // It exceeds the watchdog's period without a stream.
			f.node.lateReply.Store(&pb.Reply{Handle: call.Handle, Rows: []*pb.Row{{}}})
		}()
		_, err := f.runAttempt("{1}key", client.WithNoWait())
		require.NoError(t, err)
		require.True(t, (<-checkCalls).NoWait)
	})
}
