package replication

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A search asks a random sample of nodes, because each costs a link. See journal/zones-and-rebuilds.md.
const (
	maxPreferredCandidates = 8
	maxFallbackCandidates  = 4
)

type rebuildReason string

const (
	reasonSilent     rebuildReason = "silent"
	reasonLagging    rebuildReason = "lagging"
	reasonReturn     rebuildReason = "return to a recovered node"
	reasonSharedZone rebuildReason = "shared zone"
)

// targetSearch finds the node for a new replica. An offer shows that the node runs and that the leader can reach it.
type targetSearch struct {
	env                *environment
	source             model.NodeID
	reason             rebuildReason
	membershipPosition position
	expiryTick         int
	// fallback candidates leave the shard in fewer zones than preferred ones.
	preferred, fallback []model.NodeID
	replicaCounts       map[model.NodeID]int // from the offers
}

// newTargetSearch returns nil if no listed node can replace source. onlyTarget, unless it is 0, excludes all others.
func newTargetSearch(env *environment, members *membership, source model.NodeID, reason rebuildReason, onlyTarget model.NodeID) *targetSearch {
	s := &targetSearch{
		env: env, source: source, reason: reason, membershipPosition: members.Position,
		expiryTick: env.tickCount + env.electionTicks, replicaCounts: map[model.NodeID]int{},
	}
	nodes, remaining := env.cluster.Nodes, removeNode(members.Desired, source)
	zones := env.cluster.BuildZoneMap()
	missingCount := zones.CountMissingZones(remaining, len(members.Desired))
	for _, index := range env.context.Random.Perm(len(nodes)) {
		switch node := &nodes[index]; {
		case node.IsDrained || node.ID == env.self || slices.Contains(members.Desired, node.ID) || onlyTarget != 0 && node.ID != onlyTarget:
		case zones.CountMissingZones(addNode(remaining, node.ID), len(members.Desired)) <= max(missingCount-1, 0):
			s.preferred = append(s.preferred, node.ID)
		case reason == reasonSilent:
			s.fallback = append(s.fallback, node.ID)
		}
	}
	if s.preferred == nil && s.fallback == nil {
		return nil
	}
	s.preferred = s.preferred[:min(len(s.preferred), maxPreferredCandidates)]
	s.fallback = s.fallback[:min(len(s.fallback), maxFallbackCandidates)]
	return s
}

// sendQueries also asks the nodes that have answered, because other shards' rebuilds change their counts.
func (s *targetSearch) sendQueries(shard model.ShardID) {
	for _, node := range slices.Concat(s.preferred, s.fallback) {
		s.env.sendMessage(node, shard, &targetQuery{IsOptional: s.reason == reasonLagging || s.reason == reasonReturn})
	}
}

func (s *targetSearch) lacksOffer(node model.NodeID) bool {
	_, hasOffer := s.replicaCounts[node]
	return !hasOffer
}

func (s *targetSearch) isComplete() bool {
	return s.env.tickCount >= s.expiryTick || s.preferred != nil && !slices.ContainsFunc(s.preferred, s.lacksOffer)
}

// selectTarget returns the best candidate with an offer, or 0.
func (s *targetSearch) selectTarget() model.NodeID {
	findLeastLoaded := func(candidates []model.NodeID) (best model.NodeID) {
		for _, node := range candidates {
			if !s.lacksOffer(node) && (best == 0 || s.replicaCounts[node] < s.replicaCounts[best]) {
				best = node
			}
		}
		return best
	}
	return cmp.Or(findLeastLoaded(s.preferred), findLeastLoaded(s.fallback))
}

// handleTargetQuery answers only if this node can take a replica.
func (s *slot) handleTargetQuery(from model.NodeID, message *targetQuery) {
	env := s.env
	if message.IsOptional && !s.reserveOptionalOffer() {
		return
	}
	isDiskUsable := !env.syncs.isStalled() && s.options.Store.HasSpaceForReplica()
	if node, isListed := env.cluster.FindNode(env.self); isListed && !node.IsDrained && !env.isDraining && !env.isSuspended() && isDiskUsable {
		env.sendMessage(from, s.shard, &targetOffer{ReplicaCount: len(s.replicas.open) * env.context.LoopCount})
	}
}

// reserveOptionalOffer lets a healthy node take one such replica at a time on each loop. More copies would make it lag too.
func (s *slot) reserveOptionalOffer() (isReserved bool) {
	env := s.env
	if env.health != health.Healthy || slices.ContainsFunc(s.replicas.open, isRecovering) {
		return false
	}
	if env.tickCount >= env.offerExpiryTick {
		env.offeredShard, env.offerExpiryTick = s.shard, env.tickCount+searchIntervalTicks
	}
	return env.offeredShard == s.shard
}

func (s *slot) handleTargetOffer(from model.NodeID, offer *targetOffer) {
	if r := s.replica; r != nil && r.driver.leadership != nil && r.driver.leadership.rebuilder.search != nil {
		r.driver.leadership.rebuilder.search.replicaCounts[from] = offer.ReplicaCount
	}
}

// targetQuery asks for a targetOffer.
type targetQuery struct {
	// IsOptional means that the replica to be replaced still works.
	IsOptional bool
}

func (*targetQuery) Kind() wire.Kind { return kindTargetQuery }

func (*targetQuery) isValid() bool { return true }

func (m *targetQuery) Code(c *codec.Codec) { codec.Bool(c, &m.IsOptional) }

// targetOffer says that the sender would take a replica. It reserves no space.
type targetOffer struct {
	// ReplicaCount is that of the sender's node, estimated from the shard's event loop.
	ReplicaCount int
}

func (*targetOffer) Kind() wire.Kind { return kindTargetOffer }

func (*targetOffer) isValid() bool { return true }

func (m *targetOffer) Code(c *codec.Codec) { codec.Int(c, &m.ReplicaCount) }
