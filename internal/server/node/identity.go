package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
)

// identityBackupName holds the content of IdentityFileName, followed by a line with its checksum.
const identityBackupName = "identity.backup"

// ErrForeignDirectory reports a data directory of another node, cluster or format.
var ErrForeignDirectory = errors.New("data directory does not belong to this node")

// identity is the content of IdentityFileName.
type identity struct {
	// FormatVersion is the lowest cluster version that can open the directory.
	FormatVersion clusterversion.Version `json:"format_version"`
	clusterversion.Progress
	ClusterID    string       `json:"cluster_id"`
	Node         model.NodeID `json:"node"`
	ShardCount   int          `json:"shards"`
	InitialNodes int          `json:"initial_nodes"`
	InitialZones string       `json:"initial_zones,omitempty"` // comma-separated
	// InitialReplicaCount is 0 for the default.
	InitialReplicaCount int `json:"initial_replica_count,omitempty"`
}

func appendChecksumLine(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

// withVersion returns the identity of the same node at version.
func (i identity) withVersion(version clusterversion.State) identity {
	i.FormatVersion, i.Progress = max(i.FormatVersion, version.GetRequired()), version.Progress
	return i
}

// checkIdentity compares the directory's identity with expected, apart from the versions, which it keeps. It changes no file.
func (d *dataDirectory) checkIdentity(expected identity) error {
	path, content, err := d.readIdentity()
	if errors.Is(err, fs.ErrNotExist) {
		return d.checkUnused()
	} else if err != nil {
		return err
	}
	var actual identity
	if err := json.Unmarshal(content, &actual); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrForeignDirectory, path, err)
	}
	requiredVersion, requiringPath := actual.FormatVersion, path
	for _, name := range versionedDirectoryNames {
		if prepared := d.readVolumeVersion(name); prepared > requiredVersion {
			requiredVersion, requiringPath, actual.Prepared = prepared, d.getPath(name), prepared
		}
	}
	d.storedFormatVersion, d.storedProgress = actual.FormatVersion, actual.Progress
	version := clusterversion.MakeState(actual.Progress)
	if requiredVersion > version.Highest {
		return fmt.Errorf("%w: %s has cluster version %d, and this binary supports up to %d; install a later release",
			ErrForeignDirectory, requiringPath, requiredVersion, version.Highest)
	}
	if expected = expected.withVersion(version); actual.FormatVersion == 0 || actual.withVersion(version) != expected {
		encoded, err := json.Marshal(expected)
		return errors.Join(err, fmt.Errorf("%w: %s has %s, expected %s", ErrForeignDirectory, path, content, encoded))
	}
	return nil
}

// readIdentity prefers an intact backup, because damage to IdentityFileName cannot be told from another identity.
func (d *dataDirectory) readIdentity() (path string, content []byte, err error) {
	backup, _ := os.ReadFile(d.getPath(identityBackupName))
	if line, _, _ := bytes.Cut(backup, []byte{'\n'}); bytes.Equal(backup, appendChecksumLine(line)) {
		return d.getPath(identityBackupName), line, nil
	}
	content, err = os.ReadFile(d.getPath(IdentityFileName))
	return d.getPath(IdentityFileName), bytes.TrimSpace(content), err
}

func (d *dataDirectory) checkUnused() error {
	for _, name := range []string{RaftLogDirectoryName, RowsDirectoryName} {
		if d.hasEntry(name) {
			return fmt.Errorf("%w: %s exists without %s", ErrForeignDirectory, d.getPath(name), IdentityFileName)
		}
	}
	return nil
}

// saveIdentity creates, upgrades or repairs both identity files.
func (d *dataDirectory) saveIdentity(current identity) error {
	line, err := json.Marshal(current)
	if err != nil {
		return err
	}
	for name, content := range map[string][]byte{identityBackupName: appendChecksumLine(line), IdentityFileName: append(line, '\n')} {
		if stored, _ := os.ReadFile(d.getPath(name)); !bytes.Equal(stored, content) {
			err = errors.Join(err, d.writeFile(name, content))
		}
	}
	return err
}
