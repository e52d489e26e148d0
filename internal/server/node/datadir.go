package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// Names inside a node's data directory.
const (
	IdentityFileName        = "identity.json"
	PIDFileName             = "node.pid"
	RaftLogDirectoryName    = "raft"
	RowsDirectoryName       = "rows"
	EventsDirectoryName     = "events"
	QuarantineDirectoryName = "quarantine"

	// pendingQuarantineName exists from the discovery of damage until the log and the rows have both been moved.
	pendingQuarantineName = "quarantine.pending"
)

// dataFormatVersion is the version of the data directory's layout.
const dataFormatVersion = 1

// ErrForeignDirectory reports a data directory of another node, cluster or format.
var ErrForeignDirectory = errors.New("data directory does not belong to this node")

// identity is the content of IdentityFileName.
type identity struct {
	FormatVersion int          `json:"format_version"`
	ClusterID     string       `json:"cluster_id"`
	Node          model.NodeID `json:"node"`
	ShardCount    int          `json:"shards"`
	InitialNodes  int          `json:"initial_nodes"`
}

// dataDirectory is a data directory that this process has locked.
type dataDirectory struct {
	path string
	lock *flock.Flock
}

// openDataDirectory creates or checks the directory at path, and locks and writes the PID file.
func openDataDirectory(path string, cluster *config.Cluster, node model.NodeID) (*dataDirectory, error) {
	if err := os.MkdirAll(path, 0o750); err != nil {
		return nil, err
	}
	d := &dataDirectory{path: path, lock: flock.New(filepath.Join(path, PIDFileName), flock.SetPermissions(0o644))}
	if isLocked, err := d.lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("data directory %s is in use by another process", path)
	}
	err := d.checkIdentity(identity{dataFormatVersion, cluster.ClusterID, node, cluster.ShardCount, cluster.InitialNodeCount})
	if err == nil {
		err = os.WriteFile(d.lock.Path(), fmt.Appendln(nil, os.Getpid()), 0o644)
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) writeFile(name string, content []byte) error {
	if err := renameio.WriteFile(d.getPath(name), content, 0o644, renameio.WithTempDir(d.path)); err != nil {
		return err
	}
	return syncDirectories(d.path)
}

// checkIdentity compares the identity file with expected, or creates it.
func (d *dataDirectory) checkIdentity(expected identity) error {
	path := d.getPath(IdentityFileName)
	encoded, err := json.Marshal(expected)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return d.createIdentity(encoded)
	} else if err != nil {
		return err
	}
	var actual identity
	if err := json.Unmarshal(content, &actual); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrForeignDirectory, path, err)
	}
	if actual != expected {
		found, err := json.Marshal(actual)
		return errors.Join(err, fmt.Errorf("%w: %s has %s, expected %s", ErrForeignDirectory, path, found, encoded))
	}
	return nil
}

func (d *dataDirectory) createIdentity(encoded []byte) error {
	for _, name := range []string{RaftLogDirectoryName, RowsDirectoryName} {
		if _, err := os.Stat(d.getPath(name)); err == nil {
			return fmt.Errorf("%w: %s exists without %s", ErrForeignDirectory, d.getPath(name), IdentityFileName)
		}
	}
	if err := d.writeFile(IdentityFileName, append(encoded, '\n')); err != nil {
		return err
	}
	return syncDirectories(d.getPath(".."))
}

// beginQuarantine durably marks the Raft log and the rows as damaged.
func (d *dataDirectory) beginQuarantine(damage error) error {
	if err := os.MkdirAll(d.getPath(pendingQuarantineName), 0o750); err != nil {
		return err
	}
	return d.writeFile(filepath.Join(pendingQuarantineName, "reason.txt"), fmt.Appendln(nil, damage))
}

// finishQuarantine moves a log and rows that are marked as damaged to a new directory, and
// returns its path, or "" if there is no mark. It can be repeated after a crash at any step.
func (d *dataDirectory) finishQuarantine() (string, error) {
	pending, parent := d.getPath(pendingQuarantineName), d.getPath(QuarantineDirectoryName)
	if _, err := os.Stat(pending); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	for _, name := range []string{RaftLogDirectoryName, RowsDirectoryName} {
		if err := os.Rename(d.getPath(name), filepath.Join(pending, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	if err := errors.Join(os.MkdirAll(parent, 0o750), syncDirectories(pending, d.path)); err != nil {
		return "", err
	}
	target := filepath.Join(parent, time.Now().UTC().Format("20060102T150405.000000Z"))
	if err := os.Rename(pending, target); err != nil {
		return "", err
	}
	return target, syncDirectories(parent, d.path)
}

func (d *dataDirectory) close() error {
	return errors.Join(os.RemoveAll(d.getPath(PIDFileName)), d.lock.Unlock())
}

func syncDirectories(paths ...string) error {
	for _, path := range paths {
		if err := diskio.SyncPath(path); err != nil {
			return err
		}
	}
	return nil
}
