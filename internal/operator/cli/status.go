package cli

import (
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --config FILE",
		Short: "Show the health of nodes and shards; exit with status 1 if any has a problem",
		Args:  cobra.NoArgs,
	}
	bindReport(command, func(client *admin.Client, _ []string) (commandReport, error) {
		return explain.GetStatus(command.Context(), client), nil
	})
	return command
}
