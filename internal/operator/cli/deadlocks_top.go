package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const defaultTopPeriod = "1h"

func newDeadlocksTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top --config FILE",
		Short: "Count past deadlocks by the classes and key prefixes of their waits; by default those of the last " + defaultTopPeriod,
		Args:  cobra.NoArgs,
	}
	filter := registerFilterFlags(command, "with a member whose")
	bindLimitedReport(command, func(ctx context.Context, client *admin.Client, limit int) *explain.DeadlockCauses {
		if !command.Flags().Changed("since") && !command.Flags().Changed("until") {
			filter.Start, _ = explain.ParseTime(defaultTopPeriod) // It is a valid duration.
		}
		return startSearch(command, client).SumDeadlocks(ctx, *filter, limit)
	})
	return command
}
