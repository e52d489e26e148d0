package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/server/node"
)

// NewExternalBenchCommand returns bench for a program with its own drivers, such as tools/peerbench.
func NewExternalBenchCommand(openStore func(context.Context) (bench.ExternalStore, error)) *cobra.Command {
	var load loadFlags
	var isJSON bool
	command := &cobra.Command{
		Use: "bench", Short: "Send load, then read and check every written row", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if load.options.External, err = openStore(command.Context()); err != nil {
				return err
			}
			node.TuneGeneratorRuntime()
			summary, err := load.run(command, nil)
			if err != nil {
				return err
			}
			return cmp.Or(writeReport(command.OutOrStdout(), &summary, isJSON), summary.Err())
		},
	}
	load.register(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the summary and a per-second timeline as JSON")
	return command
}
