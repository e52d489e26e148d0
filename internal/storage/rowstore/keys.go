package rowstore

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
)

// A database key is the format version, the big-endian shard, a key space and the caller's key.
const (
	formatVersion    = 1
	shardPrefixBytes = 5
	keyPrefixBytes   = shardPrefixBytes + 1

	// startSpace and endSpace bound the keys of a shard, and hold no value.
	startSpace = chunk.RowSpace - 1
	endSpace   = metadataSpace + 1
	// metadataSpace has the empty key, and the two of writeMetadata.
	metadataSpace = chunk.RecordSpace + 1
)

func appendShardPrefix(buffer []byte, shard model.ShardID) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, formatVersion), uint32(shard))
}

func parseShard(key []byte) model.ShardID { return model.ShardID(binary.BigEndian.Uint32(key[1:])) }

func appendKey(buffer []byte, shard model.ShardID, space byte, key []byte) []byte {
	return append(append(appendShardPrefix(buffer, shard), space), key...)
}

func makeKey(shard model.ShardID, space byte, key []byte) []byte {
	return appendKey(make([]byte, 0, keyPrefixBytes+len(key)), shard, space, key)
}

// getShardRange returns the range of all keys of shard.
func getShardRange(shard model.ShardID) pebble.KeyRange {
	return pebble.KeyRange{Start: makeKey(shard, startSpace, nil), End: makeKey(shard, endSpace, nil)}
}
