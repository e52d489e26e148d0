package rowstore

import (
	"encoding/binary"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// The version is the highest byte of the commit number.
	versionShift = 56
	// unescapedVersion has no list of value files, and each stored value is the row's value.
	unescapedVersion = 0
	// mixedVersion has pointers and escaped values, and may also have values of unescapedVersion.
	mixedVersion = 1
	// metadataVersion has no unescaped value that starts with the marker.
	metadataVersion = 2
)

// shardMetadata is the value in metadataSpace.
type shardMetadata struct {
	version      uint64
	commitNumber uint64
	valueFiles   []valuefile.Info
	replica      []byte
}

func (m shardMetadata) encode() []byte {
	return append(valuefile.AppendList(encodeCommitNumber(m.commitNumber|m.version<<versionShift), m.valueFiles), m.replica...)
}

func parseShardMetadata(shard model.ShardID, value []byte) (parsed shardMetadata, _ error) {
	header, rest, isValid := binary.LittleEndian.Uint64(value), value[commitNumberBytes:], true
	version := header >> versionShift
	if parsed.version = version; version != unescapedVersion {
		parsed.valueFiles, rest, isValid = valuefile.CutList(rest, shard)
	}
	if !isValid || version > metadataVersion {
		return parsed, fmt.Errorf("the metadata of shard %d is invalid or has version %d, expected at most %d", shard, version, metadataVersion)
	}
	parsed.commitNumber, parsed.replica = header&(1<<versionShift-1), append([]byte(nil), rest...)
	return parsed, nil
}
