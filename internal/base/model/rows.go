package model

import (
	"fmt"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
)

// Limits on client input.
const (
	MaxKeyBytes      = 1 << 10
	MaxValueBytes    = 1 << 20
	MaxLabelBytes    = 256
	MaxClassBytes    = 64
	MaxTxnLocks      = 10_000  // lock requests per transaction, upgrades included
	MaxTxnWriteBytes = 4 << 20 // keys and values written by one transaction
	MaxReadBytes     = 4 << 20 // values returned by one lock call
	MaxMessageBytes  = 16 << 20
)

// Mode is a lock mode.
type Mode = deadlock.Mode

// Lock modes.
const (
	Shared    = deadlock.Shared
	Exclusive = deadlock.Exclusive
	Increment = deadlock.Increment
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

// MaxResumeStateBytes bounds the list of a transaction's grants. A transaction with more does not survive a failure.
const MaxResumeStateBytes = 1 << 20

// CheckRestoredRow is CheckRow that also accepts a request record.
func CheckRestoredRow(key, value []byte) error {
	if idempotencyKey, isRecord := ParseRequestRecordKey(key); isRecord {
		key = idempotencyKey
	}
	return CheckRow(key, value)
}

// CheckRow returns an error if key or value is outside the limits on client input.
func CheckRow(key, value []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return fmt.Errorf("key has %d bytes; it must have 1 to %d", len(key), MaxKeyBytes)
	}
	if len(value) > MaxValueBytes {
		return fmt.Errorf("the value of key %.64q has %d bytes; the limit is %d", string(key), len(value), MaxValueBytes)
	}
	return nil
}
