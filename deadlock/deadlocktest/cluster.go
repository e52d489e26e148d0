// Package deadlocktest checks that a lock manager keeps the duties of a deadlock.Host.
// It runs the lock manager's shards on a simulated clock and network, and plays their coordinators.
package deadlocktest

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/timers"
)

// Shard is one shard of the lock manager under test.
type Shard interface {
	// Lock requests request.Key in exclusive mode.
	Lock(request deadlock.Wait)
	// Release ends the wait and the locks of txn.
	Release(txn deadlock.TxnID)
	// HandleMessage passes message to the shard's Detector.
	HandleMessage(message deadlock.Message)
	// Restart returns the shard as it would be after a crash, with only its durable state.
	Restart(environment Environment) Shard

	HoldsLocks(txn deadlock.TxnID) bool
	DescribeEdge(waiter deadlock.WaitID, holder deadlock.TxnID) (deadlock.CertificateEdge, bool)
}

// Environment connects a Shard to the simulation.
type Environment interface {
	deadlock.Environment
	// ReportGrant answers Shard.Lock. floor is the result of Detector.RemoveWait, or zero.
	ReportGrant(id deadlock.WaitID, floor deadlock.Rank)
	// ReportDeadlock answers the Shard.Lock call of a victim.
	ReportDeadlock(certificate *deadlock.Certificate)
}

// Factory returns an empty Shard whose Detector has options.
type Factory func(environment Environment, options deadlock.Options) Shard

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
}

// NewCluster returns shardCount empty shards.
func NewCluster(factory Factory, shardCount int, seed uint64) *Cluster {
	c := &Cluster{ExtraDelays: map[deadlock.ShardID]time.Duration{}, now: time.Hour}
	for shard := range deadlock.ShardID(shardCount) {
		options := deadlock.Options{
			Shard: shard, Random: rand.New(rand.NewPCG(seed, uint64(shard))), PinDuration: 250 * time.Millisecond,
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

// Lock sends an exclusive lock request.
func (c *Cluster) Lock(txn *Txn, shard deadlock.ShardID, key string) {
	txn.LastRequest = deadlock.WaitID{Txn: txn.ID, Request: txn.LastRequest.Request + 1}
	txn.waitShard, txn.IsWaiting = shard, true
	txn.detection.BeginWait(txn.LastRequest, shard)
	request := deadlock.Wait{
		ID: txn.LastRequest, Key: key, Priority: txn.priority, Age: txn.Age, QueuedAt: deadlock.Timestamp(c.now),
		Floor: txn.detection.Floor, HeldShards: slices.Clone(txn.heldShards),
	}
	c.callShard(shard, func(target Shard) { target.Lock(request) })
}

// End ends txn, whether or not it waits.
func (c *Cluster) End(txn *Txn) {
	txn.isEnded, txn.IsWaiting = true, false
	for _, shard := range append([]deadlock.ShardID{txn.waitShard}, txn.heldShards...) {
		c.callShard(shard, func(target Shard) { target.Release(txn.ID) })
	}
}

// Restart crashes and restarts shard. Its successor serves at once, so no pin may be in use.
func (c *Cluster) Restart(shard deadlock.ShardID) {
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

// environment is the Environment of one incarnation of a shard.
type environment struct {
	cluster   *Cluster
	isCrashed bool
}

func (e *environment) Now() time.Duration { return e.cluster.now }

func (*environment) GetLeaseExpiry() time.Duration { return math.MaxInt64 }

func (e *environment) Schedule(delay time.Duration, callback func()) {
	e.cluster.schedule(delay, func() {
		if !e.isCrashed {
			callback()
		}
	})
}

func (e *environment) SendToShard(shard deadlock.ShardID, message deadlock.Message) {
	e.cluster.sendToShard(shard, message)
}

func (e *environment) callCoordinator(id deadlock.TxnID, call func(*Txn)) {
	e.cluster.schedule(HopDelay, func() {
		if txn := e.cluster.txns[id.Sequence]; !txn.isEnded {
			call(txn)
		}
	})
}

func (e *environment) SendToCoordinator(message deadlock.Message) {
	if decoded, isDelivered := e.cluster.transmit(message); isDelivered {
		e.callCoordinator(decoded.GetTxn(), func(txn *Txn) {
			if txn.detection.HandleMessage(decoded, e.cluster.sendToShard) {
				e.cluster.End(txn)
			}
		})
	}
}

func (e *environment) ReportGrant(id deadlock.WaitID, floor deadlock.Rank) {
	e.callCoordinator(id.Txn, func(txn *Txn) {
		txn.IsWaiting = false
		txn.detection.EndWait(floor)
		if !slices.Contains(txn.heldShards, txn.waitShard) {
			txn.heldShards = append(txn.heldShards, txn.waitShard)
		}
	})
}

func (e *environment) ReportDeadlock(certificate *deadlock.Certificate) {
	e.cluster.Certificates = append(e.cluster.Certificates, certificate)
	e.callCoordinator(certificate.Edges[0].Waiter.Txn, e.cluster.End)
}
