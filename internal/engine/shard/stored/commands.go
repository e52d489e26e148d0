// Package stored defines what a shard writes to its Raft log and checkpoints.
//
// These encodings outlive the process that wrote them, so the package shares no message type with package wire.
// A change needs a new format version and a decoder for the old one; testdata has the bytes of each version.
package stored

import (
	"encoding/binary"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// A Raft entry, like a saved state, is commandFormatVersion followed by commands. A command is a
// Kind byte, a 12-byte TxnID, a 4-byte body length and the body.
const (
	commandFormatVersion = 1
	commandHeaderBytes   = 17
)

// Kind is the type of a command. Each feature's file declares its kinds; parentheses there name the type of a kind's body.
//
// Earlier releases have numbered their kinds below 100. A new kind takes the next number in the range of its feature:
// 100 epochs and leases, 110 commits, 130 victims, 140 restrictions, 150 intents, 160 snapshots and restores, 170 retention, 180 the change feed.
type Kind uint8

// EncodedBody is a body that has already been encoded.
type EncodedBody []byte

// Code implements codec.Value.
func (b *EncodedBody) Code(c *codec.Codec) { codec.Remainder(c, (*[]byte)(b)) }

// AppendCommand appends a command to batch, which may be empty. body may be nil.
func AppendCommand(batch []byte, c *codec.Codec, kind Kind, txn model.TxnID, body codec.Value) []byte {
	if len(batch) == 0 {
		batch = append(batch, commandFormatVersion)
	}
	batch = binary.LittleEndian.AppendUint64(append(batch, byte(kind)), txn.Sequence)
	batch = append(binary.LittleEndian.AppendUint32(batch, txn.Coordinator), 0, 0, 0, 0)
	if body != nil {
		start := len(batch)
		batch = c.Append(batch, body)
		binary.LittleEndian.PutUint32(batch[start-4:], uint32(len(batch)-start))
	}
	return batch
}

// GetBody returns the body of the command that was appended when batch had offset bytes.
func GetBody(batch []byte, offset int) []byte {
	const versionBytes = 1
	start := max(offset, versionBytes) + commandHeaderBytes
	return batch[start : start+int(binary.LittleEndian.Uint32(batch[start-4:]))]
}

// VisitCommands passes each command of batch to visit. Bodies alias batch.
func VisitCommands(batch []byte, visit func(kind Kind, txn model.TxnID, body []byte) error) error {
	if len(batch) == 0 {
		return nil
	}
	if batch[0] != commandFormatVersion {
		return fmt.Errorf("command format version is %d, expected %d", batch[0], commandFormatVersion)
	}
	for rest := batch[1:]; len(rest) > 0; {
		if len(rest) < commandHeaderBytes {
			return codec.ErrMalformed
		}
		end := commandHeaderBytes + int64(binary.LittleEndian.Uint32(rest[13:]))
		if end > int64(len(rest)) {
			return codec.ErrMalformed
		}
		txn := model.TxnID{Sequence: binary.LittleEndian.Uint64(rest[1:]), Coordinator: binary.LittleEndian.Uint32(rest[9:])}
		if err := visit(Kind(rest[0]), txn, rest[commandHeaderBytes:end:end]); err != nil {
			return fmt.Errorf("command kind %d: %w", rest[0], err)
		}
		rest = rest[end:]
	}
	return nil
}
