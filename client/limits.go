package client

import (
	"fmt"
	"unicode/utf8"
)

// Limits of the store.
const (
	// MaxKeyBytes is the largest key size. A key must not be empty.
	MaxKeyBytes = 1 << 10
	// MaxValueBytes is the largest value size.
	MaxValueBytes = 1 << 20
	// MaxScanPrefixBytes is the largest size of the prefix of Txn.Scan.
	MaxScanPrefixBytes = 256
	// MaxLabelBytes is the largest size of TxnOptions.Label.
	MaxLabelBytes = 256
	// MaxClassBytes is the largest size of TxnOptions.Class.
	MaxClassBytes = 64
	// MaxTxnLocks is the largest number of lock requests per transaction, upgrades included.
	MaxTxnLocks = 10_000
	// MaxTxnWriteBytes is the largest total size of the keys and values that a transaction writes.
	MaxTxnWriteBytes = 4 << 20
	// MaxStepBytes is the largest total size of the keys and values in the steps of one call.
	MaxStepBytes = 8 << 20
	// MaxReadBytes is the largest total size of the values that one call fetches.
	// Only the node can check it, so exceeding it ends the transaction.
	MaxReadBytes = 4 << 20
)

// LimitError refuses a call before anything is sent. The transaction stays open.
// It matches ErrInvalidArgument.
type LimitError struct{ detail string }

// Error names the limit and the value that exceeds it.
func (e *LimitError) Error() string { return ErrInvalidArgument.Error() + ": " + e.detail }

// Unwrap returns ErrInvalidArgument.
func (e *LimitError) Unwrap() error { return ErrInvalidArgument }

func checkLimit(quantity string, actual, limit int) error {
	if actual > limit {
		return &LimitError{fmt.Sprintf("%s is %d, above the limit of %d", quantity, actual, limit)}
	}
	return nil
}

func checkKey(key string) error {
	if key == "" {
		return &LimitError{"key is empty"}
	}
	return checkLimit("key size in bytes", len(key), MaxKeyBytes)
}

func checkText(field, text string, maxBytes int) error {
	if len(text) > maxBytes {
		return checkLimit(field+" size in bytes", len(text), maxBytes)
	}
	if !utf8.ValidString(text) {
		return &LimitError{fmt.Sprintf("%s %q is not valid UTF-8", field, text)}
	}
	return nil
}
