package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/node"
)

func init() { registerCommand(newBenchCommand) }

type benchFlags struct {
	load       loadFlags
	configPath string
	isJSON     bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench --config FILE (--workload NAME --rate R --duration D --seed N | --trace FILE)",
		Short: "Send load through the public client",
		Long: "Send open-loop or closed-loop load through the public client, then read and check every written row.\n\n" +
			"Workloads and their default parameters:\n" + workload.DescribeAll(),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	f.load.register(command)
	flags, options := command.Flags(), &f.load.options
	flags.StringVar(&f.configPath, "config", "", configFlagUsage)
	flags.StringVar(&options.Postgres.URL, "postgres", "", "send the load to the PostgreSQL or CockroachDB server at `URL` instead")
	flags.Uint16Var(&options.Postgres.Connections, "postgres-connections", 0,
		"limit on open PostgreSQL transactions (default: all free connections)")
	flags.Uint16Var(&options.MaxNodes, "max-nodes", 0, "limit on the nodes to connect to (default: the client's, 512)")
	flags.BoolVar(&options.AllowFaultOutcomes, "allow-faults", false,
		"accept transactions that end as UNAVAILABLE, LOCK_LOST, OVERLOADED or OUTCOME_UNKNOWN")
	flags.BoolVar(&options.SkipFinalRead, "skip-final-read", false, "do not read and check the written rows")
	flags.BoolVar(&f.isJSON, "json", false, "print the summary and a per-second timeline as JSON")
	command.MarkFlagsOneRequired("config", "postgres")
	command.MarkFlagsMutuallyExclusive("config", "postgres")
	return command
}

// loadTarget returns the cluster, or nil for a valid PostgreSQL target.
func (f *benchFlags) loadTarget(ctx context.Context) (*config.Cluster, error) {
	if postgres := f.load.options.Postgres; postgres.URL != "" {
		return nil, postgres.Validate()
	}
	cluster, err := config.Load(f.configPath)
	if err != nil {
		return nil, err
	}
	return cluster, findConfigMismatch(ctx, cluster)
}

// findConfigMismatch ignores all other errors, because a load needs no admin port.
func findConfigMismatch(ctx context.Context, cluster *config.Cluster) error {
	client, err := admin.NewClient(cluster)
	if err != nil {
		return nil
	}
	defer client.Close()
	_, _ = client.WithFailFast().GetNodeStatus(ctx, cluster.Nodes[0].ID)
	return client.GetConfigMismatch()
}

func (f *benchFlags) run(command *cobra.Command) error {
	cluster, err := f.loadTarget(command.Context())
	if err != nil {
		return usageError{err}
	}
	node.TuneGeneratorRuntime()
	f.load.options.LimitsProcessors = cluster != nil
	summary, err := f.load.run(command, cluster)
	if err != nil {
		return err
	}
	return cmp.Or(writeReport(command.OutOrStdout(), &summary, f.isJSON), summary.Err())
}
