package rowstore

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A metadata mirror is a file with a checksum and a second copy of a shard's value in metadataSpace. It is never
// outdated, because it is durably removed before each commit, and written after it. It may be missing or torn.

const mirrorChecksumBytes = 8

func formatMetadataMirrorName(shard model.ShardID) string { return fmt.Sprintf("%d.metadata", shard) }

func (s *Store) removeMetadataMirrors(group []*commit) error {
	var paths []string
	for _, member := range group {
		paths = append(paths, s.directory.getPath(formatMetadataMirrorName(member.replica.shard)))
	}
	if err := s.removeStagedFiles(paths); err != nil {
		return err
	}
	return s.directory.syncEntries()
}

// writeMetadataMirror ignores errors, which only leave the shard without a mirror.
func (s *Store) writeMetadataMirror(shard model.ShardID, value []byte) {
	if file, err := s.directory.fileSystem.Create(s.directory.getPath(formatMetadataMirrorName(shard)), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(value)), value...))
		_ = file.Close()
	}
}

// readMetadataMirror returns false unless the mirror is intact, and needs no conversion.
func (s *Store) readMetadataMirror(shard model.ShardID) (stored shardMetadata, isValid bool) {
	content, err := s.directory.readFile(formatMetadataMirrorName(shard))
	if err != nil || len(content) < mirrorChecksumBytes+commitNumberBytes {
		return stored, false
	}
	checksum, value := binary.LittleEndian.Uint64(content), content[mirrorChecksumBytes:]
	if checksum != xxhash.Sum64(value) {
		return stored, false
	}
	stored, err = parseShardMetadata(shard, value)
	return stored, err == nil && stored.version == metadataVersion
}

// canOpenTables reports whether the damage of shard is confined to blocks. Otherwise its mirror may describe no readable row.
func (s *Store) canOpenTables(shard model.ShardID, tables []storedTable) bool {
	return !slices.ContainsFunc(tables, func(table storedTable) bool {
		if shard < table.firstShard || shard > table.lastShard {
			return false
		}
		file, err := s.directory.fileSystem.Open(s.directory.getPath(table.name))
		return err != nil || readTable(context.Background(), file, s.pebbleOptions.MakeReaderOptions(), func(*sstable.Reader) error { return nil }) != nil
	})
}
