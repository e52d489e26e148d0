// Package node assembles one server process: data directory, storage, event loops,
// peer links, and the client and admin ports.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxQuarantineCount is the number of times that one process starts empty. A disk
// that keeps corrupting data would otherwise fill up with quarantined copies.
const maxQuarantineCount = 3

// Options configures Run.
type Options struct {
	Cluster *config.Cluster
	// ConfigPath is the file from which the node list is reloaded.
	ConfigPath    string
	Node          model.NodeID
	DataDirectory string
	Logger        *slog.Logger
	// DrainTimeout bounds the wait for open transactions and leader moves at shutdown.
	DrainTimeout time.Duration
	// Reload triggers a reload of ConfigPath without waiting for its next check. It may be nil.
	Reload <-chan os.Signal
	// Override is empty except in disaster recovery.
	Override replication.Override
}

// Run serves until ctx ends, drains, and returns nil; or it returns the error that stopped the node.
// Damaged storage is quarantined, and the node continues with empty storage.
func Run(ctx context.Context, options Options) (err error) {
	directory, err := openDataDirectory(options.DataDirectory, options.Cluster, options.Node)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.close()) }()
	if options.Cluster, err = selectNewestNodeList(directory, options.Cluster, options.Logger); err != nil {
		return fmt.Errorf("%s: %w", directory.getPath(nodeListFileName), err)
	}
	for quarantineCount := 0; ; quarantineCount++ {
		if path, err := directory.finishQuarantine(); err != nil {
			return fmt.Errorf("quarantine damaged storage: %w", err)
		} else if path != "" {
			options.Logger.Warn("quarantined damaged storage; starting empty", "path", path)
		}
		failure := runServer(ctx, &options, directory)
		// With an override, this node may hold the only copy, and must not continue without it.
		if !errors.Is(failure, storage.ErrCorrupt) || quarantineCount == maxQuarantineCount ||
			len(options.Override.LostNodes) > 0 {
			return failure
		}
		options.Logger.Error("storage is damaged", "error", failure)
		if err := directory.beginQuarantine(failure); err != nil {
			return errors.Join(failure, err)
		}
	}
}

// runServer runs one incarnation of the node. It keeps options.Cluster up to date.
func runServer(ctx context.Context, options *Options, directory *dataDirectory) (err error) {
	s := &server{options: *options, directory: directory, failures: make(chan error, 1)}
	defer func() { err = errors.Join(err, s.stop()) }()
	if err := s.start(); err != nil {
		return err
	}
	watcher := configWatcher{path: options.ConfigPath, logger: options.Logger, cluster: options.Cluster}
	ticker := time.NewTicker(configPollInterval)
	defer ticker.Stop()
	for {
		needsReload := true
		select {
		case <-ctx.Done():
			return s.drain()
		case err := <-s.failures:
			return err
		case <-options.Reload:
		case <-ticker.C:
			adjustGCPercent(s.rows.GetCacheBytes())
			s.reloadCertificate()
			needsReload = watcher.hasFileChanged()
		}
		if needsReload && watcher.reloadNodes() {
			options.Cluster = watcher.cluster
			recordNodeList(directory, watcher.cluster.GetNodeList(), options.Logger)
			s.setCluster(watcher.cluster)
		}
		s.isConfigOutdated.Store(watcher.isFileOutdated)
	}
}
