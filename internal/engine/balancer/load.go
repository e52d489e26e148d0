package balancer

import (
	"math"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// NodeLoad is the smoothed load of a node.
type NodeLoad struct {
	// Process is the load of the cores, which all event loops share with sockets, storage and the collector.
	Process float64   `json:"process"`
	Loops   []float64 `json:"loops"`
	// Reads is the load that the cache misses of the node's leaders put on its disk.
	Reads float64 `json:"reads"`

	// ledWorks has the work of the shards that each loop leads.
	ledWorks    []float64
	coreCount   float64
	stolenShare float64
	// coldReads is the read load of the shards that the node has taken so recently that their caches are still cold.
	coldReads float64
	// leaderCount includes the accepted offers whose handover has not finished, and excludes the node's own offers.
	leaderCount int
	routePeriod int
	// wasRelieved means that the node has recently passed a shard on for relief. It then takes shards only for the relief of others.
	wasRelieved bool
	// wasOverloaded means that one of its loops has recently been overloaded.
	wasOverloaded bool
}

// GetPeak returns the highest of the node's loads.
func (n *NodeLoad) GetPeak() float64 {
	return slices.Max(append([]float64{n.Process, n.Reads}, n.Loops...))
}

func (n *NodeLoad) findLoop(shard model.ShardID) int {
	return loop.FindLoop(wire.Route(shard), len(n.Loops), n.routePeriod)
}

// predictLoad returns the load that the leader of shard meets after the addition of added, and the work that its loop then leads.
func (n *NodeLoad) predictLoad(shard model.ShardID, added shardCost) (load, work float64) {
	loopIndex, loopSum := n.findLoop(shard), added.Loop
	for _, loopLoad := range n.Loops {
		loopSum += loopLoad
	}
	// A process with few cores uses nearly all of their time at any rate. Its loops show whether it waits for them.
	sharedLoad := (n.Process + added.Process + loopSum/float64(len(n.Loops))) / 2
	// Much steal time raises a load, because its pauses also delay heartbeats and pins.
	const maxHarmlessStolenShare = 0.25
	cpuLoad := max(sharedLoad, n.Loops[loopIndex]+added.Loop) * (1 + max(n.stolenShare-maxHarmlessStolenShare, 0))
	return max(cpuLoad, n.Reads+added.Reads), n.ledWorks[loopIndex] + added.Work
}

// addLeaders anticipates the effect of a move, which the measurements show only later. count is 1 or -1.
func (n *NodeLoad) addLeaders(shard model.ShardID, cost shardCost, count int) {
	add := func(sum *float64, value float64) { *sum = max(*sum+float64(count)*value, 0) }
	add(&n.Process, cost.Process)
	add(&n.Reads, cost.Reads)
	add(&n.Loops[n.findLoop(shard)], cost.Loop)
	add(&n.ledWorks[n.findLoop(shard)], cost.Work)
	n.leaderCount += count
}

// Code implements codec.Value.
func (n *NodeLoad) Code(c *codec.Codec) {
	codeLoad(c, &n.Process)
	codec.Slice(c, &n.Loops, codeLoad)
	codec.Slice(c, &n.ledWorks, codeLoad)
	codeLoad(c, &n.Reads)
	codeLoad(c, &n.coldReads)
	codeLoad(c, &n.coreCount)
	codeLoad(c, &n.stolenShare)
	codec.Int(c, &n.leaderCount)
	codec.Int(c, &n.routePeriod)
	codec.Bool(c, &n.wasRelieved)
	codec.Bool(c, &n.wasOverloaded)
	if len(n.Loops) == 0 || len(n.ledWorks) != len(n.Loops) || n.coreCount <= 0 || n.stolenShare >= 1 {
		c.Fail()
	}
}

// shardCost is the load that leading a shard adds to a process, to an event loop and to a disk's reads, and its work.
type shardCost struct {
	Process, Loop, Reads, Work float64
	IsBesideHotShard           bool
}

func (s *shardCost) Code(c *codec.Codec) {
	codeLoad(c, &s.Process)
	codeLoad(c, &s.Loop)
	codeLoad(c, &s.Reads)
	codeLoad(c, &s.Work)
	codec.Bool(c, &s.IsBesideHotShard)
}

// codeLoad uses a fixed point, so that no decoded value is negative, infinite or NaN.
func codeLoad(c *codec.Codec, load *float64) {
	const unit = 1e-6
	fixed := uint64(math.Round(*load / unit))
	if codec.Int(c, &fixed); c.IsDecoding() {
		*load = float64(fixed) * unit
	}
}
