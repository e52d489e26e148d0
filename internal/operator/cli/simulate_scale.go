package cli

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/harness/sim"
)

func newSimulateScaleCommand() *cobra.Command {
	scale := sim.NewScaleCase()
	var hasTimeline, isTraced, isJSON bool
	command := &cobra.Command{
		Use:   "scale [--nodes N] [--shards N] [--rate N] [--faults LIST]",
		Short: "Run the workload gollard with faults on up to 1,000 simulated nodes",
		Long: "Starts the load on a cold cluster, and then injects a power loss, a pause, a half-and-half partition and slow nodes.\n" +
			"The exit status is 1 if the oracle or verify finds a violation.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := scale.Validate(); err != nil {
				return usageError{err}
			}
			var options sim.Options
			var timeline io.Writer
			if isTraced {
				options.Trace = command.OutOrStdout()
			}
			if hasTimeline {
				timeline = command.ErrOrStderr()
			}
			result := sim.RunScale(scale, options, timeline)
			return errors.Join(writeReport(command.OutOrStdout(), &result, isJSON), result.Err())
		},
	}
	flags := command.Flags()
	scale.DefineFlags(flags)
	flags.BoolVar(&hasTimeline, "timeline", false, "print a line for each simulated second to standard error")
	flags.BoolVar(&isTraced, "trace", false, "print the calls, messages and lock events")
	flags.BoolVar(&isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("trace", "json")
	return command
}
