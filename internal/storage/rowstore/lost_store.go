package rowstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
)

// lostShardSet has the shards whose rows were in a lost store, and removes lostMarkerFile once all are replaced.
// It is safe for concurrent use.
type lostShardSet struct {
	directory directory
	// mutex is never held during I/O, because event loops take it.
	mutex sync.Mutex
	// shards is nil unless lostMarkerFile exists.
	shards     map[model.ShardID]bool
	isComplete bool
}

func (l *lostShardSet) loadMarker(stored directory) {
	if l.directory = stored; stored.hasFile(lostMarkerFile) {
		l.shards = map[model.ShardID]bool{}
	}
}

// addShard takes a shard without metadata, and reports whether it may have had rows.
func (l *lostShardSet) addShard(shard model.ShardID) (isLost bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.shards != nil && !l.isComplete {
		l.shards[shard] = true
	}
	return l.shards[shard]
}

// removeShard requires durable metadata of shard.
func (l *lostShardSet) removeShard(shard model.ShardID) error {
	return l.applyChange(func() { delete(l.shards, shard) })
}

func (l *lostShardSet) applyChange(change func()) error {
	l.mutex.Lock()
	change()
	isReplaced := l.isComplete && l.shards != nil && len(l.shards) == 0
	if isReplaced {
		l.shards = nil
	}
	l.mutex.Unlock()
	if !isReplaced {
		return nil
	}
	if err := l.directory.fileSystem.Remove(l.directory.getPath(lostMarkerFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.directory.syncEntries()
}

// FinishStartup declares that OpenReplica has been called for each shard that the node has had. Any other shard is new.
func (s *Store) FinishStartup() error {
	return s.lostShards.applyChange(func() { s.lostShards.isComplete = true })
}

// ListFilesInRemovalOrder returns the paths of the files of a store that Open has refused, without subdirectories.
// Manifests are first and tables last, so that Open also refuses what remains after an interrupted removal.
func ListFilesInRemovalOrder(path string) (paths []string, _ error) {
	entries, err := os.ReadDir(path)
	var manifests, others, tables []string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case entry.IsDir():
		case strings.HasPrefix(strings.TrimPrefix(name, mirrorPrefix), manifestPrefix):
			manifests = append(manifests, name)
		case strings.HasSuffix(name, ".sst"):
			tables = append(tables, name)
		default:
			others = append(others, name)
		}
	}
	for _, name := range slices.Concat(manifests, others, tables) {
		paths = append(paths, filepath.Join(path, name))
	}
	return paths, err
}
