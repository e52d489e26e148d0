package chunk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Key spaces.
const (
	// FileSpace has the parts of value files, which precede the rows that point into them.
	FileSpace   byte = 'f'
	RowSpace    byte = 'r'
	RecordSpace byte = 's'
)

// TargetBytes is the size from which an exporter ends a chunk.
const TargetBytes = 1 << 20

const (
	formatVersion = 2
	checksumBytes = 4
)

// ErrMalformed is wrapped by every error of Decoder.
var ErrMalformed = errors.New("malformed snapshot chunk")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Begin returns a chunk without pairs or checksum.
func Begin() []byte { return []byte{formatVersion} }

// AppendPair appends a key, which includes its key space, and a value.
func AppendPair(chunk, key, value []byte) []byte {
	chunk = append(binary.AppendUvarint(chunk, uint64(len(key))), key...)
	return append(binary.AppendUvarint(chunk, uint64(len(value))), value...)
}

// AppendPairInPlace is AppendPair for the value that appendValue appends, which must be below 256 MiB.
func AppendPairInPlace(chunk, key []byte, appendValue func(chunk []byte) []byte) []byte {
	const continuationBit, digitBits = 0x80, 7
	paddedLength := []byte{continuationBit, continuationBit, continuationBit, 0}
	chunk = append(append(binary.AppendUvarint(chunk, uint64(len(key))), key...), paddedLength...)
	start := len(chunk)
	chunk = appendValue(chunk)
	for index := range paddedLength {
		chunk[start-len(paddedLength)+index] |= byte((len(chunk)-start)>>(digitBits*index)) &^ continuationBit
	}
	return chunk
}

// AppendChecksum completes chunk.
func AppendChecksum(chunk []byte) []byte {
	return binary.LittleEndian.AppendUint32(chunk, crc32.Checksum(chunk, checksumTable))
}

// Decoder reads the chunks of one export in order. The zero value is ready for use.
type Decoder struct {
	previousKey []byte
}

// Decode passes each pair of chunk to visit. The slices alias chunk.
func (d *Decoder) Decode(chunk []byte, visit func(key, value []byte)) error {
	end := len(chunk) - checksumBytes
	if end < 1 || crc32.Checksum(chunk[:end], checksumTable) != binary.LittleEndian.Uint32(chunk[end:]) {
		return fmt.Errorf("%w: checksum mismatch over %d bytes", ErrMalformed, len(chunk))
	}
	if chunk[0] != formatVersion {
		return fmt.Errorf("%w: version %d, expected %d", ErrMalformed, chunk[0], formatVersion)
	}
	for pairs := chunk[1:end]; len(pairs) > 0; {
		key, value, rest, isComplete := CutPair(pairs)
		if !isComplete || !d.acceptKey(key) {
			return fmt.Errorf("%w: invalid pair at offset %d", ErrMalformed, end-len(pairs))
		}
		visit(key, value)
		pairs = rest
	}
	return nil
}

// acceptKey reports whether key is in a known key space and above the previous key.
func (d *Decoder) acceptKey(key []byte) bool {
	if bytes.Compare(key, d.previousKey) <= 0 || key[0] != FileSpace && key[0] != RowSpace && key[0] != RecordSpace {
		return false
	}
	d.previousKey = append(d.previousKey[:0], key...)
	return true
}

// CutPair decodes the result of AppendPair at the start of pairs.
func CutPair(pairs []byte) (key, value, rest []byte, isComplete bool) {
	key, rest, hasKey := cutField(pairs)
	value, rest, hasValue := cutField(rest)
	return key, value, rest, hasKey && hasValue
}

func cutField(data []byte) (field, rest []byte, isComplete bool) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil, false
	}
	return data[size:][:length], data[size:][length:], true
}
