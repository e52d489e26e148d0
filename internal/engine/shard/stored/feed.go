package stored

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Command kinds of the change feed. See journal/change-feed.md.
//
// The cut of a snapshot with a cursor is a sequence of entries without a commit: EnableFeed, a RestatePrepare for each open
// prepare that the snapshot excludes, and CutSnapshot. So the first CutSnapshot from the start of that sequence is the cursor's own.
const (
	// EnableFeed (FeedBody) has every replica retain its log, unless it has no remaining time. It also occurs in saved states.
	EnableFeed Kind = 180
	// RaisePrepare (TimestampBody) says that the commit timestamp of an open prepare will exceed the timestamp.
	RaisePrepare Kind = 181
	// RestatePrepare (PrepareBodyPrefix) repeats an open prepare for readers that start after it. It says nothing about its commit timestamp.
	RestatePrepare Kind = 182
)

// FeedBody is the body of EnableFeed.
type FeedBody struct {
	// Remaining is how long a later leader continues the feed without a read, on its monotonic clock.
	Remaining time.Duration
}

// Code implements codec.Value.
func (b *FeedBody) Code(c *codec.Codec) { codec.Fixed64(c, &b.Remaining) }

// TimestampBody is the body of RaisePrepare.
type TimestampBody struct{ Timestamp model.Timestamp }

// Code implements codec.Value.
func (b *TimestampBody) Code(c *codec.Codec) { codec.Fixed64(c, &b.Timestamp) }

// FindClockBound returns the highest Timestamp of the AdvanceClock commands in entry, or 0. That is the commit timestamp of each Commit in entry,
// and is below that of each Prepare. An entry with either has a higher bound than all earlier entries.
func FindClockBound(entry []byte) (bound model.Timestamp) {
	_ = VisitCommands(entry, func(kind Kind, txn model.TxnID, _ []byte) error { // The caller's own visit reports a malformed entry.
		if kind == AdvanceClock {
			bound = max(bound, model.Timestamp(txn.Sequence))
		}
		return nil
	})
	return bound
}

// codeOptionalTimestamp codes the last field of a body, which is absent if it is 0.
func codeOptionalTimestamp(c *codec.Codec, timestamp *model.Timestamp) {
	if c.IsAtEnd() {
		*timestamp = 0
	} else if c.IsDecoding() || *timestamp != 0 {
		codec.Fixed64(c, timestamp)
	}
}
