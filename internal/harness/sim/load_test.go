package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func parseLoadCase(t *testing.T, arguments string) LoadCase {
	load, flags := NewLoadCase(), flag.NewFlagSet("", flag.ContinueOnError)
	load.DefineFlags(flags)
	require.NoError(t, flags.Parse(strings.Fields(arguments)))
	require.NoError(t, load.Validate())
	return load
}

func TestLoadFindsTheCapacityOfItsDisksAndIsDeterministic(t *testing.T) {
	t.Parallel()
	load := parseLoadCase(t, "--row-bytes 8000 --target-rate 200 --load-percent 50 --seconds 2")
	result := RunLoad(load, Options{}, nil)
	require.NoError(t, result.Err())
	require.InEpsilon(t, load.TargetRate, result.Capacity, 0.3)
	require.Equal(t, result, RunLoad(load, Options{}, nil))
}

// The log's syncs use all operations at any load, and take as long with any window.
func TestOperationLimitDoesNotShrinkTheLogWindows(t *testing.T) {
	t.Parallel()
	const arguments = "--row-bytes 4000 --disk-kib-s 20000 --nodes 3 --shards 6 --loops 1 --load-percent 50 --seconds 1"
	limited, unlimited := RunLoad(parseLoadCase(t, arguments+" --iops 600"), Options{}, nil), RunLoad(parseLoadCase(t, arguments), Options{}, nil)
	require.NoError(t, limited.Err())
	require.InEpsilon(t, unlimited.Capacity, limited.Capacity, 0.15)
}

// Syncs wait over 20 ms for those of the event logs. Windows that shrank for that used a third of the bytes that the operations can carry.
func TestQueueOfOperationsDoesNotShrinkTheLogWindows(t *testing.T) {
	t.Parallel()
	const iops, rowBytes = 300, 16000
	load := parseLoadCase(t, fmt.Sprintf("--row-bytes %d --iops %d --disk-kib-s 125000 --nodes 3 --shards 24 --loops 1 --bystander-rate 100 --compaction-percent 10 --seconds 10", rowBytes, iops))
	// One run varies by 15% with the random latencies.
	const seedCount = 4
	meter, meanGoodput := capacityMeter{load: &load}, 0.0
	for load.Seed = 1; load.Seed <= seedCount; load.Seed++ {
		meanGoodput += meter.measureSustainedGoodput(256, 10*time.Second) / seedCount
	}
	const writtenBytesPerCommit = 2 * rowBytes * 2.1 // by the log, checkpoints and compactions
	require.Greater(t, meanGoodput*writtenBytesPerCommit, iops*bytesPerDiskOperation*0.4)
	require.Empty(t, meter.violations)
}

// The logs would spend each slice's operations on small syncs, and then stall until the next slice.
func TestDiskWithTimeSlicesRarelyStalls(t *testing.T) {
	t.Parallel()
	load := parseLoadCase(t, "--row-bytes 4000 --disk-kib-s 20000 --nodes 3 --shards 6 --loops 1 --load-percent 50 --seconds 5 --iops 800 --disk-slice-ms 100")
	result := RunLoad(load, Options{}, nil)
	require.NoError(t, result.Err())
	require.Less(t, result.Utilization, 0.9)
}

// Checkpoints of one shard grow until they take seconds, and a disk with a long latency serves few pieces a second.
func TestHotShardKeepsItsDiskBusyDuringLongCheckpoints(t *testing.T) {
	t.Parallel()
	load := parseLoadCase(t, "--limit shard --row-bytes 262144 --nodes 3 --shards 6 --sync-us 2000 --compaction-percent 300")
	result := RunLoad(load, Options{}, nil)
	require.NoError(t, result.Err())
	require.Greater(t, result.Utilization, 0.9)
}

// No replica reaches the size of a checkpoint before the log needs its oldest segment.
func TestCheckpointsForOneSegmentDoNotStopTheWriters(t *testing.T) {
	t.Parallel()
	const arguments = "--row-bytes 8000 --target-rate 300 --shards 50 --nodes 3 --compaction-percent 0 --load-percent 80 --seconds 12 --iops 16000"
	result := RunLoad(parseLoadCase(t, arguments), Options{}, nil)
	require.Greater(t, result.Peaks.LogUsage, 0.5)
	require.Less(t, result.Peaks.LogUsage, 0.8)
	require.Less(t, result.Peaks.Debt, 0.7)
}

func TestOverloadsKeepAllPromises(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{
		"--limit disks --row-bytes 1000 --seconds 6",
		"--limit disks --row-bytes 1000 --target-rate 500 --nodes 3 --shards 6",
		"--limit disks --row-bytes 8000 --target-rate 200 --load-percent 100 --nodes 3 --shards 6",
		"--limit disks --row-bytes 1048576 --disk-kib-s 64000 --seconds 5 --nodes 3 --shards 6",
		"--limit disks --row-bytes 1048576 --reads --seconds 8 --nodes 3 --shards 6",
		"--limit shard --row-bytes 65536 --target-rate 100 --load-percent 500 --deadline-ms 1000 --seconds 10",
		"--limit shard --row-bytes 16 --seconds 4", // The event log has most of the bytes.
		"--limit link --row-bytes 1000 --target-rate 500 --seconds 5 --lock-timeout-ms 20",
		"--limit link --row-bytes 8000 --reads --target-rate 500 --load-percent 500 --seconds 3",
		"--limit link --row-bytes 16 --reads --link-kib-s 400 --seconds 3 --lock-timeout-ms 500 --nodes 3 --shards 6 --loops 1",
		"--limit link --row-bytes 1048576 --seconds 10 --deadline-ms 5000 --shards 50 --loops 4", // Followers keep few such entries in memory.
		"--limit link --row-bytes 1048576 --reads --load-percent 500 --seconds 10 --deadline-ms 5000 --shards 7 --loops 4",
		"--limit cpu --row-bytes 1048576 --reads --load-percent 500 --seconds 5 --deadline-ms 5000 --nodes 7",
		"--limit cpu --row-bytes 16 --target-rate 500 --seconds 5 --nodes 3 --shards 6 --loops 1",
		"--limit cpu --row-bytes 8000 --reads --target-rate 500 --load-percent 50 --seconds 5 --nodes 3 --shards 6 --loops 1",
		"--limit cpu --row-bytes 16 --reads --target-rate 500 --load-percent 500 --deadline-ms 1000 --seconds 3 --nodes 3 --shards 6 --loops 1",
		"--limit row --row-bytes 1000 --load-percent 500 --seconds 3 --nodes 3 --shards 6",
	} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			load := parseLoadCase(t, arguments)
			result := RunLoad(load, Options{}, nil)
			require.NoError(t, result.Err())
			require.NotZero(t, result.Cycles.Count)
			if load.LoadPercent > 100 && load.Limit != LimitRow {
				require.Greater(t, result.Utilization, 0.5, "the limiting resource was mostly idle")
			}
		})
	}
}

func TestLoadWithoutEnoughDiskForItsLogFails(t *testing.T) {
	t.Parallel()
	load := parseLoadCase(t, "--row-bytes 8000 --target-rate 200 --load-percent 50 --seconds 2")
	w := load.newWorld(Options{})
	run := &loadRun{loadTraffic: w.startLoadTraffic(&load), result: &LoadResult{Capacity: 2000, Offered: 2000}}
	run.samplePeriodically()
	for _, n := range w.nodes {
		n.resources.disk.appendToLog(0, make([]byte, 2*n.resources.disk.maxLogBytes), nil)
	}
	run.runOverload()
	var findings []string
	for _, violation := range w.violations {
		findings = append(findings, string(violation.Promise))
	}
	require.Subset(t, findings, []string{string(ResourceLimit), string(Goodput)})
}

func TestDrawnLoadCasesReplayFromTheirFlags(t *testing.T) {
	for seed := range uint64(100) {
		load := drawLoadCase(seed)
		require.Equal(t, load, parseLoadCase(t, load.String()))
	}
}
