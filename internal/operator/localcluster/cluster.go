// Package localcluster runs a cluster of node processes on one machine.
//
// A cluster directory holds cluster.yaml, and for node i the data directory
// node<i> and the log node<i>.log.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// DefaultNodeCount is the node count of a new cluster.
const DefaultNodeCount = 5

// ErrInvalidOptions is wrapped by errors in Options or in an existing cluster.yaml.
var ErrInvalidOptions = errors.New("invalid cluster")

// Options describe a local cluster.
type Options struct {
	// Executable is the edgechase binary. It defaults to the running one.
	Executable string
	// Directory is created if necessary, and reopened if it has a cluster.yaml.
	Directory string
	// NodeCount, ShardCount and ReplicaCount must match a reopened cluster. Zero means the existing value or the default.
	NodeCount    int
	ShardCount   int
	ReplicaCount int
	// Zones are given to the nodes in rotation. Unless empty, they must match a reopened cluster.
	Zones []string
	// TLS issues certificates, so that all ports require mutual TLS.
	TLS bool
	// DiskCaps limits the disk of each of DiskCapNodes.
	DiskCaps     diskio.Caps
	DiskCapNodes NodeSelection
	// Configure, if set, edits the configuration of a new cluster before it is saved.
	Configure func(*config.Cluster)
	// PrepareNodeThread, if set, runs on the thread that then starts a node. The node inherits
	// the thread's attributes, and no other goroutine uses the thread afterwards.
	PrepareNodeThread func(model.NodeID) error
	// OnUnexpectedExit, if set, is called on another goroutine when a node exits without being told to by the Cluster.
	OnUnexpectedExit func(UnexpectedExit)
}

// Cluster controls the node processes. Its methods are safe for concurrent use,
// except for AddNode, SetNodeConfigPath and Close.
type Cluster struct {
	Config     *config.Cluster
	ConfigPath string
	Directory  string

	options         Options
	resources       []io.Closer // the directory lock and the port reservations
	nodeConfigPaths map[model.NodeID]string
	nodeExecutables map[model.NodeID]string

	mutex           sync.Mutex
	processes       map[model.NodeID]*process // running children
	unexpectedExits []UnexpectedExit
}

// Open creates or reopens the cluster directory and starts no node. The caller must call Close.
func Open(options Options) (_ *Cluster, err error) {
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		ConfigPath:      filepath.Join(directory, config.FileName),
		Directory:       directory,
		options:         options,
		nodeConfigPaths: map[model.NodeID]string{},
		nodeExecutables: map[model.NodeID]string{},
		processes:       map[model.NodeID]*process{},
	}
	if err = cluster.prepareDirectory(); err == nil {
		err = cluster.CheckSelection("--disk-cap-nodes", options.DiskCapNodes)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.releaseResources())
	}
	return cluster, nil
}

// Start opens the cluster, starts all nodes and waits until it is ready. The caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := Open(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.StartAllNodes(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// StartAllNodes starts the nodes that are not running and waits until the cluster is ready.
func (c *Cluster) StartAllNodes(ctx context.Context) error {
	exitCount := len(c.ListUnexpectedExits())
	if err := c.StartNodes(c.ListNodeIDs()...); err != nil {
		return err
	}
	return c.pollReadiness(ctx, exitCount)
}

// Close stops all nodes cleanly and leaves the directory in place.
func (c *Cluster) Close() error {
	if c.resources == nil {
		return nil // already closed: the directory may have a new owner
	}
	return errors.Join(c.StopNodes(c.ListNodeIDs()...), c.releaseResources())
}

func (c *Cluster) releaseResources() (err error) {
	for _, resource := range c.resources {
		err = errors.Join(err, resource.Close())
	}
	c.resources = nil
	return err
}

// ListNodeIDs returns the IDs of all configured nodes.
func (c *Cluster) ListNodeIDs() []model.NodeID { return c.Config.ListNodeIDs() }

// GetNodeDirectory returns the data directory of node id.
func (c *Cluster) GetNodeDirectory(id model.NodeID) string {
	return filepath.Join(c.Directory, fmt.Sprintf("node%d", id))
}

// GetLogPath returns the file to which the output of node id is appended.
func (c *Cluster) GetLogPath(id model.NodeID) string {
	return c.GetNodeDirectory(id) + ".log"
}

// SetNodeExecutable makes later starts of node id run path instead of Options.Executable.
func (c *Cluster) SetNodeExecutable(id model.NodeID, path string) {
	c.nodeExecutables[id] = path
}

// SetNodeConfigPath makes later starts of node id read path instead of ConfigPath.
func (c *Cluster) SetNodeConfigPath(id model.NodeID, path string) {
	c.nodeConfigPaths[id] = path
}
