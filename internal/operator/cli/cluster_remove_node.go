package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newRemoveNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-node --config FILE --node ID[,ID...]",
		Short: "Remove stopped or dead nodes",
		Long: `Recreates on other nodes any replicas that the nodes still had, and then removes the nodes from FILE
and from the running nodes' lists. It refuses a node that runs: use "cluster drain" and stop it first.`,
	}
	values := command.Flags().UintSlice("node", nil, "`IDs` of the nodes")
	requireFlags(command, "node")
	bindMoveOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		ids, err := parseNodeIDs(*values)
		if err != nil {
			return nil, "", err
		}
		view, err := operator.RemoveNodes(ctx, ids)
		return view, fmt.Sprintf("removed nodes %v", ids), err
	})
	return command
}
