package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/verify"
)

const (
	demoRatePerCore  = 400
	demoMaxCoreCount = 25
	demoDuration     = 5 * time.Second
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, load it, show a deadlock, and verify the records",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			requireCleanup(command)
			directory, err := os.MkdirTemp("", "edgechase-demo-")
			if err != nil {
				return err
			}
			return errors.Join(runDemo(command, directory), os.RemoveAll(directory))
		},
	}
}

func runDemo(command *cobra.Command, directory string) error {
	ctx, output := command.Context(), command.OutOrStdout()
	nodeCount := min(max(runtime.GOMAXPROCS(0), 3), localcluster.DefaultNodeCount)
	fmt.Fprintf(output, "1. Cluster: %d node processes, %d shards, 3 replicas each\n", nodeCount, config.DefaultShardCount)
	cluster, err := localcluster.Start(ctx, localcluster.Options{Directory: directory, NodeCount: nodeCount, TLS: true})
	if err != nil {
		return err
	}
	historyPath := filepath.Join(directory, defaultHistoryName)
	summary, err := runDemoLoad(command, cluster, historyPath)
	if err == nil {
		fmt.Fprint(output, "\n3. One deadlock across two shards\n\n")
		err = showDemoDeadlock(ctx, output, cluster.ConfigPath)
	}
	if err := errors.Join(err, cluster.Close()); err != nil {
		return err
	}

	fmt.Fprint(output, "\n4. Verification of the shards' event logs and the client history\n\n")
	report, err := verify.CheckFiles(ctx,
		verify.Options{DataDirectories: []string{directory}, HistoryPaths: []string{historyPath}})
	if err != nil {
		return err
	}
	if err := cmp.Or(report.WriteText(output), report.Err()); err != nil {
		return err
	}
	lifetimes := report.CycleLifetimes["all"]
	fmt.Fprintf(output, "\nSummary: %d transactions committed, and the balances add up. %d deadlocks were broken,\n"+
		"in %.1f ms at the median and %.1f ms at most. Every victim was in a real cycle.\n",
		summary.Committed, report.DeadlockAborts, lifetimes.P50, lifetimes.Max)
	return nil
}

func runDemoLoad(command *cobra.Command, cluster *localcluster.Cluster, historyPath string) (bench.Summary, error) {
	rate := demoRatePerCore * min(runtime.GOMAXPROCS(0), demoMaxCoreCount)
	fmt.Fprintf(command.OutOrStdout(), "\n2. Load: %d bookings and settlements per second for %v\n\n", rate, demoDuration)
	summary, err := bench.Run(command.Context(), bench.Options{
		Cluster:     cluster.Config,
		Workload:    workload.Options{Name: "gollard", Rate: float64(rate), Duration: demoDuration, Seed: 1},
		HistoryPath: historyPath,
		Progress:    command.ErrOrStderr(),
	})
	if err != nil {
		return summary, err
	}
	return summary, cmp.Or(summary.WriteText(command.OutOrStdout()), summary.Err())
}
