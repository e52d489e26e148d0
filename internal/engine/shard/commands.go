package shard

import (
	"encoding/binary"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A Raft entry, like a saved state, is commandFormatVersion followed by commands. A command is a
// kind byte, a 12-byte TxnID, a 4-byte body length and the body.
const (
	commandFormatVersion = 1
	commandHeaderBytes   = 17
)

type commandKind uint8

// Command kinds. Each comment names the fields of commandBody that the kind uses.
const (
	// commandOpen (Number: term) precedes all of a leader's other commands, and consumes a handover.
	commandOpen commandKind = iota + 1
	// commandHandover (Data: tableImage) offers the lock table to the next leader.
	commandHandover
	// commandCommit (Writes, Shards: prepared participants) is the commit point of a transaction.
	commandCommit
	// commandPrepare (Number: token, Shards: the primary, Grants, Writes) replicates locks and writes.
	commandPrepare
	// commandCommitPrepared and commandAbortPrepared end a prepared transaction.
	commandCommitPrepared
	commandAbortPrepared
	// commandForgetDecision says that every participant has applied a commit.
	commandForgetDecision
	// commandFence (Number: request, Shards, Grants) and commandLiftFence add and remove a fence.
	commandFence
	commandLiftFence
	// commandCertify (Data: model.Certificate) stores a certificate.
	commandCertify
	// commandKeepDecision (Shards) and commandSetRetention (Data: retentionState) occur only in saved states.
	commandKeepDecision
	commandSetRetention
)

// commandBody has the fields of all command kinds. An unused field takes one byte.
type commandBody struct {
	Number uint64
	Shards []model.ShardID
	Writes []wire.RowWrite
	Grants []grantImage
	Data   []byte
}

func (b *commandBody) Code(c *codec.Codec) {
	codec.Int(c, &b.Number)
	codec.ReusedSlice(c, &b.Shards, codec.Int)
	codec.ReusedSlice(c, &b.Writes, codec.Struct)
	codec.ReusedSlice(c, &b.Grants, codec.Struct)
	codec.Bytes(c, &b.Data)
}

// appendCommand appends a command to batch, which may be empty. body may be nil.
func appendCommand(batch []byte, c *codec.Codec, kind commandKind, txn model.TxnID, body codec.Value) []byte {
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

// visitCommands passes each command of batch to visit. Bodies alias batch.
func visitCommands(batch []byte, visit func(kind commandKind, txn model.TxnID, body []byte) error) error {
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
		if err := visit(commandKind(rest[0]), txn, rest[commandHeaderBytes:end:end]); err != nil {
			return fmt.Errorf("command kind %d: %w", rest[0], err)
		}
		rest = rest[end:]
	}
	return nil
}

// decodeBody decodes a replicated command body into a reused buffer. The body is checksummed and was
// written by this code, so failure means that the replica cannot continue correctly.
func (s *Set) decodeBody(body []byte) *commandBody {
	if err := s.codec.Decode(body, &s.commandBody); err != nil {
		panic(fmt.Errorf("replicated command body: %w", err))
	}
	return &s.commandBody
}
