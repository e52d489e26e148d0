package deadlocktest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/timers"
)

// HopDelay is the delay of every message, unless Cluster.ExtraDelays adds to it.
const HopDelay = 250 * time.Microsecond

// Cluster is a simulation of shards and transactions.
type Cluster struct {
	Shards []Shard
	// ExtraDelays is added to each message to a shard. Lowering it reorders messages.
	ExtraDelays map[deadlock.ShardID]time.Duration
	// IsLost, if set, selects the detector messages that the network drops.
	IsLost func(deadlock.Message) bool
	// AfterStep, if set, runs after each message and timer.
	AfterStep func()
	// MessageCount counts detector messages.
	MessageCount int
	// Certificates lists the reported deadlocks.
	Certificates []*deadlock.Certificate

	now          time.Duration
	events       timers.Queue
	txns         []*Txn
	environments []*environment
	oracle       oracle
}

// Txn is a simulated transaction.
type Txn struct {
	ID deadlock.TxnID
	// Age may be changed before the first Lock.
	Age deadlock.Timestamp
	// LastRequest is the last lock request, and IsWaiting is set until it is answered.
	LastRequest deadlock.WaitID
	IsWaiting   bool

	priority   uint8
	detection  deadlock.Transaction
	waitShard  deadlock.ShardID
	heldShards []deadlock.ShardID
	isEnded    bool
	// onWaitEnd, if set, runs when a grant or a timeout has reached the coordinator.
	onWaitEnd func()
}

func (t *Txn) endWait(floor deadlock.Rank) {
	t.IsWaiting = false
	t.detection.EndWait(floor)
	if t.onWaitEnd != nil {
		t.onWaitEnd()
	}
}

// NewCluster returns shardCount empty shards.
func NewCluster(factory Factory, shardCount int, seed uint64) *Cluster {
	c := &Cluster{ExtraDelays: map[deadlock.ShardID]time.Duration{}, now: time.Hour}
	c.oracle = newOracle(c)
	for shard := range deadlock.ShardID(shardCount) {
		options := deadlock.Options{
			Shard: shard, Random: rand.New(rand.NewPCG(seed, uint64(shard))), PinDuration: 250 * time.Millisecond,
			ObserveProbe: c.oracle.probes.ObserveProbe,
		}
		c.environments = append(c.environments, &environment{cluster: c})
		c.Shards = append(c.Shards, factory(c.environments[shard], options))
	}
	return c
}

// Begin starts a transaction.
func (c *Cluster) Begin(priority uint8) *Txn {
	txn := &Txn{
		ID: deadlock.TxnID{Sequence: uint64(len(c.txns)), Coordinator: 1}, Age: deadlock.Timestamp(c.now), priority: priority,
	}
	c.txns = append(c.txns, txn)
	return txn
}

// Lock sends an exclusive lock request, which is an upgrade if txn shares key.
func (c *Cluster) Lock(txn *Txn, shard deadlock.ShardID, key string) {
	c.sendRequest(txn, rowID{shard, key}, deadlock.Exclusive)
}

// LockShared sends a shared lock request. It panics unless the shard is a SharedShard.
func (c *Cluster) LockShared(txn *Txn, shard deadlock.ShardID, key string) {
	c.sendRequest(txn, rowID{shard, key}, deadlock.Shared)
}

func (c *Cluster) sendRequest(txn *Txn, row rowID, mode deadlock.Mode) {
	txn.LastRequest = deadlock.WaitID{Txn: txn.ID, Request: txn.LastRequest.Request + 1}
	txn.waitShard, txn.IsWaiting = row.shard, true
	txn.detection.BeginWait(txn.LastRequest, row.shard)
	request := deadlock.Wait{
		ID: txn.LastRequest, Key: row.key, Priority: txn.priority, Age: txn.Age, QueuedAt: deadlock.Timestamp(c.now),
		Floor: txn.detection.Floor, Hint: txn.detection.Hint,
		HeldShards: slices.Clone(txn.heldShards), IsUpgrade: c.oracle.findGrant(row, txn) != nil,
	}
	c.callShard(row.shard, func(target Shard) {
		c.oracle.waits[request.ID] = &lockEntry{txn: txn, row: row, mode: mode}
		if mode == deadlock.Shared {
			sharedTarget, _ := target.(SharedShard)
			sharedTarget.LockShared(request)
		} else {
			target.Lock(request)
		}
	})
}

// ExpireWait makes the last request of txn time out, if it is still queued when the message
// arrives. txn keeps its locks. It panics unless the shard is a TimeoutShard.
func (c *Cluster) ExpireWait(txn *Txn) {
	id, shard := txn.LastRequest, txn.waitShard
	c.callShard(shard, func(target Shard) {
		timeoutTarget, _ := target.(TimeoutShard)
		timeoutTarget.ExpireWait(id, func(floor deadlock.Rank) {
			delete(c.oracle.waits, id)
			c.environments[shard].callCoordinator(id.Txn, func(txn *Txn) { txn.endWait(floor) })
		})
	})
}

// Err returns the oracle's first finding: a false or wrongly chosen victim, or a conflicting or unfenced grant.
func (c *Cluster) Err() error { return c.oracle.err }

// End ends txn, whether or not it waits.
func (c *Cluster) End(txn *Txn) {
	txn.isEnded, txn.IsWaiting = true, false
	for _, shard := range append([]deadlock.ShardID{txn.waitShard}, txn.heldShards...) {
		c.callShard(shard, func(target Shard) { target.Release(txn.ID) })
	}
}

// Restart crashes and restarts shard. Its successor serves at once, so no pin may be in use.
func (c *Cluster) Restart(shard deadlock.ShardID) {
	c.oracle.removeVolatileEntries(shard)
	c.environments[shard].isCrashed = true
	c.environments[shard] = &environment{cluster: c}
	c.Shards[shard] = c.Shards[shard].Restart(c.environments[shard])
}

// RunFor advances the clock by duration.
func (c *Cluster) RunFor(duration time.Duration) {
	end := c.now + duration
	for c.events.GetNextDeadline() <= end {
		c.now = c.events.GetNextDeadline()
		c.events.Run(c.now)
	}
	c.now = end
}

func (c *Cluster) schedule(delay time.Duration, callback func()) {
	c.events.Schedule(c.now+delay, func() {
		callback()
		if c.AfterStep != nil {
			c.AfterStep()
		}
	})
}

func (c *Cluster) callShard(shard deadlock.ShardID, call func(Shard)) {
	c.schedule(HopDelay+c.ExtraDelays[shard], func() { call(c.Shards[shard]) })
}

// transmit returns message after a pass through its encoding, and whether it arrives.
func (c *Cluster) transmit(message deadlock.Message) (decoded deadlock.Message, isDelivered bool) {
	c.MessageCount++
	encoded, _ := message.AppendBinary(nil)
	if err := decoded.UnmarshalBinary(encoded); err != nil {
		panic(err)
	}
	return decoded, c.IsLost == nil || !c.IsLost(decoded)
}

func (c *Cluster) sendToShard(shard deadlock.ShardID, message deadlock.Message) {
	if decoded, isDelivered := c.transmit(message); isDelivered {
		c.callShard(shard, func(target Shard) { target.HandleMessage(decoded) })
	}
}
