package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait --config FILE",
		Short: "Wait until any one node may be stopped",
		Long: `Waits until every node that is not drained runs, every replica has recovered and caught up, and no shard
is moving or in a restore. It sends the node list of FILE to nodes that missed a change.
Run it before each step of a rolling restart.`,
	}
	bindOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		view, err := operator.WaitUntilReady(ctx)
		if !operator.IsFaultTolerant() {
			return view, "healthy, but with fewer than 3 active nodes: stopping one stops its shards", err
		}
		return view, "healthy: any one node may be stopped", err
	})
	return command
}
