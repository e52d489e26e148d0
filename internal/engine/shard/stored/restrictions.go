package stored

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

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
	// ResumePoint is omitted if it is 0, as in format 5.
	ResumePoint uint64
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
	} else if c.IsDecoding() || r.ResumePoint != 0 {
		codec.Int(c, &r.ResumePoint)
	}
}

// ResumePointBody is the body of KeepResumePoint.
type ResumePointBody struct {
	// Point has the generation of a resume, above the 32 bits of its state's checksum.
	Point uint64
}

// Code implements codec.Value.
func (b *ResumePointBody) Code(c *codec.Codec) { codec.Int(c, &b.Point) }
