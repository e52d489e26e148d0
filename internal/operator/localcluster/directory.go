package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
)

// prepareDirectory locks the directory, and loads or creates its configuration.
func (c *Cluster) prepareDirectory() error {
	if c.options.Directory == "" {
		return fmt.Errorf("%w: the directory name is empty", ErrInvalidOptions)
	}
	if err := os.MkdirAll(c.Directory, 0o750); err != nil {
		return err
	}
	lock := flock.New(c.Directory, flock.SetFlag(os.O_RDONLY))
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another process runs the cluster in %s", c.Directory))
	}
	c.resources = append(c.resources, lock)

	var err error
	if c.Config, err = config.Load(c.ConfigPath); errors.Is(err, fs.ErrNotExist) {
		return c.createConfig()
	} else if err == nil {
		err = c.matchOptions()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	return c.reserveConfiguredPorts()
}

func (c *Cluster) matchOptions() error {
	nodeCount, shardCount := len(c.Config.Nodes), c.Config.ShardCount
	zonedNodes := slices.Clone(c.Config.Nodes)
	switch {
	case cmp.Or(c.options.NodeCount, nodeCount) != nodeCount:
		return fmt.Errorf("%s has %d nodes, not %d", c.ConfigPath, nodeCount, c.options.NodeCount)
	case cmp.Or(c.options.ShardCount, shardCount) != shardCount:
		return fmt.Errorf("%s has %d shards, not %d", c.ConfigPath, shardCount, c.options.ShardCount)
	case cmp.Or(c.options.ReplicaCount, c.Config.GetReplicationFactor()) != c.Config.GetReplicationFactor():
		return fmt.Errorf(`%s has %d replicas, not %d; to change that, edit it and run "cluster rebalance"`,
			c.ConfigPath, c.Config.GetReplicationFactor(), c.options.ReplicaCount)
	case config.AssignZones(zonedNodes, c.options.Zones) != nil || !slices.Equal(zonedNodes, c.Config.Nodes):
		return fmt.Errorf("%s has zones %v, not %v", c.ConfigPath, config.ListZones(c.Config.Nodes), c.options.Zones)
	case c.options.TLS && c.Config.CertificateDirectory == "":
		return fmt.Errorf("%s was created without TLS", c.ConfigPath)
	}
	return nil
}

func (c *Cluster) createConfig() (err error) {
	nodeCount := cmp.Or(c.options.NodeCount, DefaultNodeCount)
	if nodeCount < 1 || nodeCount > model.MaxNodeID {
		return fmt.Errorf("%w: the node count is %d; expected 1 to %d", ErrInvalidOptions, nodeCount, model.MaxNodeID)
	}
	nodes := make([]config.Node, nodeCount)
	for index := range nodes {
		if nodes[index], err = c.allocatePorts(model.NodeID(index + 1)); err != nil {
			return err
		}
	}
	if err := config.AssignZones(nodes, c.options.Zones); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	c.Config = config.New(nodes, cmp.Or(c.options.ShardCount, config.DefaultShardCount))
	if err := c.Config.SetInitialReplicas(c.options.ReplicaCount); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	scaleLimits(&c.Config.Limits, nodeCount)
	if c.options.Configure != nil {
		c.options.Configure(c.Config)
	}
	if err := c.Config.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if c.options.TLS {
		c.Config.CertificateDirectory = filepath.Join(c.Directory, pki.DirectoryName)
		if err := pki.Initialize(c.Config); err != nil {
			return err
		}
	}
	if err := c.RequestCreation(); err != nil {
		return err
	}
	return c.Config.Save(c.ConfigPath)
}

// scaleLimits makes a large cluster share the disk space of DefaultNodeCount nodes.
func scaleLimits(limits *config.Limits, nodeCount int) {
	const minMiB = 64
	for _, limit := range []*int64{&limits.RaftLogMiB, &limits.EventLogMiB} {
		*limit = max(*limit*DefaultNodeCount/int64(max(nodeCount, DefaultNodeCount)), minMiB)
	}
}

// PrepareNode reserves ports and issues a certificate for the next node ID. It does not change cluster.yaml.
func (c *Cluster) PrepareNode() (config.Node, error) {
	node, err := c.allocatePorts(slices.Max(c.ListNodeIDs()) + 1)
	if err != nil {
		return node, err
	}
	if c.Config.CertificateDirectory != "" {
		authority, err := pki.LoadAuthority(c.Config.CertificateDirectory)
		if err != nil {
			return node, err
		}
		if _, err := authority.IssueNodeCertificate(node); err != nil {
			return node, err
		}
	}
	return node, nil
}

// AddNode appends a prepared node to cluster.yaml and does not start it.
func (c *Cluster) AddNode() (config.Node, error) {
	node, err := c.PrepareNode()
	if err != nil {
		return node, err
	}
	c.Config.Nodes = append(c.Config.Nodes, node)
	return node, c.Config.Save(c.ConfigPath)
}
