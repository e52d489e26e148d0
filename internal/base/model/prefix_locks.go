package model

import (
	"fmt"
	"strings"
)

// Limits on a scan in a transaction.
const (
	MaxScanPrefixBytes = MaxStoredKeyBytes - requestRecordPrefixBytes
	MaxScanPageRows    = 10_000
	// MaxScanPageBytes ends a page with the row that reaches it.
	MaxScanPageBytes = 1 << 20
	// MaxSkippingRows bounds the keys, or the page, of a call that skips locked rows.
	MaxSkippingRows = 256
)

// PrefixLockDescription stands for the marker of a prefix lock's key in text for a person.
const PrefixLockDescription = "(prefix)"

const prefixLockByte = 0xfe

// prefixLockMarker has the length of RequestRecordPrefix, so no client's key has it, and FindShard skips it.
var prefixLockMarker = strings.Repeat(string([]byte{prefixLockByte}), requestRecordPrefixBytes)

// MakePrefixLockKey returns the key under which lock tables, records and certificates list the lock of prefix. No row has it.
func MakePrefixLockKey(prefix string) string { return prefixLockMarker + prefix }

// IsPrefixLockKey reports whether key, which is that of a lock, is a result of MakePrefixLockKey.
func IsPrefixLockKey[Key string | []byte](key Key) bool {
	return len(key) > requestRecordPrefixBytes && key[0] == prefixLockByte
}

// ParsePrefixLockKey reverses MakePrefixLockKey. It returns any other key unchanged.
func ParsePrefixLockKey[Key string | []byte](key Key) (prefix Key, isPrefixLock bool) {
	if !IsPrefixLockKey(key) {
		return key, false
	}
	return key[requestRecordPrefixBytes:], true
}

// CheckScan returns an error unless prefix selects one shard, and start and end are empty or have that prefix.
func CheckScan(prefix, start, end string) error {
	switch {
	case len(prefix) > MaxScanPrefixBytes:
		return fmt.Errorf("scan prefix has %d bytes; the limit is %d", len(prefix), MaxScanPrefixBytes)
	case !strings.HasPrefix(prefix, "{") || !strings.Contains(prefix, "}"):
		return fmt.Errorf("scan prefix %.64q does not start with a whole {tag}; only a snapshot scans several shards", prefix)
	}
	for _, bound := range [...]struct{ name, key string }{{"start", start}, {"end", end}} {
		if len(bound.key) > MaxKeyBytes+1 { // The successor of a key has one byte more.
			return fmt.Errorf("scan %s has %d bytes; the limit is %d", bound.name, len(bound.key), MaxKeyBytes+1)
		}
		if bound.key != "" && !strings.HasPrefix(bound.key, prefix) {
			return fmt.Errorf("scan %s %.64q does not begin with the prefix %.64q; it must be a whole key", bound.name, bound.key, prefix)
		}
	}
	return nil
}
