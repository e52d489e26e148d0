package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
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
	RetainedDirectoryName   = "retained"
	EventsDirectoryName     = "events"
	QuarantineDirectoryName = "quarantine"
)

// lostAndFoundName is a directory at the root of a volume that only root can read.
const lostAndFoundName = "lost+found"

// publicPermissions are those of the group and of other users.
const publicPermissions = 0o077

// dataDirectory is a data directory that this process has locked.
type dataDirectory struct {
	path string
	// lock is on the directory itself. A lock on a file in it would end when an operator deletes that file.
	lock *flock.Flock
	// pidLock only tells readers of the PID file that it is not stale.
	pidLock *flock.Flock
	// storedFormatVersion is the version before this start, or 0 for a new directory.
	storedFormatVersion clusterversion.Version
	storedProgress      clusterversion.Progress
	version             *clusterversion.Tracker
	// renameFile is os.Rename, except in tests.
	renameFile func(oldPath, newPath string) error
}

// openDataDirectory creates or checks the directory at path. It changes nothing in one that is in use or foreign.
// It calls upgradeSteps before it stores the current format, so that a later start repeats them if this one ends early.
func openDataDirectory(path string, cluster *config.Cluster, node model.NodeID, upgradeSteps ...func(*dataDirectory)) (*dataDirectory, error) {
	syscall.Umask(publicPermissions) // Pebble has no option for the permissions of its files.
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	d := &dataDirectory{
		path: path, lock: flock.New(path, flock.SetFlag(os.O_RDONLY)), pidLock: flock.New(filepath.Join(path, PIDFileName)),
		renameFile: os.Rename,
	}
	if err := d.prepare(identity{
		ClusterID: cluster.ClusterID, Node: node, ShardCount: cluster.ShardCount,
		InitialNodes: cluster.InitialNodeCount, InitialZones: strings.Join(cluster.InitialZones, ","), InitialReplicaCount: cluster.InitialReplicaCount,
	}, upgradeSteps); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func (d *dataDirectory) prepare(expected identity, upgradeSteps []func(*dataDirectory)) error {
	if err := d.acquireLock(d.lock); err != nil {
		return err
	}
	if err := d.checkIdentity(expected); err != nil {
		return err
	}
	if err := d.acquireLock(d.pidLock); err != nil {
		return err
	}
	if !d.hasEntry(IdentityFileName) {
		if err := syncDirectories(d.getPath("..")); err != nil {
			return err
		}
	}
	for _, runStep := range upgradeSteps {
		runStep(d)
	}
	expected.FormatVersion = d.storedFormatVersion
	saveVersion := func(version clusterversion.State) error {
		return errors.Join(d.saveIdentity(expected.withVersion(version)), d.saveVolumeVersions(version.Prepared))
	}
	d.version = clusterversion.NewTracker(clusterversion.MakeState(d.storedProgress), saveVersion)
	return errors.Join(saveVersion(d.version.GetState()), d.restrictPermissions(),
		os.WriteFile(d.pidLock.Path(), fmt.Appendln(nil, os.Getpid()), 0o600))
}

func (d *dataDirectory) acquireLock(lock *flock.Flock) error {
	if isLocked, err := lock.TryLock(); isLocked || err != nil {
		return err
	}
	return fmt.Errorf("data directory %s is in use by another process", d.path)
}

// restrictPermissions makes user data private that an earlier version, or a restore from a backup, has left
// readable. It leaves the data directory itself alone, which may be a mount point that another user owns.
func (d *dataDirectory) restrictPermissions() (err error) {
	restrictEntry := func(path string, info fs.FileInfo, err error) error {
		if filepath.Base(path) == lostAndFoundName {
			return filepath.SkipDir
		}
		if err == nil && info.Mode()&publicPermissions != 0 && info.Mode().Type() != fs.ModeSymlink {
			err = os.Chmod(path, info.Mode()&^publicPermissions)
		}
		return err
	}
	for _, name := range []string{RaftLogDirectoryName, RowsDirectoryName, RetainedDirectoryName, EventsDirectoryName, QuarantineDirectoryName} {
		if d.hasEntry(name) {
			err = errors.Join(err, filepath.Walk(d.getPath(name)+"/", restrictEntry)) // The slash follows a symbolic link.
		}
	}
	return err
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) hasEntry(name string) bool {
	_, err := os.Stat(d.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (d *dataDirectory) writeFile(name string, content []byte) error {
	directory := filepath.Dir(d.getPath(name))
	if err := renameio.WriteFile(d.getPath(name), content, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return syncDirectories(directory)
}

func (d *dataDirectory) close() (err error) {
	if d.pidLock.Locked() {
		err = os.RemoveAll(d.pidLock.Path())
	}
	return errors.Join(err, d.pidLock.Unlock(), d.lock.Unlock())
}

func syncDirectories(paths ...string) error {
	for _, path := range paths {
		if err := diskio.SyncPath(path); err != nil {
			return err
		}
	}
	return nil
}
