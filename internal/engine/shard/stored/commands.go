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

// Kind is the type of a command.
type Kind uint8

// Command kinds. Parentheses name the type of the body, if the kind has one.
const (
	// Open (OpenBody) precedes all of a leader's other commands, and consumes a handover.
	Open Kind = 1
	// Handover (HandoverBody) offers the lock table to the next leader.
	Handover Kind = 2
	// Commit (CommitBody) is the commit point of a transaction.
	Commit Kind = 3
	// Prepare (PrepareBody) replicates locks and writes.
	Prepare Kind = 4
	// CommitPrepared and AbortPrepared end a prepared transaction.
	CommitPrepared Kind = 5
	AbortPrepared  Kind = 6
	// ForgetDecision says that every participant has applied a commit.
	ForgetDecision Kind = 7
	// Fence (FenceBody) and LiftFence add and remove a fence.
	Fence     Kind = 8
	LiftFence Kind = 9
	// Certify (CertifyBody) stores a certificate.
	Certify Kind = 10
	// KeepDecision (CommitBody) and SetRetentionV1 (RetentionBody) occur only in saved states.
	KeepDecision   Kind = 11
	SetRetentionV1 Kind = 12
	// KeepEvidence (EvidenceBody) stores the records for the next Certify.
	KeepEvidence Kind = 13
	// SetRetention (RetentionBody) occurs only in saved states.
	SetRetention Kind = 14
	// Revoke (OwnerBody) says that no later epoch may restore the transaction's locks or queue its wait.
	Revoke Kind = 15
	// SetOwner (OwnerBody) replaces a transaction's earlier owners.
	SetOwner Kind = 16
	// SetEpoch (EpochBody) and SetClaimFloor (FloorBody) occur only in saved states.
	SetEpoch      Kind = 17
	SetClaimFloor Kind = 18
	// SetWitnesses (WitnessesBody) lasts until the next Open.
	SetWitnesses Kind = 25
	// SettleIntents (FloorBody) says that each earlier intent for a higher sequence has a Revoke.
	SettleIntents Kind = 40
	// KeepIntent occurs only in saved states.
	KeepIntent Kind = 41
	// CutSnapshot (Cut) pins the rows for the snapshot that the TxnID names, and SealSnapshot makes them readable.
	CutSnapshot  Kind = 19
	SealSnapshot Kind = 20
	// RenewSnapshot restarts the timeout of a snapshot, and CloseSnapshot ends it.
	RenewSnapshot Kind = 21
	CloseSnapshot Kind = 22
	// Restore (RestoreStep) advances a restore or loads rows. SetRestoreState (the same) sets any state.
	Restore         Kind = 23
	SetRestoreState Kind = 24
	// SetLastCommit (LastCommitBody) occurs only in saved states.
	SetLastCommit Kind = 30
	// Refuse says that this shard may not decide a commit of the transaction.
	Refuse Kind = 31
	// SetRefusalFloor refuses all transactions up to TxnID.Sequence. It occurs only in saved states, and no longer rises.
	SetRefusalFloor Kind = 32
	// RefuseEarlierOwners (OwnerBody) says that no pipelined prepare or commit of a lower generation may follow.
	RefuseEarlierOwners Kind = 33
	// KeepVote (EpochBody) says that the epoch has confirmed the reads of a transaction that may be revoked.
	KeepVote Kind = 50
	// AdvanceClock has no body. Its TxnID.Sequence is a Timestamp that those of all later epochs exceed.
	AdvanceClock Kind = 51
	// SetLeaseExtension (LeaseExtensionBody) adds to the wait of every later leader for the leases of its predecessors.
	SetLeaseExtension Kind = 60
	// EndTokens (TokensBody) lists the tokens whose locks have ended since the previous entry.
	EndTokens Kind = 70
	// SetEndedTokens (EndedTokensBody) occurs only in saved states.
	SetEndedTokens Kind = 71
	// SetRestrictionArchive and SetRefusalArchive (ArchiveBody) occur only in saved states.
	SetRestrictionArchive Kind = 80
	SetRefusalArchive     Kind = 81
	// Cancel (OwnerBody) is a Revoke whose cause is an operator or the idle timeout. It has no effect if the owner is replaced.
	Cancel Kind = 82
	// KeepRepetition says that the client may have begun the transaction again under another ID.
	KeepRepetition Kind = 83
	// KeepHandoverPart (EncodedBody) has bytes that precede HandoverBody.Image of the next Handover. An Open discards them.
	KeepHandoverPart Kind = 84
	// KeepResumePoint (ResumePointBody) names the resume state that every later resume must continue.
	KeepResumePoint Kind = 85
)

// EncodedBody is a body that has already been encoded.
type EncodedBody []byte

// Code implements codec.Value.
func (b *EncodedBody) Code(c *codec.Codec) { codec.Remainder(c, (*[]byte)(b)) }

// Write is the new value of one row.
type Write struct {
	Key   []byte
	Value model.Value
}

// Code implements codec.Value.
func (w *Write) Code(c *codec.Codec) {
	codec.Bytes(c, &w.Key)
	w.Value.Code(c)
}

// Grant is one held lock.
type Grant struct {
	Key    []byte
	Since  model.Timestamp
	Number uint32
	Mode   model.Mode
}

// Code implements codec.Value.
func (g *Grant) Code(c *codec.Codec) {
	codec.Bytes(c, &g.Key)
	codec.Fixed64(c, &g.Since)
	codec.Int(c, &g.Number)
	codec.Int(c, &g.Mode)
}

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
