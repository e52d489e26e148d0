package cli

import (
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

func init() { registerCommand(newTraceCommand) }

func newTraceCommand() *cobra.Command {
	var load loadFlags
	var shardCount int
	command := &cobra.Command{
		Use:   "trace --workload NAME --rate R --duration D --seed N",
		Short: "Print a workload as a trace",
		Long:  "Print a workload as a trace.\n\nWorkloads and their default parameters:\n" + workload.DescribeAll(),
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			generator, err := workload.New(load.options.Workload, shardCount, load.options.Part)
			if err != nil {
				return usageError{err}
			}
			return trace.Write(command.Context(), command.OutOrStdout(), generator)
		},
	}
	load.registerWorkload(command)
	command.Flags().IntVar(&shardCount, "shards", config.DefaultShardCount, "shard count of the cluster that will run the trace")
	return command
}
