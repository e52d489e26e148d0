package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newFinalizeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize-upgrade --config FILE",
		Short: "Raise the cluster version after every node has been upgraded",
		Long: `Makes the nodes use the formats of their new release. Until then, any node can return to the previous release.
Afterwards none can. Every listed node must run. If the command is interrupted, run it again.`,
	}
	bindOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		active, err := operator.FinalizeUpgrade(ctx)
		return nil, fmt.Sprintf("cluster version %d is active", active), err
	})
	return command
}
