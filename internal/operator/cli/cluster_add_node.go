package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-node --config FILE --host HOST[:PORT]",
		Short: "Add a machine to a running cluster",
		Long: `Adds a node to FILE, issues its certificate with ca.key, and sends the node list to the running nodes.
The new node gets replicas from "cluster rebalance", once it runs.`,
	}
	var machine machineFlags
	machine.register(command, "`ID` of the new node (default: one above the highest ever used)")
	bindOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		node, err := machine.buildNode()
		if err == nil {
			node.ID, err = operator.AddNode(ctx, node)
		}
		return nil, fmt.Sprintf(`added node %d: start it with a copy of the configuration, then run "cluster rebalance"`,
			node.ID), err
	})
	return command
}
