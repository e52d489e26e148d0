package model

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
)

// Limits on client input.
const (
	MaxKeyBytes      = 1 << 10
	MaxValueBytes    = 1 << 20
	MaxLabelBytes    = 256
	MaxTxnLocks      = 10_000  // lock requests per transaction, upgrades included
	MaxTxnWriteBytes = 4 << 20 // keys and values written by one transaction
	MaxReadBytes     = 4 << 20 // values returned by one lock call
	MaxMessageBytes  = 16 << 20
)

// Mode is a lock mode.
type Mode = deadlock.Mode

// Lock modes, in order of strength.
const (
	Shared    = deadlock.Shared
	Exclusive = deadlock.Exclusive
)

// Value is the content of a row, or its absence.
type Value struct {
	Data   []byte
	Exists bool
}

// Code implements codec.Value.
func (v *Value) Code(c *codec.Codec) {
	codec.Bool(c, &v.Exists)
	codec.Bytes(c, &v.Data)
}

// Write replaces a row. A Value that does not exist deletes the row.
type Write struct {
	Key   string
	Value Value
}

// Code implements codec.Value.
func (w *Write) Code(c *codec.Codec) {
	codec.String(c, &w.Key)
	w.Value.Code(c)
}

// FindShard returns the shard of key. If key starts with "{tag}", only the tag
// counts: a decimal tag n selects shard n mod shardCount, and any other tag is hashed.
func FindShard(key string, shardCount int) ShardID {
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
