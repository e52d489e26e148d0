package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("locks", "Show what transactions are waiting for", newLocksTopCommand())
	})
}

func newLocksTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top --config FILE",
		Short: "Show the hottest rows, their root blockers and the deepest wait chains",
		Args:  cobra.NoArgs,
	}
	limit := command.Flags().Int("limit", 10, "entries in each list")
	bindReport(command, func(client *admin.Client, _ []string) (commandReport, error) {
		if *limit < 1 {
			return nil, usageError{fmt.Errorf("--limit is %d; it must be positive", *limit)}
		}
		return explain.GetContention(command.Context(), client, *limit), nil
	})
	return command
}
