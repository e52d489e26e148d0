package transport

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// advertisementInterval is the mean time between two kindDistances packets of a node while its distances change.
const advertisementInterval = 2 * time.Millisecond

// routeTable runs distance-vector routing over the edges: the connections that relay for other nodes.
type routeTable struct {
	self        model.NodeID
	incarnation uint64
	peers       *atomic.Pointer[peerList]
	hashSeed    maphash.Seed
	distances   sharedVector // this node's own
	updates     wakeup.Signal
	isSlow      atomic.Bool

	edgeMutex sync.Mutex                    // serializes the writers of edges
	edges     atomic.Pointer[[]*connection] // replaced, never modified
}

// path is how a packet leaves this node. The zero value means that there is none.
type path struct {
	connection *connection
	// remainingHops is the distance from the connection's peer to the destination.
	remainingHops uint8
}

// advertisement is the content of a kindDistances packet.
type advertisement struct {
	distances  distanceVector
	isRequired bool
}

func newRouteTable(self model.NodeID, incarnation uint64, peers *atomic.Pointer[peerList]) *routeTable {
	r := &routeTable{self: self, incarnation: incarnation, peers: peers, hashSeed: maphash.MakeSeed(), updates: wakeup.NewSignal()}
	r.edges.Store(new([]*connection))
	r.distances.storeVector(distanceVector{}.lowerEntry(self, makeEntry(incarnation)))
	return r
}

func (r *routeTable) addEdge(added *connection) {
	if added.isEdge.Load() {
		return
	}
	r.edgeMutex.Lock()
	defer r.edgeMutex.Unlock()
	if !added.isClosed.Load() && !added.isEdge.Swap(true) {
		r.edges.Store(new(append(slices.Clone(*r.edges.Load()), added)))
		r.requestUpdate()
	}
}

// removeEdge requires that removed is closed, or addEdge could add it again.
func (r *routeTable) removeEdge(removed *connection) {
	r.edgeMutex.Lock()
	defer r.edgeMutex.Unlock()
	if removed.isEdge.Load() {
		r.edges.Store(new(slices.DeleteFunc(slices.Clone(*r.edges.Load()), func(edge *connection) bool { return edge == removed })))
		r.requestUpdate()
	}
}

func (r *routeTable) listWorkingEdges(yield func(*connection) bool) {
	for _, edge := range *r.edges.Load() {
		if edge.canRelay() && !yield(edge) {
			return
		}
	}
}

// findPath returns a shortest path to destination that does not begin with excluded.
// A given flowLabel always selects the same one of equal paths, so that a link's packets stay in order.
func (r *routeTable) findPath(destination model.NodeID, flowLabel uint32, excluded *connection) path {
	best, bestHash := path{remainingHops: maxDistance - 1}, uint64(0)
	for edge := range r.listWorkingEdges {
		distance := edge.distances.loadVector().getEntry(destination).getDistance()
		if distance > best.remainingHops || edge == excluded {
			continue
		}
		hash := maphash.Comparable(r.hashSeed, [...]uint32{uint32(destination), uint32(edge.peer), flowLabel})
		if distance < best.remainingHops || hash >= bestHash {
			best, bestHash = path{edge, distance}, hash
		}
	}
	if best.connection == nil {
		return path{}
	}
	return best
}

func (r *routeTable) handleAdvertisement(source *connection, received *packet) {
	const maxVectorBytes = (model.MaxNodeID + 1) * distanceEntryBytes
	source.distances.storeVector(bytes.Clone(received.payload[:min(len(received.payload), maxVectorBytes)]))
	source.isRequiredByPeer.Store(received.sequence != 0)
	r.addEdge(source)
	r.requestUpdate()
}

func (r *routeTable) requestUpdate() { r.updates.Notify() }

// advertiseChanges serves requestUpdate until lifetime ends.
func (r *routeTable) advertiseChanges(lifetime context.Context) {
	for lifetime.Err() == nil && r.updates.Wait(lifetime) == nil {
		distances, peers, edges := r.computeDistances(), r.peers.Load(), *r.edges.Load()
		r.distances.storeVector(distances)
		if r.isSlow.Load() {
			distances = distances.addSlowRelayHops()
		}
		// A node that has lost most of its neighbors may depend on its other edges.
		needsAllEdges := 2*r.countMissingNeighbors() > peers.neighborCount
		delay := time.Duration(len(edges)) * advertisementInterval / 4 // bounds the rate of computeDistances
		for _, edge := range edges {
			edge.isRequired.Store(needsAllEdges || peers.isNeighbor(edge.peer))
			if edge.isWorking() && edge.sendAdvertisement(advertisement{distances, edge.isRequired.Load()}) {
				delay += advertisementInterval * 3 / 4
			}
		}
		time.Sleep(delay)
	}
}

func (r *routeTable) computeDistances() distanceVector {
	limit := uint8(maxSparseDistance)
	if r.peers.Load().isFullMesh {
		limit = maxDistance
	}
	distances := distanceVector{}.lowerEntry(r.self, makeEntry(r.incarnation))
	for edge := range r.listWorkingEdges {
		distances = distances.lowerEntry(edge.peer, makeEntry(edge.peerIncarnation)+oneHop)
		advertised := edge.distances.loadVector()
		for node := range advertised.getLength() {
			if entry := advertised.getEntry(node); entry.getDistance() < limit && entry+oneHop < distances.getEntry(node) {
				distances = distances.lowerEntry(node, entry+oneHop)
			}
		}
	}
	return distances
}

func (r *routeTable) countMissingNeighbors() int {
	peers := r.peers.Load()
	missingCount := peers.neighborCount
	for edge := range r.listWorkingEdges {
		if peers.isNeighbor(edge.peer) {
			missingCount--
		}
	}
	return missingCount
}

// sendAdvertisement returns false if the peer already has current.
func (c *connection) sendAdvertisement(current advertisement) bool {
	previous := c.advertised
	c.advertised = current
	if previous.isRequired == current.isRequired && bytes.Equal(previous.distances, current.distances) {
		return false
	}
	outgoing := packet{kind: kindDistances, payload: current.distances}
	if current.isRequired {
		outgoing.sequence = 1
	}
	c.writePacket(&outgoing)
	return true
}
