package cli

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

// maxStartAtAge bounds how far in the past --start-at may be. The missed arrivals start at once.
const maxStartAtAge = time.Minute

// loadFlags are the flags of every command that sends load.
type loadFlags struct {
	options   bench.Options
	tracePath string
	startAt   string
}

// registerWorkload adds the flags that select a generated workload.
func (f *loadFlags) registerWorkload(command *cobra.Command) {
	flags, selected := command.Flags(), &f.options.Workload
	flags.StringVar(&selected.Name, "workload", "gollard", "one of "+strings.Join(workload.GetNames(), ", "))
	flags.Float64Var(&selected.Rate, "rate", 1000, "transactions per second, summed over all parts")
	flags.DurationVar(&selected.Duration, "duration", 10*time.Second, "how long transactions keep arriving")
	flags.Uint64Var(&selected.Seed, "seed", 1, "random seed; equal flags give equal transactions")
	flags.StringToStringVar(&selected.Parameters, "param", nil, "workload parameter, as `name=value`; repeatable")
	flags.Var(&f.options.Part, "part", "send only part I of N of the load, with I from 1")
}

func (f *loadFlags) register(command *cobra.Command) {
	f.registerWorkload(command)
	flags := command.Flags()
	flags.StringVar(&f.tracePath, "trace", "", "run the trace in `FILE` instead of a workload; - is standard input")
	flags.StringVar(&f.startAt, "start-at", "", "start the schedule at `TIME`: RFC 3339, or Unix seconds")
	flags.StringVar(&f.options.ResultsPath, "results", "", "write one JSON line per transaction to `FILE`")
	flags.StringVar(&f.options.HistoryPath, "history", "", "record every call and reply in `FILE`, for verify")
	flags.IntVar(&f.options.Workload.ClientCount, "clients", 0, "run a closed loop of `N` clients, summed over all parts, instead of --rate; "+
		"for uniform, ledger, hot-account, orders and the contention workloads")
	flags.BoolVar(&f.options.DisableShardAffinity, "no-shard-affinity", false, "begin each transaction on a random node, not on the leader of its first key")
	flags.BoolVar(&f.options.Pipeline, "pipeline", false, "send the steps that no sleep or barrier separates as one call, the commit included; "+
		"a lock with a timeout or a cancel keeps its own call")
	flags.BoolVar(&f.options.Idempotent, "idempotent", false, "like --pipeline, and send each transaction of one call and without a deadline "+
		"as a unary call with an idempotency key, until it has a result")
	flags.Float64Var(&f.options.DuplicateShare, "duplicate-share", 0.05, "with --idempotent, send this `SHARE` of the calls twice at once")
	flags.DurationVar(&f.options.DrainTimeout, "drain-timeout", 0, "abandon transactions that are open this long after the last arrival (default: never)")
	flags.DurationSliceVar(&f.options.FaultTimes, "fault-at", nil, "exempt the 10 s from these `TIMES` of the run, such as 30s,2m, from the check of a sustained rate")
	flags.DurationVar(&f.options.Snapshots.SumInterval, "snapshot-interval", 0, "also sum all rows in a snapshot at this interval (default: never)")
	flags.Float64Var(&f.options.Snapshots.ListingRate, "listing-rate", 0, "also list 100 rows of one tag in this many snapshots per second")
	flags.BoolVar(&f.options.Snapshots.AreListingsUntagged, "untagged-listings", false, "make each listing of --listing-rate cover all shards")
	flags.BoolVar(&f.options.ReadsChanges, "changes", false, "also record two consumers of the change feed in the history, which restart from their cursors; "+
		"chaos also keeps an archive, and restores it")
	command.MarkFlagsMutuallyExclusive("clients", "rate")
	for _, name := range []string{"workload", "rate", "clients", "param"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
}

// validate reports the usage errors that do not depend on the cluster.
func (f *loadFlags) validate() error { return f.validateForShards(1) }

func (f *loadFlags) validateForShards(shardCount int) error {
	if f.options.DrainTimeout < 0 {
		return usageError{fmt.Errorf("--drain-timeout %v is negative", f.options.DrainTimeout)}
	}
	if share := f.options.DuplicateShare; !(share >= 0 && share <= 1) {
		return usageError{fmt.Errorf("--duplicate-share %v must be 0 to 1", share)}
	}
	if f.options.ReadsChanges && f.options.HistoryPath == "" {
		return usageError{errors.New("--changes requires --history")}
	}
	const maxListingRate = 100_000
	if snapshots := f.options.Snapshots; snapshots.SumInterval < 0 || !(snapshots.ListingRate >= 0 && snapshots.ListingRate <= maxListingRate) {
		return usageError{fmt.Errorf("--snapshot-interval %v must not be negative, and --listing-rate %v must be 0 to %d",
			snapshots.SumInterval, snapshots.ListingRate, maxListingRate)}
	}
	var sourceErr error
	if f.tracePath == "" {
		_, sourceErr = workload.New(f.options.Workload, shardCount, f.options.Part)
	} else if f.tracePath != "-" {
		_, sourceErr = os.Stat(f.tracePath)
	}
	if err := errors.Join(sourceErr, f.parseStartAt(), f.checkOutputPaths()); err != nil {
		return usageError{err}
	}
	return nil
}

func (f *loadFlags) parseStartAt() error {
	if f.startAt == "" {
		return nil
	}
	start, err := time.Parse(time.RFC3339Nano, f.startAt)
	if seconds, floatErr := strconv.ParseFloat(f.startAt, 64); floatErr == nil && math.Abs(seconds) < math.MaxUint32 {
		start = time.UnixMicro(int64(seconds * 1e6))
	} else if err != nil {
		return fmt.Errorf("--start-at %q is neither an RFC 3339 time nor Unix seconds", f.startAt)
	}
	if time.Since(start) > maxStartAtAge {
		return fmt.Errorf("--start-at %q is more than %v in the past", f.startAt, maxStartAtAge)
	}
	f.options.StartAt = start
	return nil
}

// checkOutputPaths refuses a missing directory, and an output that would overwrite the trace or the other output.
func (f *loadFlags) checkOutputPaths() error {
	usedPaths := []string{f.tracePath}
	for _, path := range []string{f.options.ResultsPath, f.options.HistoryPath} {
		if path == "" || path == os.DevNull {
			continue
		}
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("output file %q: %w", path, err)
		}
		for _, used := range usedPaths {
			if isSameFile(path, used) {
				return fmt.Errorf("--trace, --results and --history must be different files; %q is used twice", path)
			}
		}
		usedPaths = append(usedPaths, path)
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, _ := os.Stat(firstPath)
	second, _ := os.Stat(secondPath)
	return filepath.Clean(firstPath) == filepath.Clean(secondPath) || os.SameFile(first, second)
}

// run sends the load to cluster, or to PostgreSQL if cluster is nil.
func (f *loadFlags) run(command *cobra.Command, cluster *config.Cluster) (bench.Summary, error) {
	shardCount := config.DefaultShardCount
	if f.options.Pipeline = f.options.Pipeline || f.options.Idempotent; cluster != nil {
		shardCount = cluster.ShardCount
	} else if f.options.Snapshots != (bench.SnapshotOptions{}) || f.options.Pipeline || f.options.ReadsChanges {
		return bench.Summary{}, usageError{errors.New("--pipeline, --idempotent, --changes, --snapshot-interval and --listing-rate require --config")}
	}
	if err := f.validateForShards(shardCount); err != nil {
		return bench.Summary{}, err
	}
	options := f.options
	options.Cluster, options.Progress = cluster, command.ErrOrStderr()
	if f.tracePath == "-" {
		options.Trace = command.InOrStdin()
	} else if f.tracePath != "" {
		file, err := os.Open(f.tracePath)
		if err != nil {
			return bench.Summary{}, usageError{err}
		}
		defer file.Close()
		options.Trace = file
	}
	requireCleanup(command)
	summary, err := bench.Run(command.Context(), options)
	if errors.As(err, new(*trace.Error)) {
		err = usageError{err}
	}
	return summary, err
}
