package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxConcurrentRebuilds bounds the shards that a Host leads and that search for a target or copy a replica.
	maxConcurrentRebuilds = 2
	// searchIntervalTicks lets a Host's last rebuild reach its target before the next search reads the replica counts.
	searchIntervalTicks = 4
	// maxCopySilenceTicks is a target's silence after which its copy no longer counts toward that bound.
	maxCopySilenceTicks = 50
	// searchesPerRebuildDelay is how often per Timers.Rebuild a search without a result is repeated.
	searchesPerRebuildDelay = 10
	// The time to empty a lagging node is estimated from the rate that a busy cluster can spare, and the least cost of a replica.
	spareCopyBytesPerSecond, minReplicaBytes = 16 << 20, 4 << 20
)

// rebuilder replaces a desired replica that has been silent for Timers.Rebuild, that stays behind, or that shares a zone needlessly.
// It only changes the desired replicas. A wrong suspicion therefore costs a copy and never a commit:
// reconfiguration needs a quorum, and removes a voter only after its replacement has caught up.
type rebuilder struct {
	env             *environment
	log             *replicaLog
	followers       *followerSet
	reconfiguration *reconfiguration
	holds           *holdPlanner
	displacements   *displacementList

	search            *targetSearch // nil unless a search is in progress
	nextSearchTick    int
	lastZoneCheckTick int
}

// isActive also counts an operator's move, which uses the same disks and links.
func (r *rebuilder) isActive() bool {
	members := &r.log.membership
	return r.search != nil || !r.reconfiguration.isIdle() || slices.ContainsFunc(members.Desired, func(node model.NodeID) bool {
		return !slices.Contains(members.Voters, node) && r.followers.get(node).unresponsiveTicks < maxCopySilenceTicks
	})
}

func (r *rebuilder) getDelayTicks() int { return r.env.countTicks(r.env.cluster.Timers.Rebuild) }

func (r *rebuilder) isSilent(f *follower) bool { return f.getSilentTicks() > r.getDelayTicks() }

// isStuck requires that the follower's node has been avoided for as long as it would take to move its replicas, or for Timers.Rebuild.
// A slow period that ends sooner thus costs no copy. It assumes that the node has replicaCount replicas of this shard's size.
func (r *rebuilder) isStuck(f *follower, replicaCount int) bool {
	nodeBytes := max(r.holds.shardBytes, minReplicaBytes) * int64(replicaCount)
	moveTime := min(time.Duration(nodeBytes/spareCopyBytesPerSecond)*time.Second, r.env.cluster.Timers.Rebuild)
	return f.lagTrend.isStuck && r.holds.shardBytes > 0 && r.env.avoidances.countTicks(f.node) >= r.env.countTicks(moveTime)
}

// startSearch reports whether a replica is due for replacement and has candidates.
func (r *rebuilder) startSearch(nodeReplicaCount int) (isStarted bool) {
	env, members := r.env, &r.log.membership
	isStuck := func(f *follower) bool { return r.isStuck(f, nodeReplicaCount) }
	if r.getDelayTicks() == 0 || env.tickCount < r.nextSearchTick || r.isActive() {
		return false
	}
	if silentNodes := r.followers.selectNodes(members.Desired, r.isSilent); silentNodes != nil {
		r.search = newTargetSearch(env, members, silentNodes[0], reasonSilent, 0)
		r.nextSearchTick = env.tickCount + r.getDelayTicks()/searchesPerRebuildDelay
	} else if stuckNodes := r.followers.selectNodes(members.Desired, isStuck); stuckNodes != nil {
		r.search = newTargetSearch(env, members, stuckNodes[0], reasonLagging, 0)
		r.nextSearchTick = env.tickCount + lagWindowTicks
	} else if due := r.displacements.findDue(); due != nil {
		r.search = newTargetSearch(env, members, due.Substitute, reasonReturn, due.Node)
		due.RemainingTicks = r.getDelayTicks() / searchesPerRebuildDelay
	} else if env.tickCount >= r.lastZoneCheckTick+r.getDelayTicks() {
		r.lastZoneCheckTick = env.tickCount
		if node := findZoneDuplicate(env.cluster.BuildZoneMap(), members.Desired); node != 0 {
			r.search = newTargetSearch(env, members, node, reasonSharedZone, 0)
		}
	}
	r.advanceSearch()
	return r.search != nil
}

// findZoneDuplicate returns the last replica that should move to another zone, or 0.
func findZoneDuplicate(zones *config.ZoneMap, desired []model.NodeID) model.NodeID {
	missingCount := zones.CountMissingZones(desired, len(desired))
	for _, node := range slices.Backward(desired) {
		if missingCount > 0 && zones.CountMissingZones(removeNode(desired, node), len(desired)) == missingCount {
			return node
		}
	}
	return 0
}

// advanceSearch runs once per tick.
func (r *rebuilder) advanceSearch() {
	search, members := r.search, &r.log.membership
	switch {
	case search == nil:
	case members.Position != search.membershipPosition || !r.reconfiguration.isIdle(),
		search.reason == reasonSilent && !r.isSilent(r.followers.get(search.source)),
		search.reason == reasonLagging && !r.followers.get(search.source).lagTrend.isStuck:
		r.search = nil
	case !search.isComplete():
		search.sendQueries(r.log.state.shard)
	default:
		r.search = nil
		if target := search.selectTarget(); target != 0 {
			r.env.stats.RebuildsStarted++
			r.env.context.Logger.Info("rebuilding a replica on another node",
				"shard", r.log.state.shard, "source", search.source, "target", target, "reason", search.reason)
			r.reconfiguration.requested = addNode(removeNode(members.Desired, search.source), target)
			r.displacements.recordMove(search.source, target, search.reason, r.getDelayTicks())
		}
	}
}

// runRebuilds advances the searches of the Host's leaders, and starts at most one.
func (h *Host) runRebuilds() {
	activeCount := 0
	for _, r := range h.replicas.open {
		if leader := r.driver.leadership; leader != nil && leader.rebuilder.isActive() {
			leader.rebuilder.advanceSearch()
			activeCount++
		}
	}
	if activeCount >= maxConcurrentRebuilds || (h.env.tickCount+int(h.env.self))%searchIntervalTicks != 0 {
		return
	}
	// Searches without a result become due again. Without a rotation, those of the first shards would use every turn.
	for range h.replicas.open {
		h.rebuildCursor = (h.rebuildCursor + 1) % len(h.replicas.open)
		if leader := h.replicas.open[h.rebuildCursor].driver.leadership; leader != nil && leader.rebuilder.startSearch(len(h.replicas.open)*h.env.context.LoopCount) {
			return
		}
	}
}
