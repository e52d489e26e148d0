package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/node"
)

func init() { registerCommand(newNodeCommand) }

type nodeFlags struct {
	options   node.Options
	logLevel  slog.Level
	logsJSON  bool
	lostNodes []uint
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	command := &cobra.Command{
		Use:   "node --config FILE --id I --data-dir DIR",
		Short: "Run one node",
		Long: `Run one node until SIGINT or SIGTERM, then hand its clients and shard leaderships to
other nodes and exit. The node list is reloaded when FILE changes, or on SIGHUP.

An --unsafe flag acts only if the previous start with DIR did not have it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runNode(command) },
	}
	flags := command.Flags()
	registerConfigFlag(command, &f.options.ConfigPath)
	flags.Uint32Var((*uint32)(&f.options.Node), "id", 0, "`ID` of this node in the configuration")
	flags.StringVar(&f.options.DataDirectory, "data-dir", "", "`DIR` for this node's files; created if missing")
	flags.DurationVar(&f.options.DrainTimeout, "drain-timeout", 2*time.Minute, "longest wait for open transactions at shutdown")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	flags.BoolVar(&f.logsJSON, "log-json", false, "log JSON lines instead of key=value text")
	flags.UintSliceVar(&f.lostNodes, "unsafe-lost-nodes", nil,
		"recover without waiting for these dead node `IDs`; if this node's disk is old or empty, acknowledged commits can be lost")
	flags.BoolVar(&f.options.Override.ForceQuorum, "unsafe-force-quorum", false,
		"also revive shards whose majority is in --unsafe-lost-nodes; commits held only by those nodes are lost")
	flags.BoolVar(&f.options.Override.AcceptDataLoss, "unsafe-accept-data-loss", false,
		"restart the shards that are stopped for lost data from their best remaining copy, or empty; acknowledged commits can be lost")
	registerDiskCapFlags(flags, &f.options.DiskCaps)
	requireFlags(command, "id", "data-dir")
	return command
}

// completeOptions loads the configuration and checks the flags against it.
func (f *nodeFlags) completeOptions() (err error) {
	options := &f.options
	if options.Cluster, err = config.LoadWithPlacement(options.ConfigPath); err != nil {
		return err
	}
	switch {
	case !options.IsListed():
		return fmt.Errorf("--id %d is not a node of %s", options.Node, options.ConfigPath)
	case options.DataDirectory == "":
		return errors.New("--data-dir must not be empty")
	case options.DrainTimeout < 0:
		return fmt.Errorf("--drain-timeout %s must not be negative", options.DrainTimeout)
	case options.Override.ForceQuorum && len(f.lostNodes) == 0:
		return errors.New("--unsafe-force-quorum requires --unsafe-lost-nodes")
	}
	for _, id := range f.lostNodes {
		if id == 0 || id > model.MaxNodeID || model.NodeID(id) == options.Node {
			return fmt.Errorf("--unsafe-lost-nodes: %d is not the ID of another node", id)
		}
		options.Override.LostNodes = append(options.Override.LostNodes, model.NodeID(id))
	}
	return nil
}

func (f *nodeFlags) runNode(command *cobra.Command) error {
	detachStderr(command)
	if err := f.completeOptions(); err != nil {
		return usageError{err}
	}
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	defer signal.Stop(reload)
	f.options.Reload = reload
	f.options.Logger = node.NewLogger(command.ErrOrStderr(), f.logLevel, f.logsJSON).With("node", f.options.Node)
	node.TuneRuntime(f.options.Cluster, f.options.Node)
	requireCleanup(command)
	err := node.RunWithStopTimeout(command.Context(), f.options)
	if errors.Is(err, node.ErrForeignDirectory) {
		return usageError{err}
	}
	return err
}
