package node

import (
	"cmp"
	"fmt"
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// rowCacheDivisor leaves most memory to the rest of the heap, its garbage, and the page cache.
	rowCacheDivisor = 8
	// The runtime does not count the program's code, Pebble's block cache or the kernel's socket buffers.
	// They get uncountedBytes and 1/uncountedDivisor of the memory.
	uncountedBytes, uncountedDivisor = 48 << 20, 8
	// minBytesPerLoop covers the queues and the least budgets of an event loop.
	minBytesPerLoop = 256 << 20
)

// configuredMemoryLimit is GOMEMLIMIT, read before limitMemory changes the runtime's limit.
var configuredMemoryLimit = debug.SetMemoryLimit(-1)

// getHostMemoryBytes returns the memory limit of the container, or the memory of the machine.
func getHostMemoryBytes() int64 {
	machineBytes, _ := memlimit.FromSystem()   // It fails only on unsupported systems.
	containerBytes, _ := memlimit.FromCgroup() // It fails if there is no limit.
	return int64(min(machineBytes, cmp.Or(containerBytes, machineBytes)))
}

// computeMemoryShare divides hostBytes among the configured nodes on the host of node, within GOMEMLIMIT.
// A host with very many nodes is overcommitted, because such a cluster serves tests.
func computeMemoryShare(cluster *config.Cluster, node model.NodeID, hostBytes int64) int64 {
	return min(max(hostBytes/int64(countHostNodes(cluster, node)), memorybudget.MinNodeBytes), configuredMemoryLimit)
}

// checkMemory accepts the hostBytes of an unsupported system, which are 0.
func checkMemory(hostBytes int64) error {
	if limit := min(cmp.Or(hostBytes, math.MaxInt64), configuredMemoryLimit); limit < memorybudget.MinNodeBytes {
		return fmt.Errorf("the machine, the container or GOMEMLIMIT allows %d MiB of memory; a node requires at least %d MiB",
			limit>>20, memorybudget.MinNodeBytes>>20)
	}
	return nil
}

// limitMemory sizes the budgets, and makes the collector keep the garbage within memoryBytes too.
func limitMemory(memoryBytes int64, loopCount int) {
	memorybudget.SetMemory(memoryBytes, loopCount)
	if configuredMemoryLimit == math.MaxInt64 {
		debug.SetMemoryLimit(memoryBytes - memoryBytes/uncountedDivisor - uncountedBytes)
	}
}

// computeRowCacheBytes follows the memory by default, because each miss takes a disk operation from the logs.
// It lowers a configured size that would leave the node too little.
func computeRowCacheBytes(cluster *config.Cluster, node model.NodeID, hostBytes int64) int64 {
	memoryBytes := computeMemoryShare(cluster, node, hostBytes)
	defaultBytes := memoryBytes / rowCacheDivisor
	return min(cmp.Or(cluster.Limits.RowCacheMiB<<20, defaultBytes), max(defaultBytes, (memoryBytes-2*memorybudget.MinNodeBytes)/3*2))
}
