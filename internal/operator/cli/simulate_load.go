package cli

import (
	"errors"
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/harness/sim"
)

// loadGCPercent is lower than simulationGCPercent, because queued rows can take gigabytes.
const loadGCPercent = 200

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
	flags.StringVar((*string)(&f.load.Limit), "limit", string(f.load.Limit), "limiting `RESOURCE`: disks, shard (one shard's disks), link, cpu or row")
	flags.BoolVar(&f.load.IsRead, "reads", false, "read the flood's rows instead of writing them")
	for _, parameter := range f.load.ListParameters() {
		flags.IntVar(parameter.Value, parameter.Name, *parameter.Value, parameter.Usage)
	}
	flags.BoolVar(&f.hasTimeline, "timeline", false, "print a line for each simulated second to standard error")
	flags.BoolVar(&f.isTraced, "trace", false, "print the messages and lock events")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("trace", "json")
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
