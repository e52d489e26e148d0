package sim

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Limit is the resource that a LoadCase exhausts.
type Limit string

// Limits.
const (
	LimitDisks Limit = "disks"
	// LimitShardDisks loads only shard 0. All disks have the same cap: if the others had none, its replicas would be on slow nodes.
	LimitShardDisks Limit = "shard"
	// LimitLink caps the network interface of node 1. The others have twice its bandwidth: with more, it would be a slow node.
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
	// ClientStallMilliseconds, unless it is 0, pauses the client of the flood at the end of the overload.
	ClientStallMilliseconds int
	// IgnoresCredits makes all clients send each first call at once.
	IgnoresCredits bool
	CycleRate      int
	BystanderRate  int

	NodeCount, ShardCount, LoopCount      int
	HasFiveReplicas                       bool
	NetworkMicroseconds, SyncMicroseconds int
	// DiskKiBPerSecond and LinkKiBPerSecond, unless 0, replace the rate that TargetRate gives.
	DiskKiBPerSecond, LinkKiBPerSecond int
	DiskOperationsPerSecond            int
	PauseMilliseconds                  int
	DiskSliceMilliseconds              int
	CycleLength                        int
	CompactionPercent                  int
}

// loadParameter is one field of a LoadCase, as a command-line flag.
type loadParameter struct {
	name, usage string
	value       *int
	// A search draws from searchValues, unless that is nil.
	defaultValue, minimum, maximum int
	searchValues                   []int
}

const maxLoadSeed = 1 << 30

// listParameters returns the integer fields.
func (c *LoadCase) listParameters() []loadParameter {
	return []loadParameter{
		{"seed", "seed of the keys, arrivals and latencies", &c.Seed, 1, 0, maxLoadSeed, nil},
		{"row-bytes", "size of the flood's rows", &c.RowBytes, 1000, smallRowBytes, model.MaxValueBytes,
			[]int{smallRowBytes, 200, 1000, 1000, 8000, 64 << 10, 256 << 10, model.MaxValueBytes}},
		{"load-percent", "offered load, in percent of the capacity", &c.LoadPercent, 200, 1, 2000, []int{50, 100, 200, 200, 500}},
		{"seconds", "duration of that load", &c.Seconds, 15, 1, 600, []int{5, 15, 25}},
		{"target-rate", "transactions per second for which the limiting resource is sized", &c.TargetRate, 2000, 100, 200_000, []int{1000, 2000, 4000}},
		{"deadline-ms", "deadline hint of the flood's transactions, or 0 for none", &c.DeadlineMilliseconds, 0, 0, 60_000, []int{0, 1000, 5000}},
		{"lock-timeout-ms", "timeout of the bystanders' second lock call, or 0 for none", &c.LockTimeoutMilliseconds, 0, 0, 60_000, []int{0, 0, 20, 500}},
		{"client-stall-ms", "pause of the flood's client at the end of the overload, or 0 for none", &c.ClientStallMilliseconds, 0, 0, 60_000, nil},
		{"cycle-length", "members of each cycle", &c.CycleLength, 2, 2, 1000, nil},
		{"cycle-rate", "cycles per second", &c.CycleRate, 20, 0, 10_000, nil},
		{"bystander-rate", "small transactions of another class per second", &c.BystanderRate, 40, 0, 100_000, nil},
		{"nodes", "number of nodes", &c.NodeCount, 5, config.ReplicationFactor, 100, []int{3, 5, 7}},
		{"shards", "number of shards", &c.ShardCount, 20, 1, 1000, []int{7, 20, 50}},
		{"loops", "event loops per node", &c.LoopCount, 2, 1, 16, []int{1, 2, 4}},
		{"network-us", "typical latency of one hop", &c.NetworkMicroseconds, 250, 10, 20_000, []int{50, 250, 1000}},
		{"sync-us", "typical latency of an idle disk", &c.SyncMicroseconds, 500, 10, 20_000, []int{100, 500, 2000}},
		{"pause-ms", "mean length of the pauses that take a tenth of each node's time, or 0 for none", &c.PauseMilliseconds, 0, 0, 100, nil},
		{"disk-kib-s", "bandwidth of each limiting disk, or 0 to follow --target-rate", &c.DiskKiBPerSecond, 0, 0, 1 << 24, nil},
		{"link-kib-s", "bandwidth of the limiting link, or 0 to follow --target-rate", &c.LinkKiBPerSecond, 0, 0, 1 << 24, nil},
		{"iops", "operations per second of each limiting disk", &c.DiskOperationsPerSecond, 3000, 100, 1 << 20, []int{1000, 3000, 16_000}},
		{"disk-slice-ms", "period in which a disk gets its whole quota at once, or 0 for an even rate", &c.DiskSliceMilliseconds, 0, 0, 1000, nil},
		{"compaction-percent", "share of the checkpointed bytes that compactions write again", &c.CompactionPercent, 100, 0, 1000, []int{0, 10, 100, 300}},
	}
}

// NewLoadCase returns the default case.
func NewLoadCase() LoadCase {
	c := LoadCase{Limit: LimitDisks}
	for _, parameter := range c.listParameters() {
		*parameter.value = parameter.defaultValue
	}
	return c
}

// FlagSet is implemented by the flag sets of packages flag and pflag.
type FlagSet interface {
	StringVar(target *string, name, value, usage string)
	BoolVar(target *bool, name string, value bool, usage string)
	IntVar(target *int, name string, value int, usage string)
}

// DefineFlags adds a flag for each field, with its current value as the default.
func (c *LoadCase) DefineFlags(flags FlagSet) {
	flags.StringVar((*string)(&c.Limit), "limit", string(c.Limit), "limiting `RESOURCE`: disks, shard (one shard's disks), link, cpu or row")
	flags.BoolVar(&c.IsRead, "reads", c.IsRead, "read the flood's rows instead of writing them")
	flags.BoolVar(&c.IgnoresCredits, "no-credits", c.IgnoresCredits, "use clients without admission credits, like plain gRPC stubs")
	flags.BoolVar(&c.HasFiveReplicas, "five-replicas", c.HasFiveReplicas, "give each shard five replicas, with resources that are sized for three")
	for _, p := range c.listParameters() {
		flags.IntVar(p.value, p.name, *p.value, p.usage)
	}
}

func listLimits() []Limit { return []Limit{LimitDisks, LimitShardDisks, LimitLink, LimitCPU, LimitRow} }

// Validate returns an error for the first field that is out of range.
func (c *LoadCase) Validate() error {
	if !slices.Contains(listLimits(), c.Limit) {
		return fmt.Errorf("--limit is %q; expected one of %v", c.Limit, listLimits())
	}
	return validateParameters(c.listParameters())
}

func validateParameters(parameters []loadParameter) error {
	for _, p := range parameters {
		if *p.value < p.minimum || *p.value > p.maximum {
			return fmt.Errorf("--%s is %d; expected %d to %d", p.name, *p.value, p.minimum, p.maximum)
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
	if c.IgnoresCredits {
		text += " --no-credits"
	}
	if c.HasFiveReplicas {
		text += " --five-replicas"
	}
	return text + formatParameters(c.listParameters())
}

// formatParameters omits default values.
func formatParameters(parameters []loadParameter) (text string) {
	for _, p := range parameters {
		if *p.value != p.defaultValue {
			text += fmt.Sprintf(" --%s %d", p.name, *p.value)
		}
	}
	return text
}
