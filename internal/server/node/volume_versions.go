package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
)

// volumeVersionName is a file with the prepared cluster version. Each of versionedDirectoryNames has one,
// because it may be a volume of its own, and so be newer than the identity files.
const volumeVersionName = "cluster_version"

var versionedDirectoryNames = []string{RaftLogDirectoryName, RowsDirectoryName, RetainedDirectoryName}

// readVolumeVersion returns 0 for a missing or damaged file.
func (d *dataDirectory) readVolumeVersion(directoryName string) (version clusterversion.Version) {
	content, _ := os.ReadFile(filepath.Join(d.getPath(directoryName), volumeVersionName))
	if _, err := fmt.Sscan(string(content), &version); err != nil || string(content) != string(encodeVolumeVersion(version)) {
		return 0
	}
	return version
}

func encodeVolumeVersion(version clusterversion.Version) []byte {
	return appendChecksumLine(fmt.Append(nil, version))
}

// saveVolumeVersions omits a version that the previous release supports too.
func (d *dataDirectory) saveVolumeVersions(version clusterversion.Version) error {
	for _, name := range versionedDirectoryNames {
		if version > clusterversion.Lowest && d.hasEntry(name) && d.readVolumeVersion(name) < version {
			if err := d.writeFile(filepath.Join(name, volumeVersionName), encodeVolumeVersion(version)); err != nil {
				return err
			}
		}
	}
	return nil
}
