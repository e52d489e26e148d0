package node

import (
	"cmp"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// rowCacheDivisor leaves most memory to the rest of the heap, its garbage, and the page cache.
const rowCacheDivisor = 8

// getHostMemoryBytes returns the memory limit of the container, or the memory of the machine.
func getHostMemoryBytes() int64 {
	machineBytes, _ := memlimit.FromSystem()   // It fails only on unsupported systems.
	containerBytes, _ := memlimit.FromCgroup() // It fails if there is no limit.
	return int64(min(machineBytes, cmp.Or(containerBytes, machineBytes)))
}

// computeMemoryShare divides hostBytes among the configured nodes on the host of node, within GOMEMLIMIT.
func computeMemoryShare(cluster *config.Cluster, node model.NodeID, hostBytes int64) int64 {
	return min(hostBytes/int64(countHostNodes(cluster, node)), debug.SetMemoryLimit(-1))
}

// computeRowCacheBytes follows the memory by default, because each miss takes a disk operation from the logs.
func computeRowCacheBytes(cluster *config.Cluster, node model.NodeID, hostBytes int64) int64 {
	if cluster.Limits.RowCacheMiB > 0 {
		return cluster.Limits.RowCacheMiB << 20
	}
	return computeMemoryShare(cluster, node, hostBytes) / rowCacheDivisor
}
