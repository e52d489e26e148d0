package transport

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
)

// distanceEntry has the number of connections on the shortest path to a node in its high bits, so the lower entry
// is the better one. Its low bits are those of the node's incarnation, from which idle links learn of a restart.
type distanceEntry uint16

const (
	incarnationTagBits               = 12
	oneHop             distanceEntry = 1 << incarnationTagBits
	unreachableEntry   distanceEntry = 0xFFFF
	distanceEntryBytes               = 2

	// A lost node's distance rises by one per advertisement until it exceeds the limit. Those are
	// slower and larger in a sparse backbone, which has too many paths to need long ones.
	maxDistance       = 14
	maxSparseDistance = 8
	// slowRelayHops makes a path over one slow relay longer than a path over two others.
	slowRelayHops = 2
)

// makeEntry returns the entry of a node for itself.
func makeEntry(incarnation uint64) distanceEntry { return distanceEntry(incarnation) % oneHop }

func (e distanceEntry) getDistance() uint8 { return uint8(e / oneHop) }

func (e distanceEntry) matchesIncarnation(incarnation uint64) bool {
	return e%oneHop == makeEntry(incarnation)
}

// distanceVector is the encoded distanceEntry of each node ID. It is immutable once it is shared.
type distanceVector []byte

func (v distanceVector) getLength() model.NodeID { return model.NodeID(len(v) / distanceEntryBytes) }

func (v distanceVector) getEntry(node model.NodeID) distanceEntry {
	if node >= v.getLength() {
		return unreachableEntry
	}
	return distanceEntry(binary.LittleEndian.Uint16(v[node*distanceEntryBytes:]))
}

// lowerEntry returns v with the lower of entry and the present entry of node.
func (v distanceVector) lowerEntry(node model.NodeID, entry distanceEntry) distanceVector {
	for node >= v.getLength() {
		v = binary.LittleEndian.AppendUint16(v, uint16(unreachableEntry))
	}
	binary.LittleEndian.PutUint16(v[node*distanceEntryBytes:], uint16(min(entry, v.getEntry(node))))
	return v
}

// addSlowRelayHops returns a copy of v in which all other reachable nodes are slowRelayHops further away.
func (v distanceVector) addSlowRelayHops() (increased distanceVector) {
	for node := range v.getLength() {
		entry := v.getEntry(node)
		if distance := entry.getDistance(); distance > 0 && distance < maxDistance {
			entry += distanceEntry(min(slowRelayHops, maxDistance-distance)) * oneHop
		}
		increased = increased.lowerEntry(node, entry)
	}
	return increased
}

// sharedVector is a distanceVector that any goroutine may read. It is empty at first.
type sharedVector struct {
	pointer atomic.Pointer[distanceVector]
}

func (s *sharedVector) storeVector(vector distanceVector) { s.pointer.Store(&vector) }

func (s *sharedVector) loadVector() distanceVector {
	if vector := s.pointer.Load(); vector != nil {
		return *vector
	}
	return nil
}

func (s *sharedVector) isReachable(node model.NodeID) bool {
	return s.loadVector().getEntry(node) != unreachableEntry
}
