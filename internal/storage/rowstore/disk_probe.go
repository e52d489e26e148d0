package rowstore

import "github.com/cockroachdb/pebble/v2/vfs"

// probeFile is in the staging directory, which Open clears.
const probeFile = "probe"

// runDiskProbes maintains Stats.ProbeDuration.
func (s *Store) runDiskProbes() error {
	s.monitor.RunProbes(s.closed, s.writeProbeFile)
	return nil
}

// writeProbeFile ignores errors, because a disk that returns one is not stalled.
func (s *Store) writeProbeFile() {
	fileSystem := s.directory.fileSystem
	path := fileSystem.PathJoin(s.stagingDirectory, probeFile)
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	_, _ = file.WriteAt([]byte{0}, 0)
	_ = file.SyncData() // Unlike Sync, it commits no journal of the file system for the modification time.
	_ = file.Close()
}
