package node

import (
	"fmt"
	"log/slog"
	"reflect"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

// configPollInterval is the period at which the configuration file is checked for changes.
const configPollInterval = 500 * time.Millisecond

// configWatcher reloads the node list of a configuration file.
type configWatcher struct {
	path    string
	logger  *slog.Logger
	cluster *config.Cluster // replaced, never modified
	file    config.FileWatcher
	// isFileOutdated is set while the file has an older node list than cluster.
	isFileOutdated bool
}

// hasFileChanged reports whether the file differs from that of the previous call.
func (w *configWatcher) hasFileChanged() bool { return w.file.HasChanged(w.path) }

// reloadNodes reads the file, and reports whether the node list has changed.
// An invalid file or an older node list leaves the configuration as it was.
func (w *configWatcher) reloadNodes() bool {
	loaded, err := config.Load(w.path)
	if err == nil {
		err = checkSameCluster(w.cluster, loaded)
	}
	if err == nil {
		err = loaded.GetNodeList().CheckNotOlder(w.cluster.GetNodeList())
		w.isFileOutdated = err != nil
	}
	if err != nil {
		w.logger.Error("ignoring invalid configuration", "error", err)
		return false
	}
	updated := *w.cluster
	updated.SetNodeList(loaded.GetNodeList())
	if !reflect.DeepEqual(&updated, loaded) {
		w.logger.Warn("changed settings other than nodes take effect after a restart", "path", w.path)
	}
	if reflect.DeepEqual(w.cluster, &updated) {
		return false
	}
	w.cluster = &updated
	w.logger.Info("reloaded node list", "node_count", len(updated.Nodes), "revision", updated.Revision)
	return true
}

// checkSameCluster returns an error unless the nodes of loaded are valid under the settings of running.
func checkSameCluster(running, loaded *config.Cluster) error {
	if loaded.ClusterID != running.ClusterID {
		return fmt.Errorf("cluster_id is %q, expected %q", loaded.ClusterID, running.ClusterID)
	}
	combined := *running
	combined.Nodes = loaded.Nodes
	return combined.Validate()
}
