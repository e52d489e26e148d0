package cli

import (
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
)

func newClusterCheckCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "check --config FILE",
		Short: "Validate a configuration and print it with all defaults filled in",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return usageError{err}
			}
			return cluster.WriteYAML(command.OutOrStdout())
		},
	}
	registerConfigFlag(command, &configPath)
	return command
}
