package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/harness/sim"
)

const (
	defaultLoadRunCount = 40
	// These two are lower than for other simulations, because a run with large rows can take gigabytes.
	loadGCPercent, defaultLoadWorkerCount = 100, 4
)

type simulateLoadFlags struct {
	load                          sim.LoadCase
	hasTimeline, isTraced, isJSON bool
}

func newSimulateLoadCommand() *cobra.Command {
	f := simulateLoadFlags{load: sim.NewLoadCase()}
	command := &cobra.Command{
		Use:   "load [--limit RESOURCE] [--row-bytes N] [--reads] [--load-percent N]",
		Short: "Overload a simulated cluster with limited disks, links or CPU",
		Long: "Measures the capacity of a simulated cluster, offers it a multiple of that beside cycles and small transactions,\n" +
			"and waits for it to recover. The exit status is 1 after a violation, an election, memory or a log beyond its limit,\n" +
			"goodput below 85% of the capacity, or a slow recovery.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runCase(command) },
	}
	flags := command.Flags()
	f.load.DefineFlags(flags)
	flags.BoolVar(&f.hasTimeline, "timeline", false, "print a line for each simulated second to standard error")
	flags.BoolVar(&f.isTraced, "trace", false, "print the messages and lock events")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("trace", "json")
	command.AddCommand(newSimulateLoadSearchCommand())
	return command
}

func newSimulateLoadSearchCommand() *cobra.Command {
	var search sim.LoadSearch
	command := &cobra.Command{
		Use:   "search [--seed N] [--runs N]",
		Short: "Search for loads that break a promise",
		Long:  "Runs one random case of `simulate load` per seed, and prints its figures. The exit status is 1 if a case fails.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkSimulationCounts(search.RunCount, search.WorkerCount); err != nil {
				return err
			}
			defer debug.SetGCPercent(debug.SetGCPercent(loadGCPercent))
			var writeErr error
			search.OnResult = func(result *sim.LoadResult) {
				writeErr = cmp.Or(writeErr, result.WriteText(command.OutOrStdout()))
				if err := result.Err(); err != nil {
					fmt.Fprintln(command.ErrOrStderr(), err)
				}
			}
			summary := sim.SearchLoads(command.Context(), search)
			return cmp.Or(writeErr, summary.WriteText(command.OutOrStdout()), summary.Err(), command.Context().Err())
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&search.FirstSeed, "seed", 1, "seed of the first case")
	flags.Uint64Var(&search.RunCount, "runs", defaultLoadRunCount, "number of cases, with consecutive seeds")
	flags.IntVar(&search.WorkerCount, "workers", min(runtime.GOMAXPROCS(0), defaultLoadWorkerCount), "number of parallel runs")
	return command
}

func (f *simulateLoadFlags) runCase(command *cobra.Command) error {
	if err := f.load.Validate(); err != nil {
		return usageError{err}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(loadGCPercent))
	var options sim.Options
	var timeline io.Writer
	if f.isTraced {
		options.Trace = command.OutOrStdout()
	}
	if f.hasTimeline {
		timeline = command.ErrOrStderr()
	}
	result := sim.RunLoad(f.load, options, timeline)
	return errors.Join(writeReport(command.OutOrStdout(), &result, f.isJSON), result.Err())
}
