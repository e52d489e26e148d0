package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/harness/sim"
)

const defaultGraphRunCount = 500

type simulateGraphsFlags struct {
	search           sim.GraphSearch
	replayedCase     string
	isTraced, isJSON bool
}

func newSimulateGraphsCommand() *cobra.Command {
	var f simulateGraphsFlags
	command := &cobra.Command{
		Use:   "graphs [--seed N --runs N | --replay CASE [--trace]]",
		Short: "Search for wait-for graphs that cost many messages or are broken late",
		Long: "Forms one wait-for graph per simulated run, mutates the most expensive ones, and prints the worst of each shape.\n" +
			"The exit status is 1 if a run violates a promise or the detector's message bound.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flag("replay").Changed {
				return f.replayCase(command.OutOrStdout())
			}
			return f.runSearch(command)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&f.search.Seed, "seed", 1, "seed of the search")
	flags.Uint64Var(&f.search.RunCount, "runs", defaultGraphRunCount, "number of graphs")
	flags.IntVar(&f.search.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of parallel runs")
	flags.StringVar(&f.replayedCase, "replay", "", "run one `CASE`, as a search prints it")
	flags.BoolVar(&f.isTraced, "trace", false, "with --replay, print the faults, calls, messages and lock events")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("replay", "runs")
	command.MarkFlagsMutuallyExclusive("replay", "seed")
	command.MarkFlagsMutuallyExclusive("trace", "json")
	return command
}

func (f *simulateGraphsFlags) replayCase(output io.Writer) error {
	graph, err := sim.ParseGraphCase(f.replayedCase)
	if err != nil {
		return usageError{fmt.Errorf("--replay: %w", err)}
	}
	buffered, options := bufio.NewWriter(output), sim.Options{Verify: true}
	if f.isTraced {
		options.Trace = buffered
	}
	result := sim.RunGraph(graph, options)
	return errors.Join(writeReport(buffered, &result, f.isJSON), buffered.Flush(), result.Err())
}

func (f *simulateGraphsFlags) runSearch(command *cobra.Command) error {
	if f.isTraced {
		return usageError{errors.New("--trace requires --replay")}
	}
	if err := checkSimulationCounts(f.search.RunCount, f.search.WorkerCount); err != nil {
		return err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
	f.search.OnFailure = func(err error) { fmt.Fprintln(command.ErrOrStderr(), err) }
	summary := sim.SearchGraphs(command.Context(), f.search)
	return cmp.Or(writeReport(command.OutOrStdout(), &summary, f.isJSON), summary.Err(), command.Context().Err())
}
