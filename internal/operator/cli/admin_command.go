package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// nodesPerCore is the number of nodes whose answers a command decodes on one core.
const nodesPerCore = 250

// bindAdminClient adds --config to command, and makes it call run with a client of that cluster's admin ports.
func bindAdminClient(command *cobra.Command, run func(client *admin.Client, arguments []string) error) {
	var configPath string
	registerConfigFlag(command, &configPath)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		// On many cores, idle threads and collector workers add to the command's CPU time, which a node on this machine may need.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		cluster, err := config.Load(configPath)
		if err != nil {
			return usageError{err}
		}
		runtime.GOMAXPROCS(min(1+len(cluster.Nodes)/nodesPerCore, runtime.NumCPU()))
		client, err := admin.NewClient(cluster)
		if err != nil {
			return usageError{err}
		}
		defer client.Close()
		err = run(client, arguments)
		if mismatch := client.GetConfigMismatch(); mismatch != nil {
			return usageError{mismatch}
		}
		return err
	}
}

// bindReport is bindAdminClient for a command that prints one report, as text or with --json.
func bindReport(command *cobra.Command, getReport func(client *admin.Client, arguments []string) (commandReport, error)) {
	isJSON := command.Flags().Bool("json", false, "print JSON")
	bindAdminClient(command, func(client *admin.Client, arguments []string) error {
		report, err := getReport(client, arguments)
		if err = cmp.Or(client.GetConfigMismatch(), err); err != nil {
			return err
		}
		return errors.Join(writeReport(command.OutOrStdout(), report, *isJSON), report.Err())
	})
}

// bindLimitedReport is bindReport for a report whose lists have at most --limit entries.
func bindLimitedReport[R commandReport](command *cobra.Command, getReport func(ctx context.Context, client *admin.Client, limit int) R) {
	limit := command.Flags().Int("limit", 10, "entries in each list")
	bindReport(command, func(client *admin.Client, _ []string) (commandReport, error) {
		if *limit < 1 {
			return nil, usageError{fmt.Errorf("--limit is %d; it must be positive", *limit)}
		}
		return getReport(command.Context(), client, *limit), nil
	})
}
