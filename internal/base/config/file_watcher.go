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
