package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

// nodeListFileName is the file in the data directory with the newest node list that the node has used.
const nodeListFileName = "node_list.json"

// nodeListRecord is the content of nodeListFileName.
type nodeListRecord struct {
	List config.NodeList `json:"list"`
	// Digest detects damage, which could otherwise raise the revision above that of every valid list.
	Digest string `json:"digest"`
}

// recordNodeList replaces the record with list. A failure is only logged,
// because a node with a full disk must still accept the list that drains it.
func recordNodeList(directory *dataDirectory, list config.NodeList, logger *slog.Logger) {
	content, err := json.Marshal(nodeListRecord{list, list.ComputeDigest()})
	if err == nil {
		err = directory.writeFile(nodeListFileName, content)
	}
	if err != nil {
		logger.Error("cannot record the node list", "revision", list.Revision, "error", err)
	}
}

// nodeListRecorder writes node lists in order, without letting a stalled disk block its only caller,
// which also applies revocations and must accept the list that drains such a node.
type nodeListRecorder struct {
	write func(*config.Cluster)
	// lastWriteEnd is closed when the latest write has ended. It is nil before the first.
	lastWriteEnd chan struct{}
}

// recordList returns when the list of cluster is written, or after timeout, in which case the write continues.
func (r *nodeListRecorder) recordList(cluster *config.Cluster, timeout time.Duration) {
	previous, writeEnd := *r, make(chan struct{})
	r.lastWriteEnd = writeEnd
	go func() {
		defer close(writeEnd)
		previous.waitForWrites()
		previous.write(cluster)
	}()
	select {
	case <-writeEnd:
	case <-time.After(timeout):
	}
}

func (r *nodeListRecorder) waitForWrites() {
	if r.lastWriteEnd != nil {
		<-r.lastWriteEnd
	}
}

// readRecordedNodeList returns an empty list if there is no valid record.
func readRecordedNodeList(directory *dataDirectory) (config.NodeList, error) {
	var record nodeListRecord
	content, err := os.ReadFile(directory.getPath(nodeListFileName))
	if err != nil {
		return config.NodeList{}, err
	}
	if err := json.Unmarshal(content, &record); err != nil {
		return config.NodeList{}, err
	}
	if record.Digest != record.List.ComputeDigest() {
		return config.NodeList{}, errors.New("digest does not match the list")
	}
	return record.List, nil
}

// IsListed reports whether the node is in the configuration's node list, or in a newer one that it has recorded.
func (o *Options) IsListed() bool {
	cluster := *o.Cluster
	recorded, _ := readRecordedNodeList(&dataDirectory{path: o.DataDirectory}) // selectNewestNodeList logs the error
	if _, isFound := cluster.FindNode(o.Node); !isFound && cluster.GetNodeList().CheckNotOlder(recorded) != nil {
		cluster.SetNodeList(recorded)
	}
	_, isFound := cluster.FindNode(o.Node)
	return isFound
}

// selectNewestNodeList returns cluster with the newer of its own node list and the recorded one, and records that list.
func selectNewestNodeList(directory *dataDirectory, cluster *config.Cluster, logger *slog.Logger) (*config.Cluster, error) {
	recorded, err := readRecordedNodeList(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring damaged node list record", "path", directory.getPath(nodeListFileName), "error", err)
	}
	if err := cluster.GetNodeList().CheckNotOlder(recorded); err != nil {
		logger.Error("ignoring the configuration file's node list", "error", err)
		restored := *cluster
		restored.SetNodeList(recorded)
		return &restored, restored.Validate()
	}
	if list := cluster.GetNodeList(); list.ComputeDigest() != recorded.ComputeDigest() {
		recordNodeList(directory, list, logger)
	}
	return cluster, nil
}
