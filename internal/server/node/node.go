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
	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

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
	// DiskCaps is empty except in tests and measurements.
	DiskCaps diskio.Caps

	scheduler *diskio.Scheduler
}

// Run serves until ctx ends, drains, and returns nil; or it returns the error that stopped the node.
func Run(ctx context.Context, options Options) (err error) {
	directory, err := openDataDirectory(options.DataDirectory, options.Cluster, options.Node, options.removeUndoneWatermarks)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.close()) }()
	if options.Cluster, err = selectNewestNodeList(directory, options.Cluster, options.Logger); err != nil {
		return fmt.Errorf("%s: %w", directory.getPath(nodeListFileName), err)
	}
	return runServer(ctx, &options, directory)
}

func runServer(ctx context.Context, options *Options, directory *dataDirectory) (err error) {
	s := &server{options: *options, directory: directory, failures: make(chan error, 1)}
	s.options.scheduler = diskio.NewScheduler(options.DiskCaps)
	recorder := nodeListRecorder{write: func(cluster *config.Cluster) {
		recordNodeList(directory, cluster.GetNodeList(), options.Logger)
		s.recordWatchedNode(cluster)
	}}
	defer recorder.waitForWrites()
	defer func() { err = errors.Join(err, s.stop()) }()
	if err := s.loadCertificate(ctx); err != nil {
		return err
	}
	s.openWatermarkRecord()
	s.recordWatchedNode(options.Cluster)
	if err := s.start(); err != nil {
		return err
	}
	watcher := configWatcher{path: options.ConfigPath, logger: options.Logger, cluster: options.Cluster}
	ticker := time.NewTicker(configPollInterval)
	defer ticker.Stop()
	for {
		isReloadForced := true
		select {
		case <-ctx.Done():
			return s.drain()
		case err := <-s.failures:
			return err
		case <-options.Reload:
		case <-ticker.C:
			adjustGCPercent(s.rows.GetCacheBytes())
			s.reloadCertificate()
			isReloadForced = false
		}
		hasChanged, err := interruptible.RunOperation(ctx, func() (bool, error) {
			return (isReloadForced || watcher.hasFileChanged()) && watcher.reloadNodes(), nil
		})
		if err != nil { // ctx has ended, and the blocked read still owns watcher.
			return s.drain()
		}
		if hasChanged {
			recorder.recordList(watcher.cluster, configPollInterval)
			s.setCluster(watcher.cluster)
		}
		s.isConfigOutdated.Store(watcher.isFileOutdated)
	}
}
