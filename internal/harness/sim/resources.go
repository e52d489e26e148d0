package sim

import (
	"time"
)

// resourcePlan limits the disks, links and CPU time of a run.
type resourcePlan struct {
	// disks and linkBytesPerSecond are indexed by node ID minus 1.
	disks              []diskPlan
	linkBytesPerSecond []int64
	// costPerKiB is the CPU time for each KiB that an event loop receives or sends, besides plan.inputCost.
	costPerKiB time.Duration
	// packetCost is the time that a tunnel takes for one frame, call or reply. It dominates if few share a write.
	packetCost time.Duration
	rows       *loadedRows
}

// nodeResources is the state of one node's part of a resourcePlan.
type nodeResources struct {
	disk            *diskModel
	egress, ingress linkShaper
	tunnel          tunnel
	// callBytes is the size of the client calls in progress, and replyBytes that of the replies that wait for the link.
	callBytes, replyBytes int
}

// limitResources must precede startCluster.
func (w *world) limitResources(limits *resourcePlan) {
	w.limits = limits
	for index, n := range w.nodes {
		shaper := linkShaper{world: w, bytesPerSecond: limits.linkBytesPerSecond[index]}
		n.resources = &nodeResources{disk: newDiskModel(n, limits.disks[index]), egress: shaper, ingress: shaper}
	}
	for index := range w.network.links {
		l := &w.network.links[index]
		l.shaped = &shapedConnection{egress: &l.from.resources.egress, ingress: &l.to.resources.ingress}
	}
}

// computeByteCost returns the CPU time of byteCount bytes of input or output.
func (p *resourcePlan) computeByteCost(byteCount int) time.Duration {
	if p == nil {
		return 0
	}
	return p.costPerKiB * time.Duration(byteCount) >> 10
}

// getQueuedBytes returns the size of the node's queues: input, output, commits in progress, and the unsynced log.
func (n *node) getQueuedBytes() int64 {
	byteCount := n.resources.callBytes + n.resources.replyBytes
	for _, l := range n.loops {
		byteCount += l.inboxBytes
	}
	for _, peer := range n.nodes {
		for _, lane := range n.network.getLanes(n, peer) {
			byteCount += lane.shaped.queuedBytes
		}
	}
	return int64(byteCount) + n.resources.disk.logEnd - n.resources.disk.syncedLogEnd
}

// getMemoryBytes adds the Raft entries in memory, the rows without a checkpoint, and the open transactions to getQueuedBytes.
func (n *node) getMemoryBytes() int64 {
	const bytesPerTransaction = 1 << 10
	byteCount := n.getQueuedBytes() + n.resources.disk.getUncheckpointedBytes()
	for _, l := range n.loops {
		byteCount += int64(l.engine.Replication().GetStats().MemoryLogBytes) + int64(l.engine.Coordinator().GetOpenCount())*bytesPerTransaction
	}
	return byteCount
}
