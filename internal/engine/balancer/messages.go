package balancer

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	kindLoopSample = wire.FirstBalancerKind + iota
	kindReport
	kindOffer
	kindAcceptance
)

// plannerRoute selects the event loop that runs a node's planner.
const plannerRoute wire.Route = 0

// loopSample tells a node's planner about the last round of one of its event loops.
type loopSample struct {
	Load float64
	// IsOverloaded marks a sample between two rounds. Its Load is the demand on the loop, and at least 1.
	IsOverloaded bool
	// Work is the sum for all replicas of the loop, whether they lead or follow.
	Work   float64
	Shards []shardSample
	// Leaders are the nodes that lead the loop's other replicas.
	Leaders []model.NodeID
}

func (*loopSample) Kind() wire.Kind { return kindLoopSample }

func (m *loopSample) Code(c *codec.Codec) {
	codeLoad(c, &m.Load)
	codec.Bool(c, &m.IsOverloaded)
	codeLoad(c, &m.Work)
	codec.Slice(c, &m.Shards, codec.Struct)
	codec.Slice(c, &m.Leaders, codec.Int)
}

// shardSample describes a shard that the loop leads.
type shardSample struct {
	Shard model.ShardID
	Work  float64
	// Misses counts its cache misses per second.
	Misses float64
	// Targets are the nodes to which it can move now.
	Targets []model.NodeID
}

func (s *shardSample) Code(c *codec.Codec) {
	codec.Int(c, &s.Shard)
	codeLoad(c, &s.Work)
	codeLoad(c, &s.Misses)
	codec.Slice(c, &s.Targets, codec.Int)
}

// report goes, in each round, to the nodes that could hand a shard over to its sender.
type report struct{ NodeLoad }

func (*report) Kind() wire.Kind { return kindReport }

// offer asks its receiver to lead Shard. A refusal has no reply.
type offer struct {
	Shard  model.ShardID
	Reason reason
	Cost   shardCost
	Source NodeLoad
}

func (*offer) Kind() wire.Kind { return kindOffer }

func (m *offer) Code(c *codec.Codec) {
	codec.Int(c, &m.Shard)
	m.Cost.Code(c)
	m.Source.Code(c)
	m.Reason.Code(c)
}

// acceptance answers an offer. Its route is the shard, so it reaches the leader's event loop.
type acceptance struct{ Reason reason }

func (*acceptance) Kind() wire.Kind { return kindAcceptance }

func (m *acceptance) Code(c *codec.Codec) { m.Reason.Code(c) }
