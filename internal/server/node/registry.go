package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

const (
	// registryFileName is the shardRegistry's file in the data directory.
	registryFileName = "created_shards.json"
	// RegistryCopyDirectoryName is beside the configuration file, so its copies outlive the data directories.
	RegistryCopyDirectoryName = "created_shards"

	registryFormatVersion = 1
)

// registryRecord is the content of a shardRegistry's files.
type registryRecord struct {
	FormatVersion int             `json:"format_version"`
	Shards        []model.ShardID `json:"shards"`
}

// shardRegistry is a replication.ShardRegistry that a goroutine writes to disk after each change.
type shardRegistry struct {
	isCreated, isRecorded []atomic.Bool // indexed by shard
	paths                 []string
	logger                *slog.Logger

	changes    wakeup.Signal
	stopWriter context.CancelFunc
	writer     sync.WaitGroup
}

// openShardRegistry must precede the opening of the event log. The caller must call close.
func openShardRegistry(options *Options) *shardRegistry {
	primaryPath, copyPath := filepath.Join(options.DataDirectory, registryFileName), getCopyPath(options, ".json")
	r := &shardRegistry{
		isCreated: make([]atomic.Bool, options.Cluster.ShardCount), isRecorded: make([]atomic.Bool, options.Cluster.ShardCount),
		paths: []string{primaryPath, copyPath}, logger: options.Logger, changes: wakeup.NewSignal(),
	}
	if !r.loadFile(primaryPath) && wasDirectoryUsed(options.DataDirectory) {
		r.addAll()
	}
	r.loadFile(copyPath)
	r.writeFiles()
	ctx, cancel := context.WithCancel(context.Background())
	r.stopWriter = cancel
	r.writer.Go(func() {
		for r.changes.Wait(ctx) == nil {
			r.writeFiles()
		}
	})
	return r
}

// getCopyPath returns the path of this node's file in RegistryCopyDirectoryName whose name ends in suffix.
func getCopyPath(options *Options, suffix string) string {
	name := fmt.Sprintf("%016x-node%d%s", xxhash.Sum64String(options.Cluster.ClusterID), options.Node, suffix)
	return filepath.Join(filepath.Dir(options.ConfigPath), RegistryCopyDirectoryName, name)
}

// wasDirectoryUsed reports whether a node has left files in the data directory that outlast a lost log.
func wasDirectoryUsed(path string) (wasUsed bool) {
	for _, name := range []string{EventsDirectoryName, QuarantineDirectoryName} {
		_ = fs.WalkDir(os.DirFS(filepath.Join(path, name)), ".", func(_ string, entry fs.DirEntry, err error) error {
			wasUsed = wasUsed || err == nil && entry.Type().IsRegular()
			return nil
		})
	}
	return wasUsed
}

// Contains implements replication.ShardRegistry.
func (r *shardRegistry) Contains(shard model.ShardID) bool { return r.isCreated[shard].Load() }

// IsRecorded implements replication.ShardRegistry.
func (r *shardRegistry) IsRecorded(shard model.ShardID) bool { return r.isRecorded[shard].Load() }

// Add implements replication.ShardRegistry.
func (r *shardRegistry) Add(shard model.ShardID) {
	if int(shard) < len(r.isCreated) && !r.Contains(shard) {
		r.isCreated[shard].Store(true)
		r.changes.Notify()
	}
}

func (r *shardRegistry) addAll() {
	for shard := range model.ShardID(len(r.isCreated)) {
		r.Add(shard)
	}
}

// loadFile reports whether the file exists. An unreadable one may have listed any shard, so it counts as listing all.
func (r *shardRegistry) loadFile(path string) (exists bool) {
	if _, err := os.Stat(path); err != nil {
		return false
	}
	var record registryRecord
	content, err := os.ReadFile(path)
	if err = errors.Join(err, json.Unmarshal(content, &record)); err != nil || record.FormatVersion != registryFormatVersion {
		r.logger.Warn("cannot read the list of created shards; assuming that all exist",
			"path", path, "format_version", record.FormatVersion, "error", err)
		r.addAll()
	}
	for _, shard := range record.Shards {
		r.Add(shard)
	}
	return true
}

// writeFiles only logs a failure, because the configuration's directory may be read-only.
func (r *shardRegistry) writeFiles() {
	r.changes.Clear()
	record := registryRecord{FormatVersion: registryFormatVersion, Shards: []model.ShardID{}}
	for shard := range model.ShardID(len(r.isCreated)) {
		if r.Contains(shard) {
			record.Shards = append(record.Shards, shard)
		}
	}
	for _, path := range r.paths {
		if err := writeJSONFile(path, record); err != nil {
			r.logger.Warn("cannot record the created shards, which protects them from starting empty", "path", path, "error", err)
		}
	}
	for _, shard := range record.Shards {
		r.isRecorded[shard].Store(true)
	}
}

func (r *shardRegistry) close() {
	r.stopWriter()
	r.writer.Wait()
	if len(r.changes) > 0 {
		r.writeFiles()
	}
}

// writeJSONFile atomically and durably replaces the file at path, unless it already holds value.
func writeJSONFile(path string, value any) error {
	content, err := json.Marshal(value)
	if current, _ := os.ReadFile(path); err != nil || string(current) == string(content) {
		return err
	}
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return diskio.SyncPath(directory)
}
