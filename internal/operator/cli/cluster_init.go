package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/pki"
)

type clusterInitFlags struct {
	hosts           []string
	zones           []string
	shardCount      int
	replicaCount    int
	outputDirectory string
	listenHost      string
	isInsecure      bool
}

func newClusterInitCommand() *cobra.Command {
	var options clusterInitFlags
	command := &cobra.Command{
		Use:   "init --hosts A,B,C --shards S --output-dir DIR",
		Short: "Write cluster.yaml and certificates for a cluster on several machines",
		Long: fmt.Sprintf(`Writes DIR/cluster.yaml and DIR/certificates, and never overwrites either.

Each entry of --hosts is one node: HOST or HOST:PORT. Its peer, client and admin ports are
PORT, PORT+1 and PORT+2. PORT defaults to %d, or for a repeated HOST to the next unused port.`, config.DefaultBasePort),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runClusterInit(command, &options) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.hosts, "hosts", nil, "comma-separated host of each node")
	registerZonesFlag(command, &options.zones)
	registerReplicasFlag(command, &options.replicaCount)
	flags.IntVar(&options.shardCount, "shards", config.DefaultShardCount, "number of shards; it cannot change later")
	flags.StringVar(&options.outputDirectory, "output-dir", "", "directory for cluster.yaml and the certificates")
	flags.StringVar(&options.listenHost, "listen-host", "", "host that each node binds instead of its own, such as 0.0.0.0")
	flags.BoolVar(&options.isInsecure, "insecure", false, "issue no certificates: anyone who reaches a port has full access")
	requireFlags(command, "hosts", "output-dir")
	return command
}

// buildConfig returns the validated configuration that the flags describe.
func (f *clusterInitFlags) buildConfig() (*config.Cluster, error) {
	for _, name := range []string{config.FileName, pki.DirectoryName} {
		path := filepath.Join(f.outputDirectory, name)
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s already exists; choose another --output-dir", path)
		}
	}
	nodes, err := config.ParseHosts(f.hosts)
	if err != nil {
		return nil, fmt.Errorf("--hosts: %w", err)
	}
	if err := config.AssignZones(nodes, f.zones); err != nil {
		return nil, fmt.Errorf("--zones: %w", err)
	}
	for index := range nodes {
		nodes[index].ListenHost = f.listenHost
	}
	cluster := config.New(nodes, f.shardCount)
	if err := cluster.SetInitialReplicas(f.replicaCount); err != nil {
		return nil, fmt.Errorf("--replicas: %w", err)
	}
	cluster.Insecure = f.isInsecure
	if !f.isInsecure {
		cluster.CertificateDirectory, err = filepath.Abs(filepath.Join(f.outputDirectory, pki.DirectoryName))
	}
	return cluster, errors.Join(err, cluster.Validate())
}

func runClusterInit(command *cobra.Command, flags *clusterInitFlags) error {
	cluster, err := flags.buildConfig()
	if err != nil {
		return usageError{err}
	}
	if err := os.MkdirAll(flags.outputDirectory, 0o750); err != nil {
		return err
	}
	if !flags.isInsecure {
		if err := pki.Initialize(cluster); err != nil {
			return err
		}
		command.PrintErrln("Each machine needs cluster.yaml, certificates/ca.crt, and only its own certificate and key\n" +
			"(node<ID>, client or operator). Keep certificates/ca.key off the nodes.")
	}
	configPath := filepath.Join(flags.outputDirectory, config.FileName)
	if err := cluster.Save(configPath); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %s: %d nodes, %d shards\n",
		configPath, len(cluster.Nodes), cluster.ShardCount)
	return err
}
