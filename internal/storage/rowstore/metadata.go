package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// The version is the highest byte of the commit number.
	versionShift = 56
	// unescapedVersion has no list of value files, and each stored value is the row's value.
	unescapedVersion = 0
	// mixedVersion has pointers and escaped values, and may also have values of unescapedVersion.
	mixedVersion = 1
	// Version 2 has no unescaped value that starts with the marker, and metadataVersion also has a sweep.
	metadataVersion = 3

	// These follow the empty key in metadataSpace.
	metadataPaddingSuffix, metadataCopySuffix = 1, 2
)

// shardMetadata is the value in metadataSpace.
type shardMetadata struct {
	version      uint64
	commitNumber uint64
	valueFiles   []valuefile.Info
	sweep        sweep
	replica      []byte
}

func (m shardMetadata) encode() []byte {
	encoded := valuefile.AppendList(encodeCommitNumber(m.commitNumber|m.version<<versionShift), m.valueFiles)
	if m.version == metadataVersion {
		encoded = m.sweep.appendTo(encoded)
	}
	return append(encoded, m.replica...)
}

func parseShardMetadata(shard model.ShardID, value []byte) (parsed shardMetadata, _ error) {
	header, rest, isValid := binary.LittleEndian.Uint64(value), value[commitNumberBytes:], true
	version := header >> versionShift
	if parsed.version = version; version != unescapedVersion {
		parsed.valueFiles, rest, isValid = valuefile.CutList(rest, shard)
	}
	if isValid && version == metadataVersion {
		parsed.sweep, rest, isValid = cutSweep(rest)
	}
	if !isValid || version > metadataVersion {
		return parsed, fmt.Errorf("the metadata of shard %d is invalid or has version %d, expected at most %d", shard, version, metadataVersion)
	}
	parsed.commitNumber, parsed.replica = header&(1<<versionShift-1), append([]byte(nil), rest...)
	return parsed, nil
}

// writeMetadata writes two copies, so that one damaged block does not stop a shard's only replica. The padding between
// them fills a block, so no compaction puts them into the same one. As part of one table, neither can be from another commit.
func (f *stagedFile) writeMetadata(shard model.ShardID, metadata shardMetadata) error {
	encoded := metadata.encode()
	return errors.Join(f.writer.Set(makeKey(shard, metadataSpace, nil), encoded),
		f.writer.Set(makeKey(shard, metadataSpace, []byte{metadataPaddingSuffix}), make([]byte, tableBlockBytes)),
		f.writer.Set(makeKey(shard, metadataSpace, []byte{metadataCopySuffix}), encoded))
}

// readMetadata returns the first readable copy, and records the damage that it meets.
func (s *Store) readMetadata(database *pebble.DB, shard model.ShardID) (model.Value, error) {
	value, firstError := readValue(database, makeKey(shard, metadataSpace, nil))
	if !isDamageError(firstError) {
		return value, firstError
	}
	value, err := readValue(database, makeKey(shard, metadataSpace, []byte{metadataCopySuffix}))
	switch {
	case value.Exists:
		s.damage.getSource(shard).raiseDamage(storage.DamagePartial, firstError)
	case err == nil || isDamageError(err): // Earlier releases wrote no second copy.
		s.damage.getSource(shard).raiseDamage(storage.DamageTotal, firstError)
		err = nil
	}
	return value, err
}
