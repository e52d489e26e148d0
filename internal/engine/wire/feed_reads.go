package wire

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

func init() {
	registerMessage[FeedRead]()
	registerMessage[FeedPage]()
}

// FeedPosition identifies the next change in a shard's log. It is part of a cursor, so its encoding outlives the process.
type FeedPosition struct {
	// The entries before Index, the first CommandCount commands of that entry, and WriteCount writes of the next command have been sent.
	Index                    uint64
	CommandCount, WriteCount uint32
	// ScanDistance entries before Index have the writes of all open prepares, the last clock bound, and the cut if IsBeforeSeal.
	ScanDistance uint64
	// Fingerprint is the low half of the last clock bound that has been read, counting an entry that has been sent in part.
	// Unlike an index and a term, it does not recur after a rollback of all replicas.
	Fingerprint uint32
	// LossTerm is that of the shard's last recovery with a loss.
	LossTerm uint64
	// IsBeforeSeal means that later commits may belong to the snapshot at which the feed has begun.
	IsBeforeSeal bool
}

// Code implements codec.Value. Most positions take 9 to 11 bytes.
func (p *FeedPosition) Code(c *codec.Codec) {
	codec.Int(c, &p.Index)
	codec.Int(c, &p.ScanDistance)
	codec.Fixed32(c, &p.Fingerprint)
	hasDetails := *p != FeedPosition{Index: p.Index, ScanDistance: p.ScanDistance, Fingerprint: p.Fingerprint}
	if codec.Bool(c, &hasDetails); hasDetails {
		codec.Int(c, &p.CommandCount)
		codec.Int(c, &p.WriteCount)
		codec.Int(c, &p.LossTerm)
		codec.Bool(c, &p.IsBeforeSeal)
	}
}

// FeedSelection selects the keys of a feed.
type FeedSelection struct {
	Prefix                string
	IncludeRequestRecords bool
}

// FeedRead asks any replica for the changes at Position.
type FeedRead struct {
	Call CallID
	// Stream names the sender's stream, so that the replica can continue its previous scan.
	Stream    CallID
	Selection FeedSelection
	Position  FeedPosition
	// The page stays within MaxBytes, and ends soon after MaxChanges.
	MaxBytes, MaxChanges int
	// Interval, unless it is 0, marks a poll: a read without credit, which does not use the disk. It waits for a change, or
	// for a resolved timestamp above Resolved, and looks for them at most once per Interval.
	Interval time.Duration
	Resolved model.Timestamp
}

// Kind implements Message.
func (*FeedRead) Kind() Kind { return KindFeedRead }

// Code implements codec.Value.
func (m *FeedRead) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Call)
	codec.Fixed64(c, &m.Stream)
	codec.String(c, &m.Selection.Prefix)
	codec.Bool(c, &m.Selection.IncludeRequestRecords)
	m.Position.Code(c)
	codec.Int(c, &m.MaxBytes)
	codec.Int(c, &m.MaxChanges)
	codec.Int(c, &m.Interval)
	codec.Fixed64(c, &m.Resolved)
}

// FeedStatus is the result of a FeedRead.
type FeedStatus uint8

// Statuses.
const (
	FeedOK FeedStatus = iota
	// FeedUnavailable means that the replica has not reached the position, lacks its rows, or has too many readers.
	FeedUnavailable
	// FeedNotHosted means that the node has no replica of the shard.
	FeedNotHosted
	// FeedNotRetained means that the replica lacks the entries. Another may have them.
	FeedNotRetained
	// FeedBehind means that the replica's log ends before the position, or that it has not applied the recovery of its LossTerm.
	FeedBehind
	// FeedRecovered and FeedRestored mean that the rows are no longer the result of the changes.
	FeedRecovered
	FeedRestored
	// FeedDiverged means that the entries before the position have been undone.
	FeedDiverged
	// FeedInvalid means that the position does not fit the log.
	FeedInvalid
)

// FeedPage answers a FeedRead.
type FeedPage struct {
	Call   CallID
	Status FeedStatus
	// Changes is the encoding of the field changes of a ReadChangesResponse, so that no node decodes them again.
	Changes []byte
	// Position follows Changes. All changes up to Resolved precede it.
	Position FeedPosition
	Resolved model.Timestamp
	// ClockBound is the highest of the entries that the replica has scanned.
	ClockBound model.Timestamp
	// HasMore means that the replica has applied later entries. NextBytes is the size of a change that exceeded MaxBytes, or 0.
	HasMore   bool
	NextBytes int
	IsLeader  bool
	// ReadDuration is the time from the request's arrival to this reply.
	ReadDuration time.Duration
}

// Kind implements Message.
func (*FeedPage) Kind() Kind { return KindFeedPage }

// Code implements codec.Value.
func (m *FeedPage) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Call)
	codec.Int(c, &m.Status)
	codec.Bytes(c, &m.Changes)
	m.Position.Code(c)
	codec.Fixed64(c, &m.Resolved)
	codec.Fixed64(c, &m.ClockBound)
	codec.Bool(c, &m.HasMore)
	codec.Int(c, &m.NextBytes)
	codec.Bool(c, &m.IsLeader)
	codec.Int(c, &m.ReadDuration)
}
