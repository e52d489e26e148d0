package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/edgechase/edgechase/internal/harness/chaos"
)

// defaultHistoryName is the history file of a command that owns the cluster's directory.
const defaultHistoryName = "load.history"

func init() { registerCommand(newChaosCommand) }

type chaosFlags struct {
	options    chaos.Options
	load       loadFlags
	faultNames []string
	isJSON     bool
}

func newChaosCommand() *cobra.Command {
	var f chaosFlags
	command := &cobra.Command{
		Use:   "chaos --nodes N --shards S --data-dir DIR --seed N --faults LIST",
		Short: "Run a new local cluster under load and faults, then verify its records",
		Long: `Creates a cluster in DIR, sends load, and injects faults that the seed selects. Then it reads
back every written row, stops the cluster and checks all promises. DIR keeps the event logs,
the history and faults.jsonl. A violated or unverified promise, a wrong balance, a node that
exits by itself, and a cluster that does not recover each fail the run.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runChaos(command) },
	}
	registerLocalClusterFlags(command, &f.options.Cluster)
	f.load.register(command)
	flags := command.Flags()
	flags.StringSliceVar(&f.faultNames, "faults", []string{"all"}, fmt.Sprintf("comma-separated `LIST` of %v, all, slow-nodes, or none", chaos.KnownKinds))
	flags.DurationVar(&f.options.FaultInterval, "fault-interval", 2*time.Second, "mean time from a recovery to the next fault")
	flags.DurationVar(&f.options.MaxFaultDuration, "fault-duration", 4*time.Second, "longest duration of a fault")
	flags.DurationVar(&f.options.CompletionTimeout, "completion-timeout",
		5*time.Minute, "fail if the load is still running this long after --duration")
	flags.UintVar(&f.options.LinkCaps.MbitPerSecond, "link-mbit-s", 0, "cap each node's peer and client traffic at this many Mbit per second, each way")
	flags.DurationVar(&f.options.LinkCaps.RoundTrip, "link-round-trip", 0, "add this round trip to each node's peer and client connections")
	flags.UintSliceVar((*[]uint)(&f.options.LinkCaps.Nodes), "link-cap-nodes", nil, "cap or delay only the links of these node `IDs`")
	flags.DurationVar(&f.options.SlowNode.Delay, "slow-delay", 150*time.Millisecond, "delay of slow-sends, and of each direction of slow-round-trip")
	flags.UintVar(&f.options.SlowNode.MbitPerSecond, "slow-mbit-s", 50, "Mbit per second of slow-link, each way")
	flags.BoolVar(&f.options.Overlap, "overlap", false, "add a kill, pause or partition of other nodes to each fault")
	flags.BoolVar(&f.isJSON, "json", false, "print the report as JSON")
	return command
}

// completeOptions derives the remaining options from the flags, and validates all of them.
func (f *chaosFlags) completeOptions(command *cobra.Command) (err error) {
	options, load := &f.options, &f.load.options
	if options.Kinds, err = chaos.ParseKinds(f.faultNames); err != nil {
		return fmt.Errorf("--faults: %w", err)
	}
	if err := options.Validate(); err != nil {
		return err
	}
	// --results and --history may name files in the new directory.
	if err := os.MkdirAll(options.Cluster.Directory, 0o750); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	load.HistoryPath = cmp.Or(load.HistoryPath, filepath.Join(options.Cluster.Directory, defaultHistoryName))
	load.AllowFaultOutcomes = true
	if err := f.load.validate(); err != nil {
		return err
	}
	if f.load.tracePath == "" || command.Flags().Changed("duration") {
		options.Duration = load.Workload.Duration
	}
	options.Seed = load.Workload.Seed
	options.HistoryPath, options.KeepsArchive = load.HistoryPath, load.ReadsChanges
	options.StartAt = load.StartAt
	options.Progress = command.ErrOrStderr()
	options.LoadArguments = f.listLoadArguments(command)
	options.LoadInput = command.InOrStdin()
	return nil
}

// listLoadArguments returns the load flags that were given, for the bench command.
func (f *chaosFlags) listLoadArguments(command *cobra.Command) (arguments []string) {
	var loadCommand cobra.Command
	new(loadFlags).register(&loadCommand)
	command.Flags().Visit(func(flag *pflag.Flag) {
		if loadCommand.Flag(flag.Name) != nil && flag.Name != "param" && flag.Name != "history" {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	for name, value := range f.load.options.Workload.Parameters {
		arguments = append(arguments, "--param", name+"="+value)
	}
	return arguments
}

func (f *chaosFlags) runChaos(command *cobra.Command) error {
	if err := f.completeOptions(command); err != nil {
		return usageError{err}
	}
	requireCleanup(command)
	report, err := chaos.Run(command.Context(), f.options)
	if errors.Is(err, chaos.ErrInvalidLoad) {
		return usageError{err}
	} else if err != nil {
		return classifyLocalClusterError(err)
	}
	return cmp.Or(writeReport(command.OutOrStdout(), report, f.isJSON), report.Err())
}
