package main

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/edgechase/edgechase/client"
)

// version identifies a row's value. Each write increments the sequence number that its
// transaction read, so the versions of a key form a chain. The zero value is an absent row.
type version struct {
	Sequence int    `json:",omitempty"`
	Writer   string `json:",omitempty"`
}

// mirrorSuffix marks a key that tests deletion. It is locked together with the preceding key
// of its call, equals that row at odd sequence numbers, and is deleted at even ones.
const mirrorSuffix = "/mirror"

func isMirrorKey(key string) bool { return strings.HasSuffix(key, mirrorSuffix) }

func (v version) getMirrorVersion() version {
	if v.Sequence%2 == 0 {
		return version{}
	}
	return v
}

// largeRowBytes is the padding of a key with largeRowInfix. Five such rows exceed a page of a scan.
const largeRowBytes = 256 << 10

// encodeVersion appends padding that depends on key and v, which exposes a truncated value or the value of another key.
// That has up to 512 bytes, or for one value in 32 up to 32 KiB.
func encodeVersion(key string, v version) []byte {
	header := fmt.Sprintf("%d %s ", v.Sequence, v.Writer)
	checksum := crc32.ChecksumIEEE([]byte(key + header))
	repeatCount := int(1 + checksum%64)
	if strings.Contains(key, largeRowInfix) {
		repeatCount = largeRowBytes / 8
	} else if checksum>>27 == 0 {
		repeatCount *= 64
	}
	return []byte(header + strings.Repeat(fmt.Sprintf("%08x", checksum), repeatCount))
}

// decodeVersion returns sequence number -1 for a value that encodeVersion cannot have produced.
func decodeVersion(key string, row client.Row) (v version) {
	if !row.Exists {
		return version{}
	}
	_, err := fmt.Sscan(string(row.Value), &v.Sequence, &v.Writer)
	if err != nil || !bytes.Equal(row.Value, encodeVersion(key, v)) {
		return version{Sequence: -1, Writer: fmt.Sprintf("corrupt value %.80q", row.Value)}
	}
	return v
}

// encodeValue returns the stored form of a value of a group's row: a counter's number itself, or a version with that writer.
func encodeValue(key, value string) []byte {
	if isCounterKey(key) {
		return []byte(value)
	}
	return encodeVersion(key, version{Sequence: 1, Writer: value})
}

// decodeValue returns "" for an absent row.
func decodeValue(key string, stored client.Row) string {
	if isCounterKey(key) && len(stored.Value) > 0 {
		return string(stored.Value)
	}
	return decodeVersion(key, stored).Writer
}

// maxFailedValueBytes is the size to which an idempotent call truncates the value that its failed step has found.
const maxFailedValueBytes = 1024

// decodeFailedValue is decodeValue for a value that may be truncated to maxFailedValueBytes.
func decodeFailedValue(key string, found client.Row) string {
	if fields := strings.Fields(string(found.Value)); len(found.Value) == maxFailedValueBytes && len(fields) > 1 &&
		bytes.HasPrefix(encodeValue(key, fields[1]), found.Value) {
		return fields[1]
	}
	return decodeValue(key, found)
}
