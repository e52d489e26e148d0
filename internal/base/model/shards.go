package model

import (
	"strings"

	"github.com/cespare/xxhash/v2"
)

// FindShard returns the shard of key. If key starts with "{tag}", only the tag
// counts: a decimal tag n selects shard n mod shardCount, and any other tag is hashed.
// A request record has the shard of its idempotency key.
func FindShard(key string, shardCount int) ShardID {
	if len(key) > requestRecordPrefixBytes {
		key = key[requestRecordPrefixBytes:]
	}
	if strings.HasPrefix(key, "{") {
		if tag, _, closed := strings.Cut(key[1:], "}"); closed {
			if shard, isDecimal := reduceDecimal(tag, shardCount); isDecimal {
				return shard
			}
			key = tag
		}
	}
	return ShardID(xxhash.Sum64String(key) % uint64(shardCount))
}

// reduceDecimal returns digits mod modulus for a decimal number of any length.
func reduceDecimal(digits string, modulus int) (remainder ShardID, isDecimal bool) {
	for _, digit := range []byte(digits) {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		remainder = (remainder*10 + ShardID(digit-'0')) % ShardID(modulus)
	}
	return remainder, digits != ""
}

// ListPrefixShards returns the shards that can have keys with prefix: one if it starts with a whole "{tag}", and otherwise all.
func ListPrefixShards(prefix string, shardCount int) (shards []ShardID) {
	if strings.HasPrefix(prefix, "{") && strings.Contains(prefix, "}") {
		return []ShardID{FindShard(prefix, shardCount)}
	}
	for shard := range ShardID(shardCount) {
		shards = append(shards, shard)
	}
	return shards
}
