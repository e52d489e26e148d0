package rowstore

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
)

// endOutputAtShardBoundary keeps each table within one shard. Otherwise one damaged file would cost
// several replicas, and an import could not remove its shard's part, because Pebble reads a table to split it.
func endOutputAtShardBoundary(firstKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	return pebble.SpanPolicy{}, getShardRange(parseShard(firstKey)).End, nil
}

// splitTables establishes the same invariant for tables from data directory format 1, by excising the
// empty ranges between shards. Their files are hidden meanwhile, so that Pebble does not read them.
func (s *Store) splitTables(tables []storedTable) error {
	hiddenNames, shardsBeforeGap := map[string]bool{}, map[model.ShardID]bool{}
	for _, table := range tables {
		for shard := table.firstShard; shard < table.lastShard; shard++ {
			hiddenNames[table.name], shardsBeforeGap[shard] = true, true
		}
	}
	if len(hiddenNames) == 0 {
		return nil
	}
	options := s.makeMaintenanceOptions()
	options.FS = hidingFileSystem{FS: options.FS, hiddenNames: hiddenNames}
	database, err := pebble.Open(s.options.Directory, options)
	if err != nil {
		return err
	}
	for shard := range shardsBeforeGap {
		gap := pebble.KeyRange{Start: getShardRange(shard).End, End: getShardRange(shard + 1).Start}
		err = errors.Join(err, database.Excise(context.Background(), gap))
	}
	return errors.Join(err, database.Close())
}

// hidingFileSystem omits names from directory listings.
type hidingFileSystem struct {
	vfs.FS
	hiddenNames map[string]bool
}

func (f hidingFileSystem) List(path string) ([]string, error) {
	names, err := f.FS.List(path)
	return slices.DeleteFunc(names, func(name string) bool { return f.hiddenNames[name] }), err
}
