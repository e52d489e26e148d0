package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/backbone"
)

// ShardRegistry is the set of shards that a node knows to have committed an entry, on any node.
// Such a shard never starts empty. All Hosts of a node share one, which should outlive the node's log and rows.
type ShardRegistry interface {
	Contains(shard model.ShardID) bool
	// IsRecorded reports whether the write that followed Add has ended.
	IsRecorded(shard model.ShardID) bool
	// Add must not block. It is called repeatedly for the same shard.
	Add(shard model.ShardID)
}

// MemoryRegistry is a ShardRegistry for simulated nodes. It is not safe for concurrent use.
type MemoryRegistry map[model.ShardID]bool

// Contains implements ShardRegistry.
func (m MemoryRegistry) Contains(shard model.ShardID) bool { return m[shard] }

// IsRecorded implements ShardRegistry.
func (m MemoryRegistry) IsRecorded(shard model.ShardID) bool { return m[shard] }

// Add implements ShardRegistry.
func (m MemoryRegistry) Add(shard model.ShardID) { m[shard] = true }

const (
	// maxObserverCount bounds a node's observers: the nodes to which it sends its registry, and which
	// it asks before it starts a new group. Using all nodes would open a full mesh in a large cluster.
	maxObserverCount = 8
	// gossipRepeatTicks is the interval at which an unchanged registry is sent. That keeps the
	// links open, so that an observer's restart is a link reset.
	gossipRepeatTicks = 10
)

// selectOtherNodes returns up to maxCount listed nodes other than self, spread evenly over the list.
func selectOtherNodes(cluster *config.Cluster, self model.NodeID, maxCount int) (nodes []model.NodeID) {
	selfIndex := slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.ID == self })
	otherCount := len(cluster.Nodes) - 1
	selectedCount := min(otherCount, maxCount)
	for index := range selectedCount {
		offset := 1 + index*otherCount/selectedCount
		nodes = append(nodes, cluster.Nodes[(selfIndex+offset)%len(cluster.Nodes)].ID)
	}
	return nodes
}

// GetWatchedNode returns the initial node to which self keeps sending its registry once no initial node is
// listed any more, and whether that is the case. With empty disks and the initial node list, those nodes
// would have no witness of the cluster. The caller must keep the node's address.
func GetWatchedNode(cluster *config.Cluster, self model.NodeID) (node model.NodeID, isWatched bool) {
	initialCount := model.NodeID(cluster.InitialNodeCount)
	isInitial := func(listed config.Node) bool { return listed.ID <= initialCount }
	return (self-1)%initialCount + 1, !slices.ContainsFunc(cluster.Nodes, isInitial)
}

// registryGossip merges the registries of all nodes. Only the Host of gossipShard sends and receives.
type registryGossip struct {
	env        *environment
	registry   ShardRegistry
	sentCount  int // shards in the last message to the observers
	resetCount int // since the last tick
	// conflictExpiryTick ends the node's suspension.
	conflictExpiryTick int
}

// gossipShard is the route of createdShards.
const gossipShard = 0

// buildMessage returns a shardCount of 0 if this Host has nothing to send.
func (g *registryGossip) buildMessage() (message *createdShards, shardCount int) {
	if !g.env.context.OwnsShard(gossipShard) {
		return nil, 0
	}
	message = &createdShards{Bitmap: make([]byte, (g.env.cluster.ShardCount+7)/8)}
	if g.env.history.IsActive() {
		message.ActiveHistory = g.env.history.GetCluster()
	}
	for shard := range model.ShardID(g.env.cluster.ShardCount) {
		if g.registry.Contains(shard) {
			message.Bitmap[shard/8] |= 1 << (shard % 8)
			shardCount++
		}
	}
	return message, shardCount
}

func (g *registryGossip) handleCreatedShards(from model.NodeID, message *createdShards) {
	g.checkHistory(from, message)
	for shard := range model.ShardID(min(g.env.cluster.ShardCount, 8*len(message.Bitmap))) {
		if message.Bitmap[shard/8]&(1<<(shard%8)) != 0 {
			g.registry.Add(shard)
		}
	}
}

// handleLinkReset informs a node that may have restarted. A heal resets hundreds of links at once, which the observers then cover.
func (g *registryGossip) handleLinkReset(node model.NodeID) {
	if g.resetCount++; g.resetCount > backbone.MaxFullMeshNodes {
		return
	}
	if message, shardCount := g.buildMessage(); shardCount > 0 && node != g.env.self {
		g.env.sendMessage(node, gossipShard, message)
	}
}

func (g *registryGossip) runTick() {
	g.resetCount = 0
	g.expireConflict()
	isRepeatDue := g.env.tickCount%gossipRepeatTicks == 0
	if g.sentCount == g.env.cluster.ShardCount && !isRepeatDue {
		return
	}
	message, shardCount := g.buildMessage()
	if shardCount == 0 || shardCount == g.sentCount && !isRepeatDue {
		return
	}
	g.sentCount = shardCount
	receivers := selectOtherNodes(g.env.cluster, g.env.self, maxObserverCount)
	if node, isWatched := GetWatchedNode(g.env.cluster, g.env.self); isWatched && node != g.env.self {
		receivers = append(receivers, node)
	}
	for _, node := range receivers {
		g.env.sendMessage(node, gossipShard, message)
	}
}
