package rowstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A metadata mirror is a file with a checksum, a second copy of a shard's value in metadataSpace, and a metadataLocation.
// It is durably removed before each commit, and written after it. It may be missing or torn.

const (
	// metadataMirrorVersion is the seed of the checksum, so each version rejects the others. Version 0 has no metadataLocation.
	metadataMirrorVersion = 1
	mirrorChecksumBytes   = 8
	metadataLocationBytes = 16
)

// metadataLocation is the manifest's description of the tables that cover a shard's metadata key: their highest
// table number, and the key's highest sequence number. A commit raises both. A compaction never lowers
// tableNumber, and may reset sequenceNumber to 0.
type metadataLocation struct{ tableNumber, sequenceNumber uint64 }

// metadataLocations has the metadataLocation of each shard.
type metadataLocations map[model.ShardID]metadataLocation

func locateMetadata(database *pebble.DB) metadataLocations {
	locations := metadataLocations{}
	levels, _ := database.SSTables() // Only options can fail.
	for _, tables := range levels {
		for index := range tables {
			table := &tables[index]
			shard, sequenceNumber := parseShard(table.Largest.UserKey), table.Largest.SeqNum()
			if !table.Largest.IsUpperBoundFor(bytes.Compare, makeKey(shard, metadataSpace, nil)) {
				continue
			}
			if table.Largest.IsExclusiveSentinel() { // The table of an extended checkpoint ends with a range deletion.
				sequenceNumber = table.LargestSeqNum
			}
			locations[shard] = metadataLocation{
				tableNumber:    max(locations[shard].tableNumber, uint64(table.FileNum)),
				sequenceNumber: max(locations[shard].sequenceNumber, uint64(sequenceNumber)),
			}
		}
	}
	return locations
}

type metadataMirror struct {
	value    []byte
	location metadataLocation
}

// matchesLocation reports whether compactions alone can have changed m.location to current.
func (m metadataMirror) matchesLocation(current metadataLocation) bool {
	return current.tableNumber >= m.location.tableNumber && (current.sequenceNumber == m.location.sequenceNumber || current.sequenceNumber == 0)
}

func formatMetadataMirrorName(shard model.ShardID) string { return fmt.Sprintf("%d.metadata", shard) }

func computeMirrorChecksum(payload []byte) uint64 {
	digest := xxhash.NewWithSeed(metadataMirrorVersion)
	_, _ = digest.Write(payload) // It has no failure.
	return digest.Sum64()
}

func (s *Store) removeMetadataMirrors(shards []model.ShardID) error {
	var paths []string
	for _, shard := range shards {
		paths = append(paths, s.directory.getPath(formatMetadataMirrorName(shard)))
	}
	if err := s.removeStagedFiles(paths); err != nil {
		return err
	}
	return s.directory.syncEntries()
}

// replaceMetadataMirrors durably removes the mirror of each shard in replacements, and writes those that have a value.
// A rejected mirror must not remain, because later compactions can raise the shard's table numbers until it matches.
func (s *Store) replaceMetadataMirrors(replacements map[model.ShardID]metadataMirror) error {
	if len(replacements) == 0 {
		return nil
	}
	if err := s.removeMetadataMirrors(slices.Collect(maps.Keys(replacements))); err != nil {
		return err
	}
	for shard, mirror := range replacements {
		if mirror.value != nil {
			s.writeMetadataMirror(shard, mirror)
		}
	}
	return nil
}

// writeMetadataMirror ignores errors, which only leave the shard without a mirror.
func (s *Store) writeMetadataMirror(shard model.ShardID, mirror metadataMirror) {
	payload := binary.LittleEndian.AppendUint64(slices.Clip(mirror.value), mirror.location.tableNumber)
	payload = binary.LittleEndian.AppendUint64(payload, mirror.location.sequenceNumber)
	if file, err := s.directory.fileSystem.Create(s.directory.getPath(formatMetadataMirrorName(shard)), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(append(binary.LittleEndian.AppendUint64(nil, computeMirrorChecksum(payload)), payload...))
		_ = file.Close()
	}
}

// readMetadataMirror returns false unless the mirror is intact and has metadataMirrorVersion.
func (s *Store) readMetadataMirror(shard model.ShardID) (mirror metadataMirror, isIntact bool) {
	content, err := s.directory.readFile(formatMetadataMirrorName(shard))
	if err != nil || len(content) < mirrorChecksumBytes+commitNumberBytes+metadataLocationBytes ||
		binary.LittleEndian.Uint64(content) != computeMirrorChecksum(content[mirrorChecksumBytes:]) {
		return mirror, false
	}
	offset := len(content) - metadataLocationBytes
	return metadataMirror{value: content[mirrorChecksumBytes:offset], location: metadataLocation{
		tableNumber:    binary.LittleEndian.Uint64(content[offset:]),
		sequenceNumber: binary.LittleEndian.Uint64(content[offset+metadataLocationBytes/2:]),
	}}, true
}

// readVersionZeroMirror returns a mirror without a location, which cannot be checked. It exists only until a start
// can read the shard's metadata, or until its next commit, and may be all that opens a damaged sole copy after the upgrade.
func (s *Store) readVersionZeroMirror(shard model.ShardID) (mirror metadataMirror, isIntact bool) {
	content, err := s.directory.readFile(formatMetadataMirrorName(shard))
	if err != nil || len(content) < mirrorChecksumBytes+commitNumberBytes {
		return mirror, false
	}
	value := content[mirrorChecksumBytes:]
	return metadataMirror{value: value}, binary.LittleEndian.Uint64(content) == xxhash.Sum64(value)
}

// parseMetadata returns false unless m.value is valid and needs no conversion.
func (m metadataMirror) parseMetadata(shard model.ShardID) (stored shardMetadata, isValid bool) {
	stored, err := parseShardMetadata(shard, m.value)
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
