package config

import "os"

// FileWatcher detects changes without parsing the file, which takes tens of milliseconds with 1,000 nodes.
type FileWatcher struct{ lastInfo os.FileInfo }

// HasChanged reports whether the file at path exists and differs from that of the previous call.
func (w *FileWatcher) HasChanged(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return false
	}
	last := w.lastInfo
	w.lastInfo = info
	return last == nil || !os.SameFile(last, info) || !last.ModTime().Equal(info.ModTime()) ||
		last.Size() != info.Size() || last.Mode() != info.Mode()
}

// Follower follows the node list of a configuration file. It is not safe for concurrent use.
type Follower struct {
	path    string
	file    FileWatcher
	current *Cluster
}

// NewFollower returns a Follower of the file at path, from which current was loaded.
func NewFollower(path string, current *Cluster) *Follower {
	return &Follower{path: path, current: current}
}

// GetCluster returns the previous pointer unless the file has changed. A file that is invalid,
// of another cluster or has an older node list changes nothing.
func (f *Follower) GetCluster() *Cluster {
	if !f.file.HasChanged(f.path) {
		return f.current
	}
	loaded, err := Load(f.path)
	if err != nil {
		f.file = FileWatcher{} // A read error may be temporary.
	} else if loaded.ClusterID == f.current.ClusterID && loaded.GetNodeList().CheckNotOlder(f.current.GetNodeList()) == nil {
		f.current = loaded
	}
	return f.current
}
