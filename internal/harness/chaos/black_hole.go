package chaos

import (
	"context"
	"slices"
)

// The largest TCP segments of an ordinary link and of one with jumbo frames.
var blackHoleSegmentBytes = []int{1460, 8960}

// blackHole is a path with a wrong MTU. A larger write is lost, and TCP then delivers nothing more of that connection until the heal.
type blackHole struct {
	directions   []direction
	segmentBytes int
}

func (h *blackHole) losesWrite(traffic direction, byteCount int) bool {
	return h != nil && byteCount > h.segmentBytes && slices.Contains(h.directions, traffic)
}

// setBlackHole ends the fault if hole is nil.
func (n *network) setBlackHole(hole *blackHole) {
	n.cancelAndWake(func() { n.blackHole = hole })
}

func (n *network) waitUntilWriteFits(connection *proxiedConnection, traffic direction, byteCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection.lifetime.Err() == nil && n.blackHole.losesWrite(traffic, byteCount) {
		n.changed.Wait()
	}
}

// injectBlackHole affects what the node sends, what it receives, or both.
func (i *injector) injectBlackHole(ctx context.Context, fault plannedFault) error {
	others := excludeNodes(i.cluster.ListNodeIDs(), fault.nodes)
	sent, received := listDirections(fault.nodes, others), listDirections(others, fault.nodes)
	hole := &blackHole{
		directions:   [][]direction{sent, received, slices.Concat(sent, received)}[fault.random.IntN(3)],
		segmentBytes: blackHoleSegmentBytes[fault.random.IntN(len(blackHoleSegmentBytes))],
	}
	return i.runFault(ctx, fault,
		func() error { i.network.setBlackHole(hole); return nil },
		func() error { i.network.setBlackHole(nil); return nil })
}
