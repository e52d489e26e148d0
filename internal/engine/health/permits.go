package health

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// The remaining nodes must carry the load, so at most one node in nodesPerPermit is avoided, or else one zone.
// A slow node knows only its Raft peers, and asks one registry for a permit. The limit is not needed
// for safety, so a node whose registry does not answer assumes a permit, and asks the next.
const (
	nodesPerPermit     = 10
	permitRenewalTicks = ticksPerSecond / 2
	permitExpiryTicks  = 4 * permitRenewalTicks
)

type permit struct {
	node        model.NodeID
	zone        string
	isRecovered bool
	expiryTick  int
}

// permitRegistry is empty except on the node that the slow ones ask.
type permitRegistry struct {
	cluster *config.Cluster
	permits []permit
}

// grantPermit revokes that of a recovered node if no other is left.
func (r *permitRegistry) grantPermit(node model.NodeID, isRecovered bool, tickCount int) (isGranted bool) {
	listed, _ := r.cluster.FindNode(node)
	r.permits = slices.DeleteFunc(r.permits, func(p permit) bool { return p.node == node || tickCount > p.expiryTick })
	isInOtherZone := func(p permit) bool { return p.zone == "" || p.zone != listed.Zone }
	for len(r.permits) >= len(r.cluster.Nodes)/nodesPerPermit && slices.ContainsFunc(r.permits, isInOtherZone) {
		index := slices.IndexFunc(r.permits, func(p permit) bool { return p.isRecovered })
		if index < 0 || isRecovered {
			return false
		}
		r.permits = slices.Delete(r.permits, index, index+1)
	}
	r.permits = append(r.permits, permit{node, listed.Zone, isRecovered, tickCount + permitExpiryTicks})
	return true
}

// permitClient obtains and renews the permit of this node.
type permitClient struct {
	context *loop.Context
	cluster *config.Cluster

	isGranted, isReplyDue bool
	nextRequestTick       int
	// skippedCount nodes at the end of the node list have not answered. The one before them is the registry.
	skippedCount int
}

// runTick runs only while the node is slow or becoming so.
func (c *permitClient) runTick(tickCount int, raftPeers []model.NodeID, isRecovered bool) {
	if tickCount < c.nextRequestTick {
		return
	}
	c.nextRequestTick = tickCount + permitRenewalTicks
	if !c.needsPermit(raftPeers) {
		c.isGranted = true
		return
	}
	if c.isReplyDue {
		c.isGranted = true
		c.skippedCount++
	}
	nodes := c.cluster.Nodes
	c.isReplyDue = true
	c.context.SendOnLane(nodes[len(nodes)-1-c.skippedCount%len(nodes)].ID, wire.LaneControl, monitorRoute, &permitRequest{isRecovered})
}

// needsPermit is false if all nodes outside this one's zone are raftPeers, none of which is avoided together with it.
func (c *permitClient) needsPermit(raftPeers []model.NodeID) bool {
	own, _ := c.cluster.FindNode(c.context.Node)
	return slices.ContainsFunc(c.cluster.Nodes, func(other config.Node) bool {
		return other.ID != own.ID && (own.Zone == "" || other.Zone != own.Zone) && !slices.Contains(raftPeers, other.ID)
	})
}

func (c *permitClient) reset() { *c = permitClient{context: c.context, cluster: c.cluster} }
