package coordinator

import (
	"math/rand/v2"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// newTestCoordinator returns a coordinator with ready routes to shards 0 and 1.
func newTestCoordinator() *Coordinator {
	context := &loop.Context{Node: 1, LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}
	context.SetTime(time.Second, 1)
	cluster := config.NewDefault()
	cluster.ShardCount, cluster.InitialNodeCount, cluster.Nodes = 2, 3, []config.Node{{ID: 1}, {ID: 2}, {ID: 3}}
	var c *Coordinator
	router := routing.New(context, cluster, func(shard model.ShardID) { c.HandleRouteReady(shard) })
	c = New(Options{Context: context, Cluster: cluster, Router: router, Links: credit.NewLinks(context, cluster.Timers.Coordinator)})
	router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 0, Epoch: 1})
	router.HandleLeaderInfo(3, &wire.LeaderInfo{Shard: 1, Epoch: 1})
	return c
}

// advanceUntil runs the timers of c until isDone, for at most a minute, and returns the elapsed time.
func advanceUntil(c *Coordinator, isDone func() bool) time.Duration {
	start := c.Context.Now()
	for !isDone() && c.Context.Now()-start < time.Minute {
		c.Context.SetTime(c.Context.Now()+10*time.Millisecond, 1)
		c.Context.RunTimers()
	}
	return c.Context.Now() - start
}

// makeBeginCall returns the first call of handle 1, which locks key in exclusive mode.
func makeBeginCall(key string) *pb.Call {
	return &pb.Call{Handle: 1, Begin: true, Operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, Keys: [][]byte{[]byte(key)}}
}

// beginTestTxn makes call in a new session, and waits for its admission.
func beginTestTxn(c *Coordinator, call *pb.Call) *transaction {
	session := c.OpenSession(func(*pb.Reply) {})
	session.HandleCall(call)
	txn := session.txns.Get(call.GetHandle())
	advanceUntil(c, func() bool { return txn == nil || !txn.lifecycle.isDelayed() })
	return txn
}

// grantRequest grants the pending request of txn, which has one key. In a round, shard 1 reports a conflict.
func grantRequest(c *Coordinator, txn *transaction) {
	if txn.isTrying() {
		c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Shard: 1})
	}
	c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Token: 1, Values: []model.Value{{}}})
}

// startTestCommit locks key and calls commit with a value of valueBytes.
func startTestCommit(c *Coordinator, key string, valueBytes int) *transaction {
	txn := beginTestTxn(c, makeBeginCall(key))
	grantRequest(c, txn)
	writes := []*pb.Write{{Key: []byte(key), Value: make([]byte, valueBytes)}}
	txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_COMMIT, Writes: writes})
	return txn
}

func isDelayedTxn(txn *transaction) bool { return txn.lifecycle.isDelayed() }
