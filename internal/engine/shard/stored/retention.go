package stored

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Command kinds of retention.
const (
	// SetRetentionV1 (RetentionBody) occurs only in saved states.
	SetRetentionV1 Kind = 12
	// SetRetention (RetentionBody) occurs only in saved states.
	SetRetention Kind = 14
)

// RetentionBody is the body of SetRetention, with a *Retention, and of SetRetentionV1, with a *RetentionV1.
type RetentionBody struct{ Retention codec.Value }

// Code implements codec.Value.
func (b *RetentionBody) Code(c *codec.Codec) {
	skipSlots(c, 4)
	codeNestedValue(c, b.Retention)
}

// Retention is the expiry state of a replica's system records. It is saved with the rows, but each replica advances its own.
type Retention struct {
	// FirstCommitBucket is the first bucket whose commit records are complete.
	FirstCommitBucket uint64
	// CommitMarks and CertificateMarks are ordered from the oldest.
	CommitMarks, CertificateMarks []AgeMark
}

// Code implements codec.Value.
func (r *Retention) Code(c *codec.Codec) {
	codec.Int(c, &r.FirstCommitBucket)
	codec.Slice(c, &r.CommitMarks, codec.Struct)
	codec.Slice(c, &r.CertificateMarks, codec.Struct)
}

// AgeMark says that at least Age has passed, on monotonic clocks, since Timestamp was issued.
type AgeMark struct {
	Timestamp model.Timestamp
	Age       time.Duration
}

// Code implements codec.Value.
func (m *AgeMark) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Timestamp)
	codec.Int(c, &m.Age)
}

// RetentionV1 is the earlier encoding of Retention, which has a wall time and no marks.
type RetentionV1 Retention

// Code implements codec.Value.
func (r *RetentionV1) Code(c *codec.Codec) {
	var wallTime int64
	codec.Int(c, &wallTime)
	codec.Int(c, &r.FirstCommitBucket)
}
