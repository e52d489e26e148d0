package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance --config FILE",
		Short: "Spread replicas and leaders evenly",
		Long: `Moves as few replicas as it can to spread them evenly over the nodes that are not drained,
which must all run, and each shard over different zones. The nodes then balance their leaders by themselves.
A replica is deleted only after its replacement has caught up. No transaction ends.`,
	}
	bindMoveOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		view, err := operator.Rebalance(ctx)
		return view, "balanced", err
	})
	return command
}
