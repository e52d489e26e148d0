package wire

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of snapshots and restores to shards.
const (
	KindSnapshotControl = firstShardKind + snapshotKinds + iota
	KindCommitHoldReply
	KindSnapshotRead
	KindRestoreRequest
	KindFeedRead
)

// Kinds of the messages of snapshots and restores to coordinators.
const (
	KindCommitHold = FirstCoordinatorKind + snapshotKinds + iota
)

func init() {
	registerMessage[SnapshotControl]()
	registerMessage[CommitHoldReply]()
	registerMessage[SnapshotRead]()
	registerMessage[RestoreRequest]()
	registerMessage[CommitHold]()
}

// CallID matches a CallReply with its request. It is a Timestamp of the caller.
type CallID = model.Timestamp

// SnapshotID names one attempt to open a snapshot, by its event loop and that loop's Timestamp.
type SnapshotID = model.TxnID

// SnapshotStep is what a SnapshotControl asks for.
type SnapshotStep uint8

// Steps.
const (
	// StepProbe checks that StepHold would succeed, and delays no transaction.
	StepProbe SnapshotStep = iota
	// StepHold stops the shard's grants and its exclusive holders' commits, for Duration at most.
	StepHold
	// StepCut ends the hold and opens the snapshot. It is answered once the snapshot can be read.
	StepCut
	// StepHoldAndCut is both, for a snapshot of this shard only. CallReply.Hold replaces the Sequence
	// of its ID, so that a late copy of the request cannot give that ID another content.
	StepHoldAndCut
	// StepRenew restarts the snapshot's Timeout.
	StepRenew
	// StepClose ends the hold or the snapshot. It is answered once that is applied.
	StepClose
	// StepReserve reserves the next free interval of Duration, and is answered when that starts.
	StepReserve
)

// SnapshotControl asks the leader of a shard for one step of a snapshot.
type SnapshotControl struct {
	Call     CallID
	Snapshot SnapshotID
	Step     SnapshotStep
	Duration time.Duration
	// Prefix selects the rows that will be read. Transactions that write no such row are not waited for.
	Prefix string
	// Hold is CallReply.Hold of the StepHold that a StepCut ends. A late copy of either must not cut at another instant.
	Hold model.Timestamp
	// Timeout is how long the snapshot lasts without a renewal.
	Timeout time.Duration
	// WithCursor, in the step that starts the hold, has the cut enable the shard's change feed, and report CallReply.FeedStart.
	WithCursor bool
}

// Kind implements Message.
func (*SnapshotControl) Kind() Kind { return KindSnapshotControl }

// Code implements codec.Value.
func (m *SnapshotControl) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Call)
	m.Snapshot.Code(c)
	codec.Int(c, &m.Step)
	codec.Int(c, &m.Duration)
	codec.Fixed64(c, &m.Hold)
	codec.Int(c, &m.Timeout)
	codec.String(c, &m.Prefix)
	codec.Bool(c, &m.WithCursor)
}

// CommitHold asks Coordinator which of Txns have sent no commit request, and to send none for those during Duration.
type CommitHold struct {
	Coordinator uint32
	Shard       model.ShardID
	// Number distinguishes the holds of Shard.
	Number   model.Timestamp
	Duration time.Duration
	// IsEnded ends the hold with Number early, and needs no reply.
	IsEnded bool
	Txns    []model.TxnID
}

// Kind implements Message.
func (*CommitHold) Kind() Kind { return KindCommitHold }

// Code implements codec.Value.
func (m *CommitHold) Code(c *codec.Codec) {
	codec.Fixed32(c, &m.Coordinator)
	codec.Int(c, &m.Shard)
	codec.Fixed64(c, &m.Number)
	codec.Int(c, &m.Duration)
	codec.Bool(c, &m.IsEnded)
	codec.Slice(c, &m.Txns, codec.Struct)
}

// CommitHoldReply is the CommitHold that it answers, with only the transactions that are now held.
type CommitHoldReply struct {
	CommitHold
	// IsRefused means that a commit call is being resumed. Only its previous owner knew whether it has sent a commit request.
	IsRefused bool
	// Resumes has those of Txns that are being resumed with another call, or with none.
	Resumes []PendingResume
}

// PendingResume is a resume that not all shards have accepted yet.
type PendingResume struct {
	Txn   model.TxnID
	Owner model.Owner
}

// Code implements codec.Value.
func (r *PendingResume) Code(c *codec.Codec) {
	r.Txn.Code(c)
	r.Owner.Code(c)
}

// Kind implements Message.
func (*CommitHoldReply) Kind() Kind { return KindCommitHoldReply }

// Code implements codec.Value.
func (m *CommitHoldReply) Code(c *codec.Codec) {
	m.CommitHold.Code(c)
	codec.Bool(c, &m.IsRefused)
	codec.Slice(c, &m.Resumes, codec.Struct)
}

// SnapshotRead asks any replica for the existing rows among Keys or, without Keys,
// for the first rows that start with Prefix and follow StartAfter.
type SnapshotRead struct {
	Call               CallID
	Snapshot           SnapshotID
	Keys               [][]byte
	Prefix, StartAfter []byte
	// EndBefore, unless it is empty, is a key with Prefix that all rows must precede.
	EndBefore []byte
	// MaxRows, MaxBytes and MaxPageBytes are a storage.PageLimit.
	MaxRows, MaxBytes, MaxPageBytes int
	// IsUnordered asks for the page of a storage.UnorderedScan at Position. It excludes Keys and StartAfter.
	IsUnordered bool
	Position    ScanPosition
}

// ScanBranchCount is the number of pages that an unordered scan can have in flight.
const ScanBranchCount = 3

// ScanPosition identifies the next row of an unordered scan, which only one replica can continue. It is zero at the start.
type ScanPosition struct {
	Node model.NodeID
	// Scan is the call that has started it.
	Scan CallID
	// Branch selects one of the scan's sequences of pages, which divide its rows in the order of their requests. RowCount counts those of that branch.
	Branch, RowCount int
}

// ListOtherBranches returns the start of each branch of the scan but the first.
func (p *ScanPosition) ListOtherBranches() (starts []ScanPosition) {
	for branch := 1; branch < ScanBranchCount; branch++ {
		starts = append(starts, ScanPosition{Node: p.Node, Scan: p.Scan, Branch: branch})
	}
	return starts
}

// Code implements codec.Value.
func (p *ScanPosition) Code(c *codec.Codec) {
	codec.Int(c, &p.Node)
	codec.Fixed64(c, &p.Scan)
	codec.Int(c, &p.Branch)
	codec.Int(c, &p.RowCount)
}

// Kind implements Message.
func (*SnapshotRead) Kind() Kind { return KindSnapshotRead }

// Code implements codec.Value.
func (m *SnapshotRead) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Call)
	m.Snapshot.Code(c)
	codec.Slice(c, &m.Keys, codec.Bytes)
	codec.Bytes(c, &m.Prefix)
	codec.Bytes(c, &m.StartAfter)
	codec.Bytes(c, &m.EndBefore)
	codec.Int(c, &m.MaxRows)
	codec.Int(c, &m.MaxBytes)
	codec.Int(c, &m.MaxPageBytes)
	codec.Bool(c, &m.IsUnordered)
	m.Position.Code(c)
}

// RestoreRequest asks the leader of a shard to advance to State, if that follows its own, and then to write Rows
// if it is in State. Without Rows, the reply also says whether the shard has any.
type RestoreRequest struct {
	Call  CallID
	State model.RestoreState
	Rows  model.RowList
	// HistoryKey is the CallReply.HistoryKey that the step to model.RestoreEnded requires, or 0 for that of a shard without an override.
	HistoryKey uint64
}

// Kind implements Message.
func (*RestoreRequest) Kind() Kind { return KindRestoreRequest }

// Code implements codec.Value.
func (m *RestoreRequest) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Call)
	m.State.Code(c)
	codec.Bytes(c, (*[]byte)(&m.Rows))
	codec.Fixed64(c, &m.HistoryKey)
}

// CallStatus is the result of a call.
type CallStatus uint8

// Statuses.
const (
	StatusOK CallStatus = iota
	// StatusRetry means that a later attempt may succeed.
	StatusRetry
	// StatusMissing means that the replica does not have the snapshot.
	StatusMissing
	StatusDamaged
	StatusOverloaded
	// StatusRestoring means that the shard's restore is incomplete.
	StatusRestoring
	// StatusInUse means that the shard has open transactions, so no restore can start.
	StatusInUse
	// StatusInterrupted means that an unordered scan cannot continue.
	StatusInterrupted
	// StatusSilent is never sent. It stands for a reply that has not arrived in time.
	StatusSilent
)

// CallReply answers a SnapshotControl, a SnapshotRead or a RestoreRequest.
type CallReply struct {
	Call   CallID
	Status CallStatus
	Rows   model.RowList
	// HasMore, NextKey and NextRowBytes are those of storage.RowPage.
	HasMore      bool
	NextKey      []byte
	NextRowBytes int
	// Position follows the page of an unordered scan.
	Position ScanPosition
	// ReadDuration is how long the replica waited for its row store.
	ReadDuration time.Duration
	// AppliedIndex is the last entry that the replica has applied, if it refuses a SnapshotRead. IsCurrent means that
	// it leads and has applied the snapshot's seal, if there is one: a replica that is further behind may yet get the view.
	AppliedIndex uint64
	IsCurrent    bool
	// Restore, HasRows and HistoryKey describe the shard in the reply to a RestoreRequest. See replication.Group.GetHistoryKey.
	Restore    model.RestoreState
	HasRows    bool
	HistoryKey uint64
	// FeedStart answers the cut of a SnapshotControl.WithCursor.
	FeedStart FeedStart
	// Hold is the number of the hold that a SnapshotControl started.
	Hold model.Timestamp
}

// FeedStart locates a snapshot in the log of one shard.
type FeedStart struct {
	// The entries from ScanIndex through CutIndex restate the open prepares, and end with the cut. They have no commit, and no other cut.
	ScanIndex, CutIndex uint64
	// LossTerm is the first term after the last recovery that may have lost entries, or 0.
	LossTerm uint64
	// SealBound is at least the commit timestamp of each write that the snapshot has on this shard.
	SealBound model.Timestamp
	// CutBound is the clock bound of the entry at CutIndex.
	CutBound model.Timestamp
}

// Code implements codec.Value.
func (s *FeedStart) Code(c *codec.Codec) {
	codec.Int(c, &s.ScanIndex)
	codec.Int(c, &s.CutIndex)
	codec.Int(c, &s.LossTerm)
	codec.Int(c, &s.SealBound)
	codec.Int(c, &s.CutBound)
}

// Kind implements Message.
func (*CallReply) Kind() Kind { return KindCallReply }

// Code implements codec.Value.
func (m *CallReply) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Call)
	codec.Int(c, &m.Status)
	codec.Bytes(c, (*[]byte)(&m.Rows))
	codec.Bool(c, &m.HasMore)
	codec.Bytes(c, &m.NextKey)
	codec.Int(c, &m.NextRowBytes)
	m.Position.Code(c)
	codec.Int(c, &m.ReadDuration)
	codec.Int(c, &m.AppliedIndex)
	codec.Bool(c, &m.IsCurrent)
	m.Restore.Code(c)
	codec.Bool(c, &m.HasRows)
	codec.Int(c, &m.HistoryKey)
	codec.Fixed64(c, &m.Hold)
	m.FeedStart.Code(c)
}
