package routing

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A partition of a large cluster makes hundreds of nodes search for hundreds of shards. If they polled, their queries
// alone would saturate the replicas, whose silence would then start more searches. So in a sparse backbone, a replica
// that does not serve holds each query, and answers it a second time once it serves. A search asks it only once per getRepeatTicks.

// heldQuery is a router that waits for this node to serve a shard.
type heldQuery struct {
	node       model.NodeID
	sourceLoop uint8
	expiry     time.Duration
}

// isHeld reports whether the sender of answer will send another.
func (r *Router) isHeld(answer *wire.LeaderInfo) bool {
	return r.isSparse() && answer.Epoch == 0 && len(answer.Replicas) > 0
}

func (r *Router) isSparse() bool { return len(r.cluster.Nodes) > backbone.MaxFullMeshNodes }

// getRepeatTicks limits the queries that all nodes together send to one replica.
func (r *Router) getRepeatTicks() int {
	const maxQueriesPerTick = 20
	return max(ticksBeforeRepeat, len(r.cluster.Nodes)/maxQueriesPerTick)
}

// AnswerQuery handles a wire.LeaderQuery. getInfo returns this node's current view of its shard.
func (r *Router) AnswerQuery(from model.NodeID, query wire.Envelope, getInfo func(model.ShardID) wire.LeaderInfo) {
	info := getInfo(model.ShardID(query.Route))
	r.context.SendOnLane(from, query.Lane, wire.Route(query.SourceLoop), &info)
	if !r.isHeld(&info) {
		return
	}
	route := &r.routes[info.Shard]
	if len(route.heldQueries) == 0 {
		r.scheduleHeldAnswers(info.Shard, getInfo)
	}
	route.heldQueries = slices.DeleteFunc(route.heldQueries, func(held heldQuery) bool { return held.node == from && held.sourceLoop == query.SourceLoop })
	route.heldQueries = append(route.heldQueries, heldQuery{from, query.SourceLoop, r.context.Now() + 2*time.Duration(r.getRepeatTicks())*tickInterval})
}

func (r *Router) scheduleHeldAnswers(shard model.ShardID, getInfo func(model.ShardID) wire.LeaderInfo) {
	r.context.Schedule(tickInterval, func() {
		route, info := &r.routes[shard], getInfo(shard)
		route.heldQueries = slices.DeleteFunc(route.heldQueries, func(held heldQuery) bool { return held.expiry < r.context.Now() })
		if r.isHeld(&info) && len(route.heldQueries) > 0 {
			r.scheduleHeldAnswers(shard, getInfo)
			return
		}
		for _, held := range route.heldQueries {
			r.context.Send(held.node, wire.Route(held.sourceLoop), &info)
		}
		route.heldQueries = nil
	})
}
