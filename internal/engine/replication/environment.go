package replication

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// environment is the node-level state that all replicas of a Host read.
type environment struct {
	workingSets workingSets
	history     NodeHistory
	context     *loop.Context
	cluster     *config.Cluster
	self        model.NodeID

	// tickCount counts heartbeat intervals. Timeouts are measured in ticks, which
	// are skipped during a pause, so a paused node suspects no peer on waking.
	tickCount     int
	electionTicks int
	isDraining    bool
	health        health.Level
	slowReason    health.Signal // has no meaning while health is Healthy
	avoidances    avoidancePeriods
	starvation    starvation
	// offeredShard has the only offer of this loop to a lagging replica's leader, until offerExpiryTick.
	offeredShard    model.ShardID
	offerExpiryTick int
	// isOccupied means that this loop led a shard at the last tick, in a cluster that hasSpareNodes.
	isOccupied bool
	// maxMemoryLogBytes is the limit of each replica, as of the last tick.
	maxMemoryLogBytes int
	holdBuffer        []retention.Hold
	retentionStats    retention.Stats

	reportedLags lagReports

	syncs   syncQueue
	credits creditPool
	links   *credit.Links
	stats   Stats
	// outbound is reused for every Raft message, to avoid an allocation.
	outbound raftMessage
}

// hasSpareNodes reports whether each leader can have a node of its own. Such nodes may be too small for two.
func (e *environment) hasSpareNodes() bool { return len(e.cluster.Nodes) > e.cluster.ShardCount }

// generateID returns a random, non-zero identifier.
func (e *environment) generateID() uint64 { return e.context.Random.Uint64() | 1 }

func (e *environment) sendMessage(node model.NodeID, shard model.ShardID, message wire.Message) {
	e.stats.MessagesSent++
	lane := selectLane(message)
	if lane == wire.LaneMain { // The message may depend on its order with the appends.
		e.links.Get(node).FlushAppends(wire.Route(shard))
	}
	e.context.SendOnLane(node, lane, wire.Route(shard), message)
}

func (e *environment) countTicks(duration time.Duration) int {
	return int(duration / e.cluster.Timers.Heartbeat)
}

// assertInvariant stops the process, because a replica with a broken invariant could lose commits.
func assertInvariant(isSatisfied bool, invariant string) {
	if !isSatisfied {
		panic("replication invariant violated: " + invariant)
	}
}

func isValidNode(node model.NodeID) bool { return node != 0 && node <= model.MaxNodeID }
