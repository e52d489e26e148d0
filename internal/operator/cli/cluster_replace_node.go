package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newReplaceNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-node --config FILE --node ID --host HOST[:PORT]",
		Short: "Give a dead node's ID and replicas to a machine with another address",
		Long: `Changes the addresses of a stopped node in FILE, and sends the node list to the running nodes.
The new machine starts with an empty data directory. The old one must never start again.`,
	}
	var machine machineFlags
	machine.register(command, "`ID` of the dead node")
	requireFlags(command, "node")
	bindOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		node, err := machine.buildNode()
		if err == nil {
			err = operator.ReplaceNode(ctx, node)
		}
		return nil, fmt.Sprintf(`node %d is now at %s: start it with a copy of the configuration, then run "cluster rebalance"`,
			node.ID, node.PeerAddress), err
	})
	return command
}
