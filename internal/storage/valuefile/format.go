package valuefile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// MinValueBytes is the size from which a value belongs in a file. Below it, the pointer would save too little.
	MinValueBytes = 128

	// maxBlockBytes bounds the content of a block with several values. A read decompresses
	// a whole block, and a block of half this size compresses JSON about 7% worse.
	maxBlockBytes = 8 << 10
	// A block is a checksum, the length of a frame, and that frame.
	blockHeaderBytes = 8

	// A stored value that starts with marker continues with one of the two tags. Any other is the row's value
	// itself, as are all values of stores from before value files. The marker is random, and is not valid UTF-8.
	marker     = "\xf7\x1c\x8e\xd3\x5a\xc0\x29\xb6"
	escapeTag  = marker + "\x00"
	pointerTag = marker + "\x01"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Info describes the durable part of a file.
type Info struct {
	Shard model.ShardID
	// Number is unique in the store.
	Number uint64
	Length int64
	// ValueBytes is the uncompressed size of the values.
	ValueBytes int64
}

const nameFormat = "%d-%d.values"

// GetName returns the name of the file.
func (i Info) GetName() string { return fmt.Sprintf(nameFormat, i.Shard, i.Number) }

// ParseName returns the Shard and Number in the name of a value file.
func ParseName(name string) (info Info, isValid bool) {
	_, err := fmt.Sscanf(name, nameFormat, &info.Shard, &info.Number)
	return info, err == nil && info.GetName() == name
}

// Pointer locates a value.
type Pointer struct {
	BlockAddress
	ValueBytes int
}

// BlockAddress locates a block.
type BlockAddress struct {
	FileNumber uint64
	Offset     int64
}

// computeChecksum includes the address, so that a block in the wrong position is invalid.
func (a BlockAddress) computeChecksum(data []byte) uint32 {
	const oddMultiplier = 0x9e3779b1
	return crc32.Update(uint32(a.FileNumber)*oddMultiplier+uint32(a.Offset), checksumTable, data)
}

// AppendTo appends the stored form of p.
func (p Pointer) AppendTo(buffer []byte) []byte {
	return AppendFields(append(buffer, pointerTag...), p.FileNumber, uint64(p.Offset), uint64(p.ValueBytes))
}

// ParsePointer reports whether a stored value is a pointer.
func ParsePointer(stored []byte) (pointer Pointer, isPointer bool) {
	rest, isPointer := bytes.CutPrefix(stored, []byte(pointerTag))
	if !isPointer {
		return Pointer{}, false
	}
	var fields [3]uint64
	rest, isPointer = CutFields(rest, fields[:])
	return Pointer{BlockAddress{fields[0], int64(fields[1])}, int(fields[2])}, isPointer && len(rest) == 0 && fields[2] <= model.MaxValueBytes
}

// EscapeValue returns the stored form of a value that is not in a file.
func EscapeValue(value []byte) []byte {
	if bytes.HasPrefix(value, []byte(marker)) {
		return append([]byte(escapeTag), value...)
	}
	return value
}

// AppendList appends the encoding of files, which belong to one shard.
func AppendList(buffer []byte, files []Info) []byte {
	buffer = AppendFields(buffer, uint64(len(files)))
	for _, file := range files {
		buffer = AppendFields(buffer, file.Number, uint64(file.Length), uint64(file.ValueBytes))
	}
	return buffer
}

// CutList decodes the result of AppendList at the start of data.
func CutList(data []byte, shard model.ShardID) (files []Info, rest []byte, isValid bool) {
	var fields [3]uint64
	rest, isValid = CutFields(data, fields[:1])
	for count := fields[0]; isValid && count > 0; count-- {
		rest, isValid = CutFields(rest, fields[:])
		files = append(files, Info{Shard: shard, Number: fields[0], Length: int64(fields[1]), ValueBytes: int64(fields[2])})
	}
	return files, rest, isValid
}

// AppendFields appends varints.
func AppendFields(buffer []byte, fields ...uint64) []byte {
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

// CutFields fills fields from the varints at the start of data.
func CutFields(data []byte, fields []uint64) (rest []byte, isValid bool) {
	for index := range fields {
		field, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, false
		}
		fields[index], data = field, data[size:]
	}
	return data, true
}
