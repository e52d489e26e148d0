package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

// ScaleCase is all that determines a run of the workload gollard on many small machines.
type ScaleCase struct {
	Seed                  int
	NodeCount, ShardCount int
	Rate                  int
	// RowBytes is 0 for rows that have only a number.
	RowBytes int
	// Faults lists names of scalePhases, separated by commas.
	Faults string
	// FaultyNodeCount nodes lose power, and as many become slow.
	FaultyNodeCount                         int
	NetworkMicroseconds, PacketMicroseconds int
	// MaxStealPercent and MaxStallMilliseconds are the arguments of varyStealTime and stallPeriodically, or 0 for even machines.
	MaxStealPercent, MaxStallMilliseconds int
}

func (c *ScaleCase) listParameters() []loadParameter {
	return []loadParameter{
		{"seed", "seed of the workload, faults and latencies", &c.Seed, 1, 0, maxLoadSeed, nil},
		{"nodes", "number of nodes", &c.NodeCount, 1000, config.ReplicationFactor, 1000, nil},
		{"shards", "number of shards", &c.ShardCount, 400, 8, 1000, nil},
		{"rate", "transactions per second", &c.Rate, 120_000, 1, 1_000_000, nil},
		{"row-bytes", "size of each written row, or 0 for a number", &c.RowBytes, 0, 0, 64 << 10, nil},
		{"faulty-nodes", "number of nodes that lose power, and of those that become slow", &c.FaultyNodeCount, 10, 1, 100, nil},
		{"network-us", "typical latency of one hop", &c.NetworkMicroseconds, 1500, 10, 20_000, nil},
		{"packet-us", "time that a machine's tunnel takes for one packet", &c.PacketMicroseconds, 125, 0, 10_000, nil},
		{"steal-percent", "largest share of a machine's time that its host takes; it changes every few seconds", &c.MaxStealPercent, 0, 0, 90, nil},
		{"stall-ms", "longest stall of a machine that loses over 45% of its time", &c.MaxStallMilliseconds, 0, 0, 2000, nil},
	}
}

// NewScaleCase returns the default case.
func NewScaleCase() ScaleCase {
	c := ScaleCase{Faults: strings.Join(listScaleFaultNames(), ",")}
	for _, p := range c.listParameters() {
		*p.value = p.defaultValue
	}
	return c
}

// DefineFlags adds a flag for each field, with its current value as the default.
func (c *ScaleCase) DefineFlags(flags FlagSet) {
	flags.StringVar(&c.Faults, "faults", c.Faults, "comma-separated `LIST` of faults in their order, which may be empty")
	for _, p := range c.listParameters() {
		flags.IntVar(p.value, p.name, *p.value, p.usage)
	}
}

func (c *ScaleCase) listFaultNames() []string {
	return strings.FieldsFunc(c.Faults, func(r rune) bool { return r == ',' })
}

// Validate returns an error for the first field that is out of range.
func (c *ScaleCase) Validate() error {
	for _, name := range c.listFaultNames() {
		if !slices.Contains(listScaleFaultNames(), name) {
			return fmt.Errorf("--faults has %q; expected some of %v", name, listScaleFaultNames())
		}
	}
	if c.RowBytes > 0 && c.RowBytes < smallRowBytes {
		return fmt.Errorf("--row-bytes is %d; expected 0 or at least %d", c.RowBytes, smallRowBytes)
	}
	return validateParameters(c.listParameters())
}

// String returns the flags of `simulate scale` that select the case.
func (c *ScaleCase) String() string {
	return "--faults=" + c.Faults + formatParameters(c.listParameters())
}

// newWorld gives each node one event loop, a default cloud volume and a link of 1 Gbit/s.
func (c *ScaleCase) newWorld(options Options) *world {
	const diskBytesPerSecond, diskOperationsPerSecond, linkBytesPerSecond = 125 << 20, 3000, 125_000_000
	p := makeLocalNetworkPlan(c.NodeCount, c.ShardCount)
	p.maxLoopCount, p.inputCost, p.recordsPerSegment = 1, serverInputCost, 1<<20
	p.networkLatency = time.Duration(c.NetworkMicroseconds) * time.Microsecond
	options.Verify = true
	w := newWorld(p, newRandomSource(uint64(c.Seed)), options)
	disk := diskPlan{
		bytesPerSecond: diskBytesPerSecond, operationsPerSecond: diskOperationsPerSecond,
		maxLogBytes: w.cluster.Limits.RaftLogMiB << 20, compactionPercent: 100,
	}
	w.limitResources(&resourcePlan{
		disks: slices.Repeat([]diskPlan{disk}, c.NodeCount), linkBytesPerSecond: slices.Repeat([]int64{linkBytesPerSecond}, c.NodeCount),
		costPerKiB: serverCostPerKiB, packetCost: time.Duration(c.PacketMicroseconds) * time.Microsecond, rows: newLoadedRows(smallRowBytes, true),
	})
	return w
}
