package node

import (
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// The values are discussed in journal/transport.md.
const (
	// minProcessorCount lets a disk or socket goroutine run next to a busy event loop.
	minProcessorCount = 2
	gcPercent         = 200
	// ballastBytesPerCore makes collections rare while the live heap is small.
	ballastBytesPerCore = 16 << 20
	maxDefaultLoopCount = 16
)

// hostCoreCount is the CPU limit of this process, read before TuneRuntime changes GOMAXPROCS.
var hostCoreCount = runtime.GOMAXPROCS(0)

// ballast counts as live heap. It is never written, so it takes no physical memory.
var ballast []byte

// TuneRuntime sizes the Go runtime for a process that runs only the given node.
// The GOMAXPROCS, GOGC and GOMEMLIMIT environment variables take precedence.
func TuneRuntime(cluster *config.Cluster, node model.NodeID) {
	coreCount, memoryBytes := computeCoreShare(cluster, node, hostCoreCount), computeMemoryShare(cluster, node, getHostMemoryBytes())
	limitMemory(memoryBytes, computeLoopCount(cluster, node, hostCoreCount))
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(computeProcessorCount(coreCount))
	}
	if os.Getenv("GOGC") == "" {
		setGCPercent(gcPercent)
		ballast = allocateUntouched(limitBallast(coreCount * ballastBytesPerCore))
	}
	if coreCount > minProcessorCount { // small nodes keep their small resident size
		// A heap that outgrows the region takes a fault for each small page, which delays all event loops.
		// A larger share of the memory could exceed what the kernel lets a process map.
		adviseHugePages(uint64(memoryBytes / 4))
	}
}

// computeProcessorCount exceeds the cores, so that some of the runtime's processors are idle also in an overload.
// A goroutine that a collector's worker wakes is queued behind that worker, until the marking ends or an idle
// processor takes it. An event loop would wait there for hundreds of milliseconds.
func computeProcessorCount(coreCount int) int { return max(coreCount+coreCount/2, minProcessorCount) }

// TuneGeneratorRuntime makes collections rare in a process that generates load, unless GOGC is set. Each occupies
// all cores, which delays the generator's calls and any nodes on its host. See journal/long-runs.md.
func TuneGeneratorRuntime() {
	const generatorBallastBytesPerCore, generatorHeapBytesPerCore = 32 << 20, 256 << 20
	if os.Getenv("GOGC") == "" {
		ballast = allocateUntouched(limitBallast(hostCoreCount * generatorBallastBytesPerCore))
	}
	if hostCoreCount > minProcessorCount { // Huge pages save a sixth of its CPU time. See journal/client-core.md.
		// The race detector takes seconds for a region of an eighth of a large host's memory.
		adviseHugePages(min(uint64(getHostMemoryBytes()/8), uint64(hostCoreCount)*generatorHeapBytesPerCore))
	}
}

// limitBallast keeps sizeBytes a small share of the memory limit. The runtime counts the ballast toward
// that limit although it is not resident, and collects continuously once the limit is reached.
func limitBallast(sizeBytes int) int {
	const limitDivisor = 16
	return int(min(int64(sizeBytes), debug.SetMemoryLimit(-1)/limitDivisor))
}

// allocateUntouched returns sizeBytes of uninitialized heap memory, of which only the first page
// becomes resident. In contrast, make clears a whole allocation if any of its pages was used before.
func allocateUntouched(sizeBytes int) []byte {
	var builder strings.Builder
	builder.Grow(sizeBytes)
	builder.WriteByte(0) // an empty string has no address
	return unsafe.Slice(unsafe.StringData(builder.String()), sizeBytes)
}

// computeLoopCount leaves about a third of the node's cores to sockets, gRPC, disks and the collector.
func computeLoopCount(cluster *config.Cluster, node model.NodeID, hostCores int) int {
	if cluster.Limits.EventLoops > 0 {
		return cluster.Limits.EventLoops
	}
	maxCount := max(int(computeMemoryShare(cluster, node, getHostMemoryBytes())/minBytesPerLoop), 1)
	return min((2*computeCoreShare(cluster, node, hostCores)+1)/3, maxCount, maxDefaultLoopCount)
}

// computeCoreShare divides hostCores among the configured nodes on the host of node,
// unless the GOMAXPROCS environment variable has already done so.
func computeCoreShare(cluster *config.Cluster, node model.NodeID, hostCores int) int {
	if os.Getenv("GOMAXPROCS") != "" {
		return hostCores
	}
	return max(hostCores/countHostNodes(cluster, node), 1)
}

// countHostNodes returns the number of configured nodes on the host of node, including it.
func countHostNodes(cluster *config.Cluster, node model.NodeID) int {
	own, _ := cluster.FindNode(node)
	ownHost, nodeCount := getHostName(own), 1
	for _, other := range cluster.Nodes {
		if other.ID != node && getHostName(other) == ownHost {
			nodeCount++
		}
	}
	return nodeCount
}

// getHostName returns the same name for all loopback addresses.
func getHostName(node config.Node) string {
	host, _, _ := net.SplitHostPort(node.PeerAddress)
	if net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}
