package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/placement"
)

func newCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --config FILE",
		Short: "Create the empty shards of a new cluster, once",
		Long: `Waits until every node runs, creates the shards, and waits until they are healthy. Nodes serve nothing before.
It continues an interrupted creation, and fails if the cluster has already been created.

Run it by hand, never from a start script: nodes that start without their data volumes look like a new cluster.`,
	}
	bindOperation(command, func(ctx context.Context, operator *placement.Operator) (*placement.View, string, error) {
		view, err := operator.CreateCluster(ctx)
		return view, "created: all shards serve", err
	})
	return command
}
