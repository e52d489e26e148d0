package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Limit is the resource that a LoadCase exhausts.
type Limit string

// Limits.
const (
	LimitDisks Limit = "disks"
	// LimitShardDisks loads only shard 0, and caps the disks of its replicas.
	LimitShardDisks Limit = "shard"
	// LimitLink caps the network interface of node 1.
	LimitLink Limit = "link"
	LimitCPU  Limit = "cpu"
	// LimitRow has every transaction of the flood begin with an exclusive lock on one small row.
	LimitRow Limit = "row"
)

// LoadCase is all that determines an overload run. Each transaction of its flood locks two rows, and writes them unless IsRead.
type LoadCase struct {
	Seed        int
	Limit       Limit
	RowBytes    int
	IsRead      bool
	LoadPercent int // of the measured capacity
	Seconds     int // of that load
	// TargetRate is the capacity, in transactions per second, for which the limiting resource is sized.
	TargetRate           int
	DeadlineMilliseconds int
	// LockTimeoutMilliseconds, unless it is 0, limits the bystanders' second lock call, whose row is always free.
	LockTimeoutMilliseconds int
	CycleRate               int
	BystanderRate           int

	NodeCount, ShardCount, LoopCount      int
	NetworkMicroseconds, SyncMicroseconds int
	// DiskKiBPerSecond and LinkKiBPerSecond, unless 0, replace the rate that TargetRate gives.
	DiskKiBPerSecond, LinkKiBPerSecond int
	DiskOperationsPerSecond            int
	CompactionPercent                  int
}

// LoadParameter is one field of a LoadCase, as a command-line flag.
type LoadParameter struct {
	Name, Usage string
	Value       *int
	// A search draws from searchValues, unless that is nil.
	defaultValue, minimum, maximum int
	searchValues                   []int
}

const maxLoadSeed = 1 << 30

// ListParameters returns the integer fields.
func (c *LoadCase) ListParameters() []LoadParameter {
	return []LoadParameter{
		{"seed", "seed of the keys, arrivals and latencies", &c.Seed, 1, 0, maxLoadSeed, nil},
		{"row-bytes", "size of the flood's rows", &c.RowBytes, 1000, smallRowBytes, model.MaxValueBytes,
			[]int{smallRowBytes, 200, 1000, 1000, 8000, 64 << 10, 256 << 10, model.MaxValueBytes}},
		{"load-percent", "offered load, in percent of the capacity", &c.LoadPercent, 200, 1, 2000, []int{50, 100, 200, 200, 500}},
		{"seconds", "duration of that load", &c.Seconds, 15, 1, 600, []int{5, 15, 25}},
		{"target-rate", "transactions per second for which the limiting resource is sized", &c.TargetRate, 2000, 100, 200_000, []int{1000, 2000, 4000}},
		{"deadline-ms", "deadline hint of the flood's transactions, or 0 for none", &c.DeadlineMilliseconds, 0, 0, 60_000, []int{0, 1000, 5000}},
		{"lock-timeout-ms", "timeout of the bystanders' second lock call, or 0 for none", &c.LockTimeoutMilliseconds, 0, 0, 60_000, []int{0, 0, 20, 500}},
		{"cycle-rate", "two-member cycles per second", &c.CycleRate, 20, 0, 10_000, nil},
		{"bystander-rate", "small transactions of another class per second", &c.BystanderRate, 40, 0, 100_000, nil},
		{"nodes", "number of nodes", &c.NodeCount, 5, config.ReplicationFactor, 100, []int{3, 5, 7}},
		{"shards", "number of shards", &c.ShardCount, 20, 1, 1000, []int{7, 20, 50}},
		{"loops", "event loops per node", &c.LoopCount, 2, 1, 16, []int{1, 2, 4}},
		{"network-us", "typical latency of one hop", &c.NetworkMicroseconds, 250, 10, 20_000, []int{50, 250, 1000}},
		{"sync-us", "typical latency of an idle disk", &c.SyncMicroseconds, 500, 10, 20_000, []int{100, 500, 2000}},
		{"disk-kib-s", "bandwidth of each limiting disk, or 0 to follow --target-rate", &c.DiskKiBPerSecond, 0, 0, 1 << 24, nil},
		{"link-kib-s", "bandwidth of the limiting link, or 0 to follow --target-rate", &c.LinkKiBPerSecond, 0, 0, 1 << 24, nil},
		{"iops", "operations per second of each limiting disk", &c.DiskOperationsPerSecond, 3000, 100, 1 << 20, []int{1000, 3000, 16_000}},
		{"compaction-percent", "share of the checkpointed bytes that compactions write again", &c.CompactionPercent, 100, 0, 1000, []int{0, 100, 300}},
	}
}

// NewLoadCase returns the default case.
func NewLoadCase() LoadCase {
	c := LoadCase{Limit: LimitDisks}
	for _, parameter := range c.ListParameters() {
		*parameter.Value = parameter.defaultValue
	}
	return c
}

func listLimits() []Limit { return []Limit{LimitDisks, LimitShardDisks, LimitLink, LimitCPU, LimitRow} }

// Validate returns an error for the first field that is out of range.
func (c *LoadCase) Validate() error {
	if !slices.Contains(listLimits(), c.Limit) {
		return fmt.Errorf("--limit is %q; expected one of %v", c.Limit, listLimits())
	}
	for _, p := range c.ListParameters() {
		if *p.Value < p.minimum || *p.Value > p.maximum {
			return fmt.Errorf("--%s is %d; expected %d to %d", p.Name, *p.Value, p.minimum, p.maximum)
		}
	}
	return nil
}

// String returns the flags of `simulate load` that select the case.
func (c *LoadCase) String() string {
	text := "--limit " + string(c.Limit)
	if c.IsRead {
		text += " --reads"
	}
	for _, p := range c.ListParameters() {
		if *p.Value != p.defaultValue {
			text += fmt.Sprintf(" --%s %d", p.Name, *p.Value)
		}
	}
	return text
}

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
	w := newWorld(p, newRandomSource(uint64(c.Seed)), options)
	isDiskLimit := c.Limit == LimitDisks || c.Limit == LimitShardDisks
	limits := &resourcePlan{
		costPerKiB: serverCostPerKiB * slowdown / 100, rows: newLoadedRows(c.RowBytes, !c.IsRead || !isDiskLimit),
		linkBytesPerSecond: make([]int64, c.NodeCount),
	}
	for _, n := range w.nodes {
		disk := diskPlan{maxLogBytes: w.cluster.Limits.RaftLogMiB << 20}
		if c.Limit == LimitDisks {
			disk = c.sizeDisk(c.NodeCount)
		} else if c.Limit == LimitShardDisks && slices.Contains(w.cluster.GetInitialReplicas(0), n.id) {
			disk = c.sizeDisk(config.ReplicationFactor)
		}
		limits.disks = append(limits.disks, disk)
	}
	if c.Limit == LimitLink {
		limits.linkBytesPerSecond[0] = c.sizeLink()
	}
	w.limitResources(limits)
	return w
}
