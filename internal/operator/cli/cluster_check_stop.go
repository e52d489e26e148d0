package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newCheckStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-stop --config FILE --node ID",
		Short: "Exit with status 1 if stopping or restarting a node would stop shards",
		Long: `Checks that each shard of the node keeps a majority of usable replicas without it. Unlike "cluster wait",
it answers at once, and also while other nodes are down.`,
	}
	value := command.Flags().Uint("node", 0, "`ID` of the node")
	requireFlags(command, "node")
	bindOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		ids, err := parseNodeIDs([]uint{*value})
		if err == nil {
			err = operator.CheckStop(ctx, ids[0])
		}
		return nil, fmt.Sprintf("stopping node %d stops no shard", *value), err
	})
	return command
}
