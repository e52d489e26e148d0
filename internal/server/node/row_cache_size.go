package node

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// rowCacheDivisor leaves most memory to the rest of the heap, its garbage, and the page cache.
const rowCacheDivisor = 8

// getHostMemoryBytes returns the memory limit of the container, or the memory of the machine.
var getHostMemoryBytes = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)

// computeRowCacheBytes follows the memory by default, because each miss takes a disk operation from the logs.
func computeRowCacheBytes(cluster *config.Cluster, node model.NodeID, hostBytes int64) int64 {
	if cluster.Limits.RowCacheMiB > 0 {
		return cluster.Limits.RowCacheMiB << 20
	}
	return min(hostBytes/int64(countHostNodes(cluster, node)), debug.SetMemoryLimit(-1)) / rowCacheDivisor
}
