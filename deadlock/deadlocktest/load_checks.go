package deadlocktest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/harness/waitgraph"
)

// The transactions of checkRandomTransactions.
const (
	randomTxnCount, randomRowCount, randomRequestCount = 30, 12, 5
	// maxRandomDelay is of the order of a cycle's lifetime, so that cancels and timeouts race with its resolution.
	maxRandomDelay = 40 * HopDelay
)

// randomClient makes one transaction's requests. It uses every feature that the shards have.
type randomClient struct {
	cluster        *Cluster
	random         *rand.Rand
	txn            *Txn
	remainingCount int
}

// checkRandomTransactions relies on the oracle for safety. A missed cycle leaves its members waiting.
func checkRandomTransactions(c *Cluster, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	for shard := range deadlock.ShardID(len(c.Shards)) {
		c.ExtraDelays[shard] = drawDelay(random, 4*HopDelay)
	}
	for range randomTxnCount {
		client := &randomClient{cluster: c, random: random, txn: c.Begin(uint8(random.IntN(2))), remainingCount: randomRequestCount}
		client.txn.onWaitEnd = client.makeNextRequest
		c.schedule(drawDelay(random, maxRandomDelay), client.makeNextRequest)
	}
	c.RunFor(randomRequestCount * breakDeadline)
	c.oracle.compareShards()
	return cmp.Or(c.Err(), checkAnswered(c.txns...))
}

func drawDelay(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func (r *randomClient) makeNextRequest() {
	c := r.cluster
	row, mode := c.getRowID(r.random.IntN(randomRowCount)), deadlock.Exclusive
	held := c.oracle.findGrant(row, r.txn)
	if r.remainingCount == 0 || held != nil && held.mode == deadlock.Exclusive {
		c.End(r.txn)
		return
	}
	if _, hasSharedLocks := c.Shards[0].(SharedShard); hasSharedLocks && held == nil && r.random.IntN(2) == 0 {
		mode = deadlock.Shared
	}
	r.remainingCount--
	c.sendRequest(r.txn, row, mode)
	id := r.txn.LastRequest
	c.schedule(drawDelay(r.random, maxRandomDelay), func() { r.interruptAtRandom(id) })
}

// interruptAtRandom cancels a tenth of the requests that still wait, and expires three tenths.
func (r *randomClient) interruptAtRandom(id deadlock.WaitID) {
	_, hasTimeouts := r.cluster.Shards[0].(TimeoutShard)
	switch tenth := r.random.IntN(10); {
	case !r.txn.IsWaiting || r.txn.LastRequest != id:
	case tenth == 0:
		r.cluster.End(r.txn)
	case tenth <= 3 && hasTimeouts:
		r.cluster.ExpireWait(r.txn)
	}
}

func checkDenseGraphs(factory Factory) error {
	const shardCount = 16
	for _, spec := range []waitgraph.Spec{
		{Shape: waitgraph.Random, Size: 300, Width: 30, Degree: 5, Chain: waitgraph.ChainNone},
		{Shape: waitgraph.Random, Size: 200, Width: 20, Degree: 4, UpgradePercent: 20, SharedPercent: 20, Chain: waitgraph.ChainNone},
		{Shape: waitgraph.Random, Size: 100, Width: 20, Degree: 5, Chain: waitgraph.ChainDownstream, ChainLength: 300},
		{Shape: waitgraph.Layered, Size: 200, Width: 10, Degree: 4, IsAcyclic: true, Chain: waitgraph.ChainUpstream, ChainLength: 300},
		{Shape: waitgraph.Layered, Size: 200, Width: 20, Degree: 4, Chain: waitgraph.ChainNone},
		{Shape: waitgraph.Ring, Size: 200, Width: 8, Degree: 1, Chain: waitgraph.ChainNone},
		{Shape: waitgraph.Ladder, Size: 200, Width: 4, Degree: 1, Chain: waitgraph.ChainNone},
		{Shape: waitgraph.Star, Size: 300, Width: 30, Degree: 3, Chain: waitgraph.ChainNone},
	} {
		if err := checkGraph(NewCluster(factory, shardCount, 1), spec); err != nil {
			return fmt.Errorf("graph %+v: %w", spec, err)
		}
	}
	return nil
}

// checkGraph makes each member end once it is granted its request, so all must end.
func checkGraph(c *Cluster, spec waitgraph.Spec) error {
	random := rand.New(rand.NewPCG(1, 0))
	members := spec.Build(random)
	for _, member := range members {
		txn := c.Begin(0)
		txn.Age -= deadlock.Timestamp(drawDelay(random, time.Hour))
		for _, row := range member.SharedRows {
			c.sendRequest(txn, c.getRowID(row), deadlock.Shared)
			c.RunFor(4 * HopDelay)
		}
	}
	for index, member := range members {
		txn, mode := c.txns[index], deadlock.Exclusive
		if member.IsRequestShared {
			mode = deadlock.Shared
		}
		txn.onWaitEnd = func() { c.End(txn) }
		if member.RequestedRow == waitgraph.NoRow {
			c.schedule(breakDeadline, txn.onWaitEnd)
		} else {
			c.schedule(drawDelay(random, maxRandomDelay), func() { c.sendRequest(txn, c.getRowID(member.RequestedRow), mode) })
		}
	}
	return cmp.Or(c.runWithinMessageBound(2*breakDeadline), c.Err(), checkAnswered(c.txns...))
}

// runWithinMessageBound stops early, because a probe storm can take minutes to simulate.
func (c *Cluster) runWithinMessageBound(duration time.Duration) error {
	const checkInterval = 50 * time.Millisecond
	for range duration / checkInterval {
		c.RunFor(checkInterval)
		if bound := waitgraph.GetMessageBound(c.oracle.grantCount, c.oracle.cycleMemberCount); uint64(c.MessageCount) > bound {
			return fmt.Errorf("the detectors sent %d messages for %d held rows; expected at most %d", c.MessageCount, c.oracle.grantCount, bound)
		}
	}
	return nil
}
