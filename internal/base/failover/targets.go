package failover

import (
	"math"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
)

// MaxTargetNodes bounds the nodes that take over the transactions of one node or shard. Most of those need the same shard.
// On hundreds of coordinators they would share no packet and no admission window, and would all reach its next leader at once.
const MaxTargetNodes = 16

// Position is a point on a hash ring. All clients compute the same, and so choose among the same nodes.
type Position uint64

// ComputeNodePosition returns the Position of the node that has address.
func ComputeNodePosition(address string) Position { return Position(xxhash.Sum64String(address)) }

// ComputeShardPosition returns the origin of the transactions that cannot begin on the leader of shard.
func ComputeShardPosition(shard model.ShardID) Position {
	return ComputeNodePosition(strconv.Itoa(int(shard)))
}

// Location describes a node, or the origin of a transaction that needs another one.
type Location struct {
	Position Position
	Zone     string
}

// ChooseTarget returns a random usable candidate on one of the MaxTargetNodes nodes that follow origin on the ring, or the
// zero value. It avoids the zone of origin, whose other nodes may have failed too, without the client or themselves knowing yet.
func ChooseTarget[T any](candidates []T, origin Location, drawIndex func(count int) int, describe func(T) (location Location, isUsable bool)) (chosen T) {
	var inZone, outsideZone nearestNodes
	for _, candidate := range candidates {
		if location, isUsable := describe(candidate); isUsable && location.Zone == origin.Zone {
			inZone.addDistance(location.Position - origin.Position)
		} else if isUsable {
			outsideZone.addDistance(location.Position - origin.Position)
		}
	}
	maxInZone, maxOutsideZone := inZone.getMaxDistance(), outsideZone.getMaxDistance()
	count, hasOtherZone := 0, false
	for _, candidate := range candidates {
		location, isUsable := describe(candidate)
		distance, isInZone := location.Position-origin.Position, location.Zone == origin.Zone
		if !isUsable || isInZone && (hasOtherZone || distance > maxInZone) || !isInZone && distance > maxOutsideZone {
			continue
		}
		if !hasOtherZone && !isInZone {
			count, hasOtherZone = 0, true
		}
		if count++; drawIndex(count) == 0 {
			chosen = candidate
		}
	}
	return chosen
}

// nearestNodes has the lowest distinct distances from an origin, in ascending order.
type nearestNodes struct {
	distances [MaxTargetNodes]Position
	count     int
}

func (n *nearestNodes) addDistance(distance Position) {
	if distance > n.getMaxDistance() {
		return
	}
	if index, isKnown := slices.BinarySearch(n.distances[:n.count], distance); !isKnown {
		n.count = min(n.count+1, MaxTargetNodes)
		copy(n.distances[index+1:n.count], n.distances[index:])
		n.distances[index] = distance
	}
}

// getMaxDistance returns the highest distance of a node that is among the nearest.
func (n *nearestNodes) getMaxDistance() Position {
	if n.count < MaxTargetNodes {
		return math.MaxUint64
	}
	return n.distances[MaxTargetNodes-1]
}
