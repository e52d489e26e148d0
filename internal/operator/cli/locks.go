package cli

import (
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/explain"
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
	bindLimitedReport(command, explain.GetContention)
	return command
}
