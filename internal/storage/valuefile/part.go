package valuefile

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrInvalidPart is wrapped by the errors of Writer.AddPart that come from its argument.
var ErrInvalidPart = errors.New("invalid part of a value file")

// Part is consecutive blocks of a file, as a replica copy transfers them.
type Part struct {
	File   Info
	Offset int64
	Blocks []byte
}

// AppendKey appends the encoding of all fields but File.Shard and Blocks. Keys sort by file number and offset.
func (p Part) AppendKey(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, p.File.Number), uint64(p.Offset))
	return AppendFields(buffer, uint64(p.File.Length), uint64(p.File.ValueBytes))
}

// ParsePart decodes the result of Part.AppendKey.
func ParsePart(key, blocks []byte) (Part, error) {
	const addressBytes = 16
	var fields [2]uint64
	if rest, isValid := CutFields(key[min(len(key), addressBytes):], fields[:]); !isValid || len(rest) > 0 {
		return Part{}, fmt.Errorf("%w: its key is %x", ErrInvalidPart, key)
	}
	file := Info{Number: binary.BigEndian.Uint64(key), Length: int64(fields[0]), ValueBytes: int64(fields[1])}
	return Part{File: file, Offset: int64(binary.BigEndian.Uint64(key[8:])), Blocks: blocks}, nil
}

// AddPart continues the copy of another file, whose pointers stay valid but for their FileNumber.
// It verifies each block, and then changes its checksum in part.Blocks to that for this file. It cannot be mixed with AddValue.
func (w *Writer) AddPart(part Part) error {
	if part.Offset != w.Length || part.Offset+int64(len(part.Blocks)) > part.File.Length {
		return fmt.Errorf("%w: %d bytes at offset %d of %d, expected offset %d", ErrInvalidPart, len(part.Blocks), part.Offset, part.File.Length, w.Length)
	}
	for start := 0; start < len(part.Blocks); {
		source := BlockAddress{part.File.Number, part.Offset + int64(start)}
		frame, err := parseBlock(part.Blocks[start:], source)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidPart, source.wrapError(err))
		}
		block := part.Blocks[start:][:blockHeaderBytes+len(frame)]
		binary.LittleEndian.PutUint32(block, BlockAddress{w.Number, source.Offset}.computeChecksum(block[4:]))
		start += len(block)
	}
	w.Length, w.ValueBytes, w.isDirty = w.Length+int64(len(part.Blocks)), part.File.ValueBytes, true
	_, err := w.file.Write(part.Blocks)
	return err
}
