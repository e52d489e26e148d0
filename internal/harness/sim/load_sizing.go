package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Costs for sizing the limiting resource. The capacity itself is measured.
const (
	// maxFloodBytesPerSecond bounds the real time of a run with large rows. It gives disks like a default cloud volume.
	maxFloodBytesPerSecond = 64 << 20
	rowOverheadBytes       = 150
	// Below these rates, one piece of background work or one row takes many milliseconds even without load.
	minDiskBytesPerSecond, minLinkBytesPerSecond = 4 << 20, 1 << 20
	// A server spends about serverInputCost on each input, of which a transaction has inputsPerTransaction in all,
	// and serverCostPerKiB on each of the copiesPerRow times that a loop receives or sends a row.
	serverInputCost, serverCostPerKiB  = 8 * time.Microsecond, 500 * time.Nanosecond
	inputsPerTransaction, copiesPerRow = 19, 10
	// logSeconds of a limiting disk's bandwidth fit in its log, like the default limit on a default cloud volume.
	logSeconds = 8
)

func (c *LoadCase) isDiskLimit() bool { return c.Limit == LimitDisks || c.Limit == LimitShardDisks }

// defersWrites reports whether the flood can exceed the limit for a while, by postponing checkpoints and compactions.
func (c *LoadCase) defersWrites() bool { return c.isDiskLimit() && !c.IsRead }

// getFloodRate returns TargetRate, or less for large rows.
func (c *LoadCase) getFloodRate() int64 {
	return int64(min(c.TargetRate, maxFloodBytesPerSecond/(2*c.RowBytes)))
}

func (c *LoadCase) getFloodBytesPerSecond() int64 {
	return c.getFloodRate() * 2 * int64(c.RowBytes+rowOverheadBytes)
}

// sizeDisk returns the plan of each of diskCount disks that share the flood.
func (c *LoadCase) sizeDisk(diskCount int) diskPlan {
	rate := c.getFloodBytesPerSecond() * config.ReplicationFactor * int64(200+c.CompactionPercent) / 100 / int64(diskCount)
	if c.IsRead { // Only leaders read.
		rate = c.getFloodRate() * 2 * roundUpToBlock(int64(c.RowBytes))
		if c.Limit == LimitDisks {
			rate /= int64(diskCount)
		}
	}
	rate = cmp.Or(int64(c.DiskKiBPerSecond)<<10, max(rate, minDiskBytesPerSecond))
	return diskPlan{
		bytesPerSecond: rate, operationsPerSecond: int64(c.DiskOperationsPerSecond), maxLogBytes: logSeconds * max(rate, minDiskBytesPerSecond),
		sliceTime:         time.Duration(c.DiskSliceMilliseconds) * time.Millisecond,
		compactionPercent: int64(c.CompactionPercent),
	}
}

// sizeLink counts each row twice on its way to the client, and a written one twice more to its leader and once to each follower.
func (c *LoadCase) sizeLink() int64 {
	hopCount := int64(2)
	if !c.IsRead {
		hopCount = 5
	}
	return cmp.Or(int64(c.LinkKiBPerSecond)<<10, max(c.getFloodBytesPerSecond()*hopCount/int64(c.NodeCount), minLinkBytesPerSecond))
}

// computeMaxReadRate returns the rate of reading transactions whose values alone fill the first node's link, or +Inf for other cases.
// A closed loop can exceed it for seconds, while its clients gather at that node.
func (c *LoadCase) computeMaxReadRate(cluster *config.Cluster) float64 {
	if c.Limit != LimitLink || !c.IsRead {
		return math.Inf(1)
	}
	ledShare, coordinatedShare := 0.0, 1/float64(c.NodeCount)
	for shard := range model.ShardID(c.ShardCount) {
		if cluster.GetInitialReplicas(shard)[0] == 1 {
			ledShare += 1 / float64(c.ShardCount)
		}
	}
	// That node sends each row of its own clients, and each row of its shards for another coordinator.
	sentShare := coordinatedShare + ledShare*(1-coordinatedShare)
	return float64(c.sizeLink()) / (2 * float64(c.RowBytes) * sentShare)
}

// getCPUSlowdownPercent returns the CPU costs in percent of a server's.
func (c *LoadCase) getCPUSlowdownPercent() time.Duration {
	if c.Limit != LimitCPU {
		return 100
	}
	const maxPercent = 2500 // Slower processors would miss timers without any load.
	cost := inputsPerTransaction*serverInputCost + serverCostPerKiB*time.Duration(2*copiesPerRow*c.RowBytes>>10)
	return min(max(100*time.Second*time.Duration(c.NodeCount*c.LoopCount)/(cost*time.Duration(c.getFloodRate())), 100), maxPercent)
}

func (c *LoadCase) newWorld(options Options) *world {
	p, slowdown := makeLocalNetworkPlan(c.NodeCount, c.ShardCount), c.getCPUSlowdownPercent()
	p.mode, p.maxLoopCount, p.inputCost = ModeHealthy, c.LoopCount, serverInputCost*slowdown/100
	p.networkLatency = time.Duration(c.NetworkMicroseconds) * time.Microsecond
	p.diskLatency = time.Duration(c.SyncMicroseconds) * time.Microsecond
	p.recordsPerSegment = 1 << 20
	if c.HasFiveReplicas {
		p.replicaCount = config.MaxReplicationFactor
	}
	w := newWorld(p, newRandomSource(uint64(c.Seed)), options)
	limits := &resourcePlan{
		costPerKiB: serverCostPerKiB * slowdown / 100, rows: newLoadedRows(c.RowBytes, !c.IsRead || !c.isDiskLimit()),
		linkBytesPerSecond: make([]int64, c.NodeCount),
	}
	var disk diskPlan
	switch c.Limit {
	case LimitDisks:
		disk = c.sizeDisk(c.NodeCount)
	case LimitShardDisks:
		disk = c.sizeDisk(config.ReplicationFactor)
	default:
		disk = diskPlan{maxLogBytes: w.cluster.Limits.RaftLogMiB << 20}
	}
	limits.disks = slices.Repeat([]diskPlan{disk}, c.NodeCount)
	if c.Limit == LimitLink {
		limits.linkBytesPerSecond = slices.Repeat([]int64{2 * c.sizeLink()}, c.NodeCount)
		limits.linkBytesPerSecond[0] = c.sizeLink()
	}
	w.limitResources(limits)
	return w
}
