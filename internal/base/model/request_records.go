package model

import "strings"

// MaxIdempotencyKeyBytes bounds the key that names an idempotent call.
const MaxIdempotencyKeyBytes = 256

// MaxStoredKeyBytes bounds the keys of rows and of request records.
const MaxStoredKeyBytes = requestRecordPrefixBytes + MaxIdempotencyKeyBytes

const requestRecordPrefixBytes = MaxKeyBytes + 1

// RequestRecordPrefix and an idempotency key form the key of a request record, which holds the result of an idempotent call.
// Any bytes up to MaxKeyBytes are a client's key. So the prefix is longer than that, and it sorts after all such keys.
var RequestRecordPrefix = strings.Repeat("\xff", requestRecordPrefixBytes)

// EndOfStoredKeys sorts after the keys of all rows and request records.
var EndOfStoredKeys = strings.Repeat("\xff", MaxStoredKeyBytes+1)

// ParseRequestRecordKey reports whether key is that of a request record, and returns its idempotency key.
func ParseRequestRecordKey[Key string | []byte](key Key) (idempotencyKey Key, isRecord bool) {
	if len(key) <= requestRecordPrefixBytes || len(key) > MaxStoredKeyBytes || string(key[:requestRecordPrefixBytes]) != RequestRecordPrefix {
		return idempotencyKey, false
	}
	return key[requestRecordPrefixBytes:], true
}

// IsRequestRecordKey reports whether key is that of a request record.
func IsRequestRecordKey[Key string | []byte](key Key) bool {
	_, isRecord := ParseRequestRecordKey(key)
	return isRecord
}

// RequestRecordDescription stands for RequestRecordPrefix in text for a person.
const RequestRecordDescription = "(request)"

// DescribeKey returns key for a person: unchanged, unless it is that of a request record or of a prefix lock.
func DescribeKey(key string) string {
	if prefix, isPrefixLock := ParsePrefixLockKey(key); isPrefixLock {
		return PrefixLockDescription + prefix
	}
	if idempotencyKey, isRecord := ParseRequestRecordKey(key); isRecord {
		return RequestRecordDescription + idempotencyKey
	}
	return key
}
