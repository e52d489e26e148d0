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
	"github.com/edgechase/edgechase/internal/server/node"
)

func init() { registerCommand(newNodeCommand) }

var removedNodeFlags = []string{"unsafe-lost-nodes", "unsafe-force-quorum", "unsafe-accept-data-loss"}

type nodeFlags struct {
	options  node.Options
	logLevel slog.Level
	logsJSON bool
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	command := &cobra.Command{
		Use:   "node --config FILE --id I --data-dir DIR",
		Short: "Run one node",
		Long: `Run one node until SIGINT or SIGTERM, then hand its clients and shard leaderships to
other nodes and exit. The node list is reloaded when FILE changes, or on SIGHUP.`,
		Args: cobra.MatchAll(refuseRemovedNodeFlags, cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error { return f.runNode(command) },
	}
	flags := command.Flags()
	registerConfigFlag(command, &f.options.ConfigPath)
	flags.Uint32Var((*uint32)(&f.options.Node), "id", 0, "`ID` of this node in the configuration")
	flags.StringVar(&f.options.DataDirectory, "data-dir", "", "`DIR` for this node's files; created if missing")
	flags.DurationVar(&f.options.DrainTimeout, "drain-timeout", 2*time.Minute, "longest wait for open transactions at shutdown")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	flags.BoolVar(&f.logsJSON, "log-json", false, "log JSON lines instead of key=value text")
	for _, name := range removedNodeFlags {
		flags.String(name, "", "")
		flags.Lookup(name).Hidden, flags.Lookup(name).NoOptDefVal = true, "true"
	}
	registerDiskCapFlags(flags, &f.options.DiskCaps)
	requireFlags(command, "id", "data-dir")
	return command
}

func refuseRemovedNodeFlags(command *cobra.Command, _ []string) error {
	for _, name := range removedNodeFlags {
		if command.Flags().Changed(name) {
			return fmt.Errorf(`--%s no longer exists: start the node without it, and run "edgechase recover --config FILE --lost-nodes LIST"`, name)
		}
	}
	return nil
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
