package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// newTestCoordinator returns a coordinator with a ready route to its only shard.
func newTestCoordinator() *Coordinator {
	context := &loop.Context{Node: 1, LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}
	context.SetTime(time.Second, 1)
	cluster := &config.Cluster{ShardCount: 1, Limits: config.Limits{MaxOpenTransactions: 100}}
	router := routing.New(context, cluster, func(model.ShardID) {})
	router.HandleLeaderInfo(2, &wire.LeaderInfo{Epoch: 1})
	return New(Options{Context: context, Cluster: cluster, Router: router, IsOverloaded: func() bool { return false }})
}

// startTestCommit locks one key and calls commit with a value of valueBytes.
func startTestCommit(c *Coordinator, valueBytes int) *transaction {
	session, key := c.OpenSession(func(*pb.Reply) {}), []byte("key")
	session.HandleCall(&pb.Call{Handle: 1, Begin: true, Operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, Keys: [][]byte{key}})
	txn := session.txns[1]
	c.handleLockReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: 1}, Token: 1, Values: []model.Value{{}}})
	session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_COMMIT, Writes: []*pb.Write{{Key: key, Value: make([]byte, valueBytes)}}})
	return txn
}

func TestCommitWindowLimitsBytesInFlight(t *testing.T) {
	const valueBytes = commitWindowBytes / 2
	c := newTestCoordinator()
	requireSentBytes := func(expected int, reason string) {
		t.Helper()
		sentBytes := 0
		c.Context.DrainFrames(func(_ model.NodeID, _ wire.Lane, frame []byte) { sentBytes += len(frame) })
		const maxOverheadBytes = 800
		require.InDelta(t, expected, sentBytes, maxOverheadBytes, reason)
	}
	var txns [5]*transaction
	for index := range txns {
		txns[index] = startTestCommit(c, valueBytes)
	}
	requireSentBytes(commitWindowBytes, "two commits fill the window")
	c.HandleRouteReady(0)
	requireSentBytes(commitWindowBytes, "a route change repeats only the commits in flight")
	startTestCommit(c, 1000)
	requireSentBytes(1000, "a small commit bypasses the window")
	c.fail(txns[2], makeUnavailable(0))
	requireSentBytes(0, "a queued commit frees no space")
	c.handleCommitReply(&wire.CommitReply{Txn: txns[0].id, Outcome: model.OutcomeCommitted})
	requireSentBytes(valueBytes, "a successful commit frees its space")
	c.handleCommitReply(&wire.CommitReply{Txn: txns[1].id, Outcome: model.OutcomeLockLost})
	requireSentBytes(valueBytes, "a failed commit frees its space")
	require.Empty(t, c.window.queue)
}

func TestCommitBacklogRefusesNewTransactions(t *testing.T) {
	c := newTestCoordinator()
	first := startTestCommit(c, model.MaxValueBytes)
	for range 1 + maxQueuedCommitBytes/model.MaxValueBytes {
		startTestCommit(c, model.MaxValueBytes)
	}
	session, begin := c.OpenSession(nil), &pb.Call{Begin: true}
	require.Equal(t, model.OutcomeOverloaded, session.checkBegin(begin).outcome)
	c.handleCommitReply(&wire.CommitReply{Txn: first.id, Outcome: model.OutcomeCommitted})
	require.Equal(t, model.OutcomeOpen, session.checkBegin(begin).outcome)
}
