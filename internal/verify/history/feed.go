package history

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// FeedRecordKind says what a FeedRecord has.
type FeedRecordKind string

// A consumer writes one or more records of InitialRows, then Changes, FinalRows and more Changes, and one of FeedEnd.
const (
	// InitialRows are those of the snapshot that gave the first cursor. Timestamp is its latest commit timestamp.
	InitialRows FeedRecordKind = "initial-rows"
	// Changes are one batch, and Timestamp is its resolved timestamp, or 0.
	Changes FeedRecordKind = "changes"
	// FinalRows are those of a snapshot that began after the consumer had received all earlier records' changes.
	FinalRows FeedRecordKind = "final-rows"
	// FeedEnd follows all changes that the snapshot of FinalRows has, unless the attempt's Label has an error.
	FeedEnd FeedRecordKind = "end"
	// RestoredRows belong to no consumer. Those with the same Label and Timestamp are all rows of an archive at that time.
	RestoredRows FeedRecordKind = "restored-rows"
)

// FeedRecord is a part of what a consumer of the change feed has received. For the rows of
// a snapshot, the begin call lasted from the StartTime to the FinishTime of the attempt.
type FeedRecord struct {
	Kind FeedRecordKind `json:"kind"`
	// Consumer numbers the consumers of one history file.
	Consumer int `json:"consumer"`
	// Timestamp is in Unix nanoseconds of the cluster's clock.
	Timestamp int64    `json:"timestamp"`
	Changes   []Change `json:"changes,omitempty"`
}

// Change is one change of a feed. A row has only the Write.
type Change struct {
	model.Write
	Txn             model.TxnID
	CommitTimestamp int64
	IsIncrement     bool
	Delta           int64
}

// Code implements codec.Value.
func (r *FeedRecord) Code(c *codec.Codec) {
	codec.String(c, (*string)(&r.Kind))
	codec.Int(c, &r.Consumer)
	codec.Int(c, &r.Timestamp)
	codec.Slice(c, &r.Changes, func(c *codec.Codec, change *Change) {
		codec.Struct(c, &change.Write)
		change.Txn.Code(c)
		codeTimeOffset(c, &change.CommitTimestamp, r.Timestamp)
		codec.Bool(c, &change.IsIncrement)
		codec.Int(c, &change.Delta)
	})
}
