package client_test

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

var oneWrite = []client.Write{{Key: "key", Row: client.Row{Value: []byte("value"), Exists: true}}}

// asyncDriver is an event loop with one transaction.
type asyncDriver struct {
	*client.AsyncTxn
	callbacks chan func()
	hasResult bool
	values    []string
	err       error
}

func newAsyncDriver(t *testing.T, store *client.Client) *asyncDriver {
	driver := &asyncDriver{callbacks: make(chan func(), 100)}
	pipeline, err := store.NewPipeline(func(callback func()) { driver.callbacks <- callback })
	require.NoError(t, err)
	driver.AsyncTxn = pipeline.NewTxn(func(rows []client.Row, err error) {
		require.False(t, driver.hasResult, "one call has two results")
		driver.hasResult, driver.values, driver.err = true, nil, err
		for _, row := range rows {
			driver.values = append(driver.values, string(row.Value))
		}
	})
	driver.Begin(client.TxnOptions{})
	return driver
}

func (d *asyncDriver) waitForResult() error {
	for !d.hasResult {
		(<-d.callbacks)()
	}
	d.hasResult = false
	return d.err
}

func (d *asyncDriver) lockKeys(keys ...string) error {
	d.Lock(keys, client.Exclusive, client.LockOption{})
	return d.waitForResult()
}

func TestPipelinesShareAStreamWithBlockingTransactions(t *testing.T) {
	store := connectToFakes(t, client.Options{}, &fakeNode{})
	first, second := newAsyncDriver(t, store), newAsyncDriver(t, store)
	first.Lock([]string{"b", "a"}, client.Shared, client.LockOption{})
	require.NoError(t, second.lockKeys("key"))
	require.NoError(t, putRow(t.Context(), store, client.TxnOptions{}))
	require.NoError(t, first.waitForResult())
	require.Equal(t, []string{"b", "a"}, first.values)
	require.NotEqual(t, first.ID(), second.ID())

	first.Rollback()
	require.NoError(t, first.waitForResult())
	second.Commit(oneWrite)
	require.NoError(t, second.waitForResult())
	require.ErrorIs(t, second.lockKeys("key"), client.ErrTxnDone)
	second.Begin(client.TxnOptions{})
	require.ErrorIs(t, second.lockKeys(""), client.ErrInvalidArgument)
}

func TestAsyncCancelOverridesAGrantButNotADeadlock(t *testing.T) {
	node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Label == "victim" {
			reply.Outcome = pb.Outcome_OUTCOME_DEADLOCK
		}
		return reply
	}}
	driver := newAsyncDriver(t, connectToFakes(t, client.Options{}, node))
	for label, expected := range map[string]error{"granted": client.ErrCanceled, "victim": client.ErrDeadlock} {
		driver.Begin(client.TxnOptions{Label: label})
		driver.Lock([]string{"key"}, client.Exclusive, client.LockOption{})
		driver.Cancel()
		require.ErrorIs(t, driver.waitForResult(), expected)
	}
}

// newNodeWithOnlyFirstReplies returns a node that answers pings and each transaction's first call.
func newNodeWithOnlyFirstReplies() *fakeNode {
	return &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if !call.Begin {
			return nil
		}
		return reply
	}}
}

func TestAsyncReadOnlyCommitReportsClose(t *testing.T) {
	store := connectToFakes(t, client.Options{}, newNodeWithOnlyFirstReplies())
	driver := newAsyncDriver(t, store)
	require.NoError(t, driver.lockKeys("key"))
	driver.Commit(nil)
	store.Close()
	require.ErrorIs(t, driver.waitForResult(), client.ErrClosed)
}

func TestAsyncCallsEndWhenTheNodeFails(t *testing.T) {
	t.Parallel()
	node := newNodeWithOnlyFirstReplies()
	node.outcome.Store(int32(pb.Outcome_OUTCOME_COMMITTED))
	const nodeTimeout = 5 * time.Second
	store := connectToFakes(t, client.Options{NodeTimeout: nodeTimeout, OutcomeTimeout: time.Minute}, node)
	waiting, idle, committing := newAsyncDriver(t, store), newAsyncDriver(t, store), newAsyncDriver(t, store)
	for _, driver := range []*asyncDriver{waiting, idle, committing} {
		require.NoError(t, driver.lockKeys("key"))
	}
	waiting.Lock([]string{"other"}, client.Exclusive, client.LockOption{})
	committing.Commit(oneWrite)
	stopTime := time.Now()
	node.server.Stop()
	(<-committing.callbacks)() // Each then waits for another node.
	(<-idle.callbacks)()
	idle.Lock([]string{"other"}, client.Exclusive, client.LockOption{})
	require.ErrorIs(t, waiting.waitForResult(), client.ErrUnavailable)
	require.ErrorIs(t, idle.waitForResult(), client.ErrLockLost)
	require.WithinRange(t, time.Now(), stopTime.Add(nodeTimeout), stopTime.Add(2*nodeTimeout), "the calls wait one NodeTimeout")
	(<-committing.callbacks)()

	waiting.Begin(client.TxnOptions{})
	waiting.Lock([]string{"key"}, client.Exclusive, client.LockOption{})
	node.start(t)
	require.NoError(t, waiting.waitForResult(), "a first call waits for a usable node")
	require.NoError(t, committing.waitForResult(), "a lost commit reply is looked up")

	waiting.Lock([]string{"other"}, client.Exclusive, client.LockOption{})
	store.Close()
	require.ErrorIs(t, waiting.waitForResult(), client.ErrClosed)
	waiting.Begin(client.TxnOptions{})
	require.ErrorIs(t, waiting.lockKeys("key"), client.ErrClosed)
}

func TestCloseEndsAsyncCallsThatWaitForANode(t *testing.T) {
	t.Parallel()
	node := newNodeWithOnlyFirstReplies()
	store := connectToFakes(t, client.Options{NodeTimeout: time.Hour, OutcomeTimeout: time.Hour}, node)
	waiting, idle, committing, beginning := newAsyncDriver(t, store), newAsyncDriver(t, store), newAsyncDriver(t, store), newAsyncDriver(t, store)
	for _, driver := range []*asyncDriver{waiting, idle, committing} {
		require.NoError(t, driver.lockKeys("key"))
	}
	waiting.Lock([]string{"other"}, client.Exclusive, client.LockOption{})
	committing.Commit(oneWrite)
	node.server.Stop()
	for _, driver := range []*asyncDriver{waiting, idle, committing} {
		(<-driver.callbacks)()
	}
	idle.Commit(oneWrite)
	beginning.Lock([]string{"key"}, client.Exclusive, client.LockOption{})
	store.Close()
	for _, driver := range []*asyncDriver{waiting, idle, beginning} {
		require.ErrorIs(t, driver.waitForResult(), client.ErrClosed)
	}
	require.ErrorIs(t, committing.waitForResult(), client.ErrOutcomeUnknown, "the node may have received the commit")
}

func TestResultOfARefusedCallArrivesInALaterCallback(t *testing.T) {
	driver := newAsyncDriver(t, connectToFakes(t, client.Options{}, new(fakeNode)))
	driver.Lock(nil, client.Shared, client.LockOption{})
	require.False(t, driver.hasResult)
	require.ErrorIs(t, driver.waitForResult(), client.ErrInvalidArgument)
}

func TestBorrowedValuesCostNoAllocation(t *testing.T) {
	store, callbacks := connectToFakes(t, client.Options{}, new(fakeNode)), make(chan func(), 100)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	pipeline.BorrowValues()
	var addresses []*byte
	txn := pipeline.NewTxn(func(rows []client.Row, err error) {
		require.NoError(t, err)
		require.Equal(t, "key", string(rows[0].Value))
		require.Equal(t, len("key"), cap(rows[0].Value), "an append must not overwrite the next reply")
		addresses = append(addresses, &rows[0].Value[0])
	})
	txn.Begin(client.TxnOptions{})
	for range 5 {
		txn.Lock([]string{"key"}, client.Shared, client.LockOption{})
		(<-callbacks)()
	}
	require.Same(t, addresses[2], addresses[4], "the pipeline alternates between two buffers")
}

func TestLargeAsyncStepsWaitForTheUploadWindow(t *testing.T) {
	node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Operation == pb.Operation_OPERATION_COMMIT_STEPS {
			return nil
		}
		return reply
	}}
	store := connectToFakes(t, client.Options{NodeTimeout: time.Minute}, node)
	startCall := func(deadline time.Time) *asyncDriver {
		driver := newAsyncDriver(t, store)
		driver.Begin(client.TxnOptions{Class: "import", DeadlineHint: deadline})
		driver.CommitSteps(nil, []client.Step{client.Put("key", make([]byte, client.MaxValueBytes))}, client.LockOption{})
		return driver
	}
	startCall(time.Time{})
	canceled := startCall(time.Time{})
	canceled.Cancel()
	require.ErrorIs(t, canceled.waitForResult(), client.ErrCanceled)
	require.ErrorIs(t, startCall(time.Now()).waitForResult(), client.ErrOverloaded)
}

// It is not parallel, because it measures the heap.
func TestPipelineRetainsNoBurstOfLargeReplies(t *testing.T) {
	const txnCount = 100
	value := make([]byte, client.MaxValueBytes)
	node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Label == "large" {
			reply.Rows[0].Value = value
		}
		return reply
	}}
	store, callbacks := connectToFakes(t, client.Options{}, node), make(chan func(), txnCount)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	initialBytes, resultCount := measureHeapBytes(), 0
	for range txnCount {
		txn := pipeline.NewTxn(func(rows []client.Row, err error) {
			require.NoError(t, err)
			require.True(t, bytes.Equal(value, rows[0].Value))
			resultCount++
		})
		txn.Begin(client.TxnOptions{Label: "large"})
		txn.Lock([]string{"key"}, client.Shared, client.LockOption{})
		_, err := store.Begin(client.TxnOptions{}).Get(t.Context(), "key") // Its reply follows that of txn.
		require.NoError(t, err)
	}
	for resultCount < txnCount {
		(<-callbacks)()
	}
	require.Less(t, measureHeapBytes()-initialBytes, int64(txnCount*len(value)/4))
	runtime.KeepAlive(pipeline)
}

func measureHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // The first moves the content of each sync.Pool to its victim cache.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
