package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
)

func newClusterUpCommand() *cobra.Command {
	var options localcluster.Options
	command := &cobra.Command{
		Use:   "up --nodes N --shards S --data-dir DIR",
		Short: "Run a cluster of node processes on this machine until interrupted",
		Long: `Starts node processes on free loopback ports, writes DIR/cluster.yaml, and prints a line
that starts with "ready" once every shard serves. SIGINT or SIGTERM stops all nodes.
An existing DIR is reopened with its data and its cluster.yaml.

Node i keeps its files and node.pid in DIR/node<i>, and logs to DIR/node<i>.log.
A node that exits is reported, and can be restarted with "edgechase node".`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runClusterUp(command, options) },
	}
	registerLocalClusterFlags(command, &options)
	return command
}

func runClusterUp(command *cobra.Command, options localcluster.Options) (err error) {
	detachStderr(command)
	options.OnUnexpectedExit = func(exit localcluster.UnexpectedExit) {
		command.PrintErrf("node %[1]d exited (%[2]s); see %[3]s/node%[1]d.log. To restart it:\n"+
			"  edgechase node --config %[3]s/cluster.yaml --id %[1]d --data-dir %[3]s/node%[1]d\n",
			exit.Node, exit.Status, options.Directory)
	}
	cluster, err := localcluster.Open(options)
	if err != nil {
		return classifyLocalClusterError(err)
	}
	requireCleanup(command)
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err := startUntilReady(command, cluster); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(command.OutOrStdout(), "ready nodes=%d shards=%d config=%s\n",
		len(cluster.Config.Nodes), cluster.Config.ShardCount, cluster.ConfigPath); err != nil {
		return err
	}
	<-command.Context().Done()
	return nil
}

// startUntilReady keeps the nodes of an unfinished restore running, so that it can be repeated,
// and those of an existing cluster.yaml without data, so that an operator can create its shards.
func startUntilReady(command *cobra.Command, cluster *localcluster.Cluster) error {
	const pollInterval = 200 * time.Millisecond
	err := cluster.StartAllNodes(command.Context())
	if !errors.Is(err, localcluster.ErrRestoreIncomplete) && !errors.Is(err, replication.ErrNotCreated) {
		return err
	}
	command.PrintErrf("waiting: %v, with --config %s\n", err, cluster.ConfigPath)
	for cluster.WaitUntilReady(command.Context()) != nil && command.Context().Err() == nil {
		time.Sleep(pollInterval)
	}
	return command.Context().Err()
}
