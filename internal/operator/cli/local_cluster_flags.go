package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// registerLocalClusterFlags adds the flags of a command that runs a local cluster, and validates them in its PreRunE.
func registerLocalClusterFlags(command *cobra.Command, options *localcluster.Options) {
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "", "directory for the configuration, data and logs")
	flags.IntVar(&options.NodeCount, "nodes", 0,
		fmt.Sprintf("number of node processes (default %d for a new cluster)", localcluster.DefaultNodeCount))
	flags.IntVar(&options.ShardCount, "shards", 0,
		fmt.Sprintf("number of shards (default %d for a new cluster)", config.DefaultShardCount))
	registerZonesFlag(command, &options.Zones)
	registerReplicasFlag(command, &options.ReplicaCount)
	flags.BoolVar(&options.TLS, "tls", true,
		"require mutual TLS on all ports of a new cluster; --tls=false opens them to every user of this machine")
	registerDiskCapFlags(flags, &options.DiskCaps)
	flags.UintSliceVar((*[]uint)(&options.DiskCapNodes), "disk-cap-nodes", nil, "cap only the disks of these node `IDs`")
	requireFlags(command, "data-dir")
	command.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("nodes") && options.NodeCount < 1 || flags.Changed("shards") && options.ShardCount < 1 {
			return usageError{errors.New("--nodes and --shards must be at least 1")}
		}
		if _, err := os.Stat(filepath.Join(options.Directory, config.FileName)); err == nil && !flags.Changed("tls") {
			options.TLS = false // An existing cluster.yaml decides, with or without certificates.
		}
		return nil
	}
}

func registerZonesFlag(command *cobra.Command, zones *[]string) {
	command.Flags().StringSliceVar(zones, "zones", nil,
		"comma-separated zone of each node; a shorter `LIST` repeats. A shard's replicas go to different zones")
}

func registerReplicasFlag(command *cobra.Command, replicaCount *int) {
	command.Flags().IntVar(replicaCount, "replicas", 0, fmt.Sprintf(
		"replicas of each shard: %d (default for a new cluster), or %d to survive two failures", config.ReplicationFactor, config.MaxReplicationFactor))
}

// classifyLocalClusterError marks an error in the flags or in cluster.yaml as a usage error.
func classifyLocalClusterError(err error) error {
	if errors.Is(err, localcluster.ErrInvalidOptions) {
		return usageError{err}
	}
	return err
}

func registerDiskCapFlags(flags *pflag.FlagSet, caps *diskio.Caps) {
	flags.UintVar(&caps.MiBPerSecond, "disk-mib-s", 0, "for tests: emulate a volume with this many MiB per second")
	flags.UintVar(&caps.IOPS, "disk-iops", 0, "for tests: emulate a volume with this many operations per second")
	flags.DurationVar(&caps.ReadLatency, "disk-read-latency", 0, "for tests: emulate a volume whose reads take this long")
	flags.UintVar(&caps.QueueDepth, "disk-queue-depth", 0, "for tests: emulate a volume that serves this many reads at once")
	flags.DurationVar(&caps.TimeSlice, "disk-time-slice", 0, "for tests: emulate a volume that gives reads and writes each a quota for this period, as a cgroup does")
}
