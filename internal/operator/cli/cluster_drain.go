package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain --config FILE --node ID[,ID...]",
		Short: "Move all replicas off nodes",
		Long: `Marks the nodes as drained in FILE and moves their replicas to the other nodes. No transaction ends.
A drained node still coordinates its clients' transactions until SIGTERM. A restart needs no drain.`,
	}
	values := command.Flags().UintSlice("node", nil, "`IDs` of the nodes")
	isUndo := command.Flags().Bool("undo", false, "clear the mark and move replicas back to the nodes")
	requireFlags(command, "node")
	bindMoveOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		ids, err := parseNodeIDs(*values)
		if err != nil {
			return nil, "", err
		}
		view, err := operator.SetDrained(ctx, ids, !*isUndo)
		if *isUndo {
			return view, fmt.Sprintf("nodes %v host replicas again", ids), err
		}
		return view, fmt.Sprintf(`drained nodes %v: stop them with SIGTERM, then run "cluster remove-node"`, ids), err
	})
	return command
}
