package stored

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Command kinds of restrictions and refusals.
const (
	// Revoke (OwnerBody) says that no later epoch may restore the transaction's locks or queue its wait.
	Revoke Kind = 15
	// SetOwner (OwnerBody) replaces a transaction's earlier owners.
	SetOwner Kind = 16
	// SetClaimFloor (FloorBody) occurs only in saved states.
	SetClaimFloor Kind = 18
	// Refuse says that this shard may not decide a commit of the transaction.
	Refuse Kind = 31
	// SetRefusalFloor refuses all transactions up to TxnID.Sequence. It occurs only in saved states, and no longer rises.
	SetRefusalFloor Kind = 32
	// RefuseEarlierOwners (OwnerBody) says that no pipelined prepare or commit of a lower generation may follow.
	RefuseEarlierOwners Kind = 33
	// KeepVote (EpochBody) says that the epoch has confirmed the reads of a transaction that may be revoked.
	KeepVote Kind = 50
	// SetRestrictionArchive and SetRefusalArchive (ArchiveBody) occur only in saved states.
	SetRestrictionArchive Kind = 80
	SetRefusalArchive     Kind = 81
	// Cancel (OwnerBody) is a RefuseResumes whose cause is an operator, and also refuses retries. Before cluster version 8, it had all three causes.
	Cancel Kind = 82
	// KeepRepetition says that the client may have begun the transaction again under another ID.
	KeepRepetition Kind = 83
	// KeepResumePoint (ResumePointBody) names the resume state that every later resume must continue.
	KeepResumePoint Kind = 85
	// RefuseResumes (OwnerBody) is a Revoke that refuses every claim, after an idle timeout or a rollback. It has no effect if the owner is replaced.
	RefuseResumes Kind = 140
)

// OwnerBody is the body of Revoke and SetOwner.
type OwnerBody struct {
	// RestoredEpoch is the epoch that restored the transaction's locks, or 0.
	RestoredEpoch uint64
	Owner         model.Owner
}

// Code implements codec.Value.
func (b *OwnerBody) Code(c *codec.Codec) {
	codec.Int(c, &b.RestoredEpoch)
	skipSlots(c, 3)
	codeOwner(c, &b.Owner)
}

// FloorBody is the body of SetClaimFloor and SettleIntents. Sequence is a TxnID.Sequence.
type FloorBody struct{ Sequence uint64 }

// Code implements codec.Value.
func (b *FloorBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.Sequence) }

// ArchiveBody is the body of SetRestrictionArchive and SetRefusalArchive. It describes two segments of system records.
type ArchiveBody struct {
	// Segment numbers the segment that receives records. It opened at OpenedAt, and its predecessor is kept too.
	Segment  uint64
	OpenedAt model.Timestamp
	// Floor and PreviousFloor are the highest TxnID.Sequence in those two segments.
	Floor, PreviousFloor uint64
	// DeletedBy follows the last change of every restriction in a deleted segment.
	DeletedBy model.Timestamp
}

// Code implements codec.Value.
func (b *ArchiveBody) Code(c *codec.Codec) {
	codec.Int(c, &b.Segment)
	codec.Int(c, &b.OpenedAt)
	codec.Int(c, &b.Floor)
	codec.Int(c, &b.PreviousFloor)
	codec.Int(c, &b.DeletedBy)
}

// Restriction is an archived restriction of one transaction.
type Restriction struct {
	Owner                             model.Owner
	IsRevoked, IsCanceled, IsRepeated bool
	RestoredEpoch, VotedEpoch         uint64
	AbortedAt                         model.Timestamp
	// Format 5 ends before ResumePoint, and format 6 before RefusesResumes. A record omits them while they are zero.
	ResumePoint uint64
	// RefusesResumes is implied by IsCanceled, and then not set.
	RefusesResumes bool
}

// Code implements codec.Value.
func (r *Restriction) Code(c *codec.Codec) {
	codeOwner(c, &r.Owner)
	codec.Bool(c, &r.IsRevoked)
	codec.Bool(c, &r.IsCanceled)
	codec.Bool(c, &r.IsRepeated)
	codec.Int(c, &r.RestoredEpoch)
	codec.Int(c, &r.VotedEpoch)
	codec.Int(c, &r.AbortedAt)
	if c.IsAtEnd() {
		r.ResumePoint = 0
	} else if c.IsDecoding() || r.ResumePoint != 0 || r.RefusesResumes {
		codec.Int(c, &r.ResumePoint)
	}
	if c.IsAtEnd() {
		r.RefusesResumes = false
	} else if c.IsDecoding() || r.RefusesResumes {
		codec.Bool(c, &r.RefusesResumes)
	}
}

// ResumePointBody is the body of KeepResumePoint.
type ResumePointBody struct {
	// Point has the generation of a resume, above the 32 bits of its state's checksum.
	Point uint64
}

// Code implements codec.Value.
func (b *ResumePointBody) Code(c *codec.Codec) { codec.Int(c, &b.Point) }
