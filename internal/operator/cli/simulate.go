package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/harness/sim"
)

const (
	// minRunsForCoverage is the run count from which an unreached coverage counter is a failure.
	minRunsForCoverage   = 1000
	maxSimulationWorkers = 1024
	// simulationGCPercent trades memory for speed: a run's live heap is a few MiB.
	simulationGCPercent = 800
)

func init() { registerCommand(newSimulateCommand) }

func newSimulateCommand() *cobra.Command {
	var suite sim.Suite
	var isTraced, isJSON bool
	command := &cobra.Command{
		Use:   "simulate [--seed N] [--runs N | --trace]",
		Short: "Run the engine under simulated faults and check every promise",
		Long: "Runs whole clusters in simulated time. Each seed selects a cluster, a workload and faults, and always\n" +
			fmt.Sprintf("gives the same run. The exit status is 1 if a run fails, or if %d or more runs miss a coverage counter.", minRunsForCoverage),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isTraced {
				return traceSimulation(command.OutOrStdout(), suite.FirstSeed)
			}
			return runSimulations(command, suite, isJSON)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&suite.FirstSeed, "seed", 1, "seed of the first run")
	flags.Uint64Var(&suite.RunCount, "runs", minRunsForCoverage, "number of runs, with consecutive seeds")
	flags.IntVar(&suite.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of parallel runs")
	flags.BoolVar(&isTraced, "trace", false, "run one seed, and print its faults, calls, messages and lock events")
	flags.BoolVar(&isJSON, "json", false, "print the summary as JSON")
	command.MarkFlagsMutuallyExclusive("trace", "runs")
	command.MarkFlagsMutuallyExclusive("trace", "json")
	command.AddCommand(newSimulateGraphsCommand(), newSimulateLoadCommand(), newSimulateScaleCommand())
	return command
}

func traceSimulation(output io.Writer, seed uint64) error {
	buffered := bufio.NewWriter(output)
	result := sim.Run(seed, sim.Options{Verify: true, Trace: buffered})
	var err error
	if result.Report != nil {
		err = result.Report.WriteText(buffered)
	}
	return errors.Join(err, buffered.Flush(), result.Err())
}

func checkSimulationCounts(runCount uint64, workerCount int) error {
	if runCount == 0 {
		return usageError{errors.New("--runs is 0; expected at least 1")}
	}
	if workerCount < 1 || workerCount > maxSimulationWorkers {
		return usageError{fmt.Errorf("--workers is %d; expected 1 to %d", workerCount, maxSimulationWorkers)}
	}
	return nil
}

func runSimulations(command *cobra.Command, suite sim.Suite, isJSON bool) error {
	if err := checkSimulationCounts(suite.RunCount, suite.WorkerCount); err != nil {
		return err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
	suite.OnFailure = func(err error) { fmt.Fprintln(command.ErrOrStderr(), err) }
	summary := sim.RunSuite(command.Context(), suite)
	if !isJSON {
		writeSimulationSummary(command.OutOrStdout(), &summary)
	} else if err := writeEscapedJSON(command.OutOrStdout(), summary); err != nil {
		return err
	}
	if summary.FailedRuns > 0 {
		return fmt.Errorf("%d of %d runs failed", summary.FailedRuns, summary.Runs)
	}
	if unreached := summary.Coverage.ListUnreached(); len(unreached) > 0 && summary.Runs >= minRunsForCoverage {
		return fmt.Errorf("%d runs did not reach the coverage counters %q", summary.Runs, unreached)
	}
	return command.Context().Err()
}

func writeSimulationSummary(output io.Writer, summary *sim.Summary) {
	for _, counter := range slices.Sorted(maps.Keys(summary.Coverage)) {
		fmt.Fprintf(output, "%12d  %s\n", summary.Coverage[counter], counter)
	}
	fmt.Fprintf(output, "runs: %d, failed: %d, deadlock aborts: %d, simulated time: %.0f s\n",
		summary.Runs, summary.FailedRuns, summary.DeadlockAborts, summary.SimulatedSeconds)
}
