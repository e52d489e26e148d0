package cli

import (
	"context"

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
		Short: "Show the hottest rows, their root blockers and the deepest wait chains, or the causes of past waits",
		Args:  cobra.NoArgs,
	}
	period, flags := admin.Period{End: explain.MaxTimestamp}, command.Flags()
	flags.Func("since", "sum the waits that ended from `TIME` on, by class and key prefix: RFC 3339, or a duration before now such as 15m", bindTimeFlag(&period.Start))
	flags.Func("until", "sum the waits that ended before `TIME`", bindTimeFlag(&period.End))
	requireOrderedTimes(command, &period.Start, &period.End)
	bindLimitedReport(command, func(ctx context.Context, client *admin.Client, limit int) commandReport {
		if flags.Changed("since") || flags.Changed("until") {
			return explain.SumPastWaits(ctx, client, period, limit)
		}
		return explain.GetContention(ctx, client, limit)
	})
	return command
}
