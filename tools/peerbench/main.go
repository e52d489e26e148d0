// Command peerbench runs the loads of "edgechase bench" on MongoDB, and as single calls on PostgreSQL.
// It is a separate module so that the MongoDB driver is no dependency of edgechase.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/operator/cli"
)

// The forms in which a transaction can be sent.
const (
	formInteractive = "interactive"
	formOptimistic  = "optimistic"
	formPipelined   = "pipelined"
)

func main() {
	root := &cobra.Command{Use: "peerbench", SilenceUsage: true}
	root.AddCommand(newBenchCommand(), &cobra.Command{
		Use: "mongodb-admin URL JSON", Short: "Run one MongoDB administration command", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAdminCommand(command.Context(), arguments[0], arguments[1])
		},
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newBenchCommand() *cobra.Command {
	var url, form string
	command := cli.NewExternalBenchCommand(func(ctx context.Context) (bench.ExternalStore, error) {
		connected, err := connectDatabase(ctx, url, form)
		if err != nil {
			return nil, err
		}
		return openStore(ctx, connected)
	})
	command.Flags().StringVar(&url, "url", "", "a mongodb:// or postgres:// `URL`, with the driver's options")
	command.Flags().StringVar(&form, "form", formPipelined,
		"interactive (a call per lock), optimistic (a read per lock), or pipelined (all additions are sent with the commit)")
	return command
}

func connectDatabase(ctx context.Context, url, form string) (database, error) {
	switch scheme, _, _ := strings.Cut(url, "://"); {
	case scheme == "mongodb" && (form == formInteractive || form == formOptimistic || form == formPipelined):
		return connectMongo(url, form)
	case scheme == "postgres" && form == formPipelined:
		return connectPostgres(ctx, url)
	default:
		return nil, fmt.Errorf("--url has scheme %q and --form is %q; expected mongodb with %s, %s or %s, or postgres with %[5]s",
			scheme, form, formInteractive, formOptimistic, formPipelined)
	}
}
