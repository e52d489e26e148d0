package cli

import (
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/explain"
)

func newClusterCheckCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "check --config FILE",
		Short: "Validate a configuration and print it with all defaults filled in",
		Long: `Validates FILE and prints it with all defaults filled in. If the nodes have zones, it also asks them
for their replicas, and warns on standard error about shards that the loss of one zone would stop.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return usageError{err}
			}
			if err := explain.CheckZones(command.Context(), cluster); err != nil {
				command.PrintErrln("warning:", err)
			}
			return cluster.WriteYAML(command.OutOrStdout())
		},
	}
	registerConfigFlag(command, &configPath)
	return command
}
