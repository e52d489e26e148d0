// Package balancer moves shard leaders from loaded event loops to those with spare capacity.
//
// A load is the share of a resource's capacity that is in demand: 1 means saturated, and a queue raises it further.
//
//	Agent, per event loop    measures the loop and the work of its shards, and starts the handovers
//	└ planner, on loop 0     exchanges NodeLoads with the node's Raft peers, and offers them shards
//	  └ assessMove           decides whether one move is worth making; both nodes call it
//
// The target of a move must accept its offer, and counts the shard's cost from then on. So many leaders
// cannot overload one target, although each acts on an old report, and no node coordinates them.
//
// No promise of safety depends on this package: a wrong decision causes only a planned handover.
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

	coreCount   float64
	stolenShare float64
	// leaderCount includes the accepted offers whose handover has not finished, and excludes the node's own offers.
	leaderCount int
	routePeriod int
}

// GetPeak returns the highest of the node's loads.
func (n *NodeLoad) GetPeak() float64 { return slices.Max(append([]float64{n.Process}, n.Loops...)) }

func (n *NodeLoad) findLoop(shard model.ShardID) int {
	return loop.FindLoop(wire.Route(shard), len(n.Loops), n.routePeriod)
}

// getShardLoad returns the highest load among the resources that the leader of shard uses, after the addition of added.
func (n *NodeLoad) getShardLoad(shard model.ShardID, added shardCost) float64 {
	return max(n.Process+added.Process, n.Loops[n.findLoop(shard)]+added.Loop)
}

// addLeaders anticipates the effect of a move, which the measurements show only later. count is 1 or -1.
func (n *NodeLoad) addLeaders(shard model.ShardID, cost shardCost, count int) {
	cost, loopIndex := cost.scale(float64(count)), n.findLoop(shard)
	n.Process, n.Loops[loopIndex] = max(n.Process+cost.Process, 0), max(n.Loops[loopIndex]+cost.Loop, 0)
	n.leaderCount += count
}

// Code implements codec.Value.
func (n *NodeLoad) Code(c *codec.Codec) {
	codeLoad(c, &n.Process)
	codec.Slice(c, &n.Loops, codeLoad)
	codeLoad(c, &n.coreCount)
	codeLoad(c, &n.stolenShare)
	codec.Int(c, &n.leaderCount)
	codec.Int(c, &n.routePeriod)
	if len(n.Loops) == 0 || n.coreCount <= 0 || n.stolenShare >= 1 {
		c.Fail()
	}
}

// shardCost is the load that leading a shard adds to a process and to an event loop.
type shardCost struct{ Process, Loop float64 }

func (s shardCost) scale(factor float64) shardCost {
	return shardCost{s.Process * factor, s.Loop * factor}
}

func (s *shardCost) Code(c *codec.Codec) {
	codeLoad(c, &s.Process)
	codeLoad(c, &s.Loop)
}

// codeLoad uses a fixed point, so that no decoded value is negative, infinite or NaN.
func codeLoad(c *codec.Codec, load *float64) {
	const unit = 1e-6
	fixed := uint64(math.Round(*load / unit))
	if codec.Int(c, &fixed); c.IsDecoding() {
		*load = float64(fixed) * unit
	}
}
