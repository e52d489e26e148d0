package stored

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/compression"
)

// imageVersion is the current HandoverBody.ImageVersion. Version 0 has no watermarks, labels or blockers,
// version 1 no owners, and version 2 no conflicts. Version 3 has no classes, and is not compressed.
const imageVersion = 4

// TableImage is the content with which a lock table opens.
type TableImage struct {
	Epoch      uint64
	LastToken  uint64
	Watermarks []Watermark
	Txns       []Txn
	Waits      []Wait // each queue in order
	Search     deadlock.SearchState
	Conflicts  []Conflict
}

// MakeHandoverBody returns the body of the Handover command for image. Its compression shortens the handovers of a node whose link is full.
func MakeHandoverBody(image *TableImage) *HandoverBody {
	return &HandoverBody{ImageVersion: imageVersion, Image: compression.AppendFrame(nil, image.Encode(), compression.Strong)}
}

// Encode returns the image before its compression.
func (i *TableImage) Encode() []byte { return codec.Marshal(versionedImage{i, imageVersion}) }

// ParseHandoverBody is the inverse of MakeHandoverBody, also for earlier versions. The image may alias body.Image.
func ParseHandoverBody(body *HandoverBody) (*TableImage, error) {
	if body.ImageVersion > imageVersion {
		return nil, fmt.Errorf("table image version is %d, expected at most %d", body.ImageVersion, imageVersion)
	}
	image, encoded := new(TableImage), body.Image
	if body.ImageVersion >= 4 {
		var err error
		if encoded, err = compression.DecodeFrame(nil, encoded); err != nil {
			return nil, fmt.Errorf("decompress table image: %w", err)
		}
	}
	return image, codec.Unmarshal(encoded, versionedImage{image, body.ImageVersion})
}

type versionedImage struct {
	image   *TableImage
	version uint64
}

func (v versionedImage) Code(c *codec.Codec) {
	codec.Int(c, &v.image.Epoch)
	codec.Int(c, &v.image.LastToken)
	if v.version >= 1 {
		codec.Slice(c, &v.image.Watermarks, codec.Struct)
	}
	codec.Slice(c, &v.image.Txns, func(c *codec.Codec, txn *Txn) { txn.code(c, v.version) })
	codec.Slice(c, &v.image.Waits, codec.Struct)
	v.image.Search.Code(c)
	if v.version >= 3 {
		codec.Slice(c, &v.image.Conflicts, codec.Struct)
	}
	if v.version >= 4 && (c.IsDecoding() && !c.IsAtEnd() || slices.ContainsFunc(v.image.Txns, func(txn Txn) bool { return txn.ClassName != "" })) {
		for index := range v.image.Txns {
			codec.String(c, &v.image.Txns[index].ClassName)
		}
	}
}

// Conflict is the recent failure of a lock request at its caller's limit, which a resumed transaction may still ask for.
type Conflict struct {
	Txn, BlockerID    model.TxnID
	Outcome           model.Outcome
	Key, BlockerLabel string
}

// Code implements codec.Value.
func (f *Conflict) Code(c *codec.Codec) {
	f.Txn.Code(c)
	f.BlockerID.Code(c)
	codec.Int(c, &f.Outcome)
	codec.String(c, &f.Key)
	codec.String(c, &f.BlockerLabel)
}

// Watermark summarizes the removed transactions of one event loop's coordinators.
type Watermark struct {
	// LoopID is the coordinator ID with incarnation 0.
	LoopID uint32
	// HighestSerial is the maximum over the messages that the table has received.
	HighestSerial uint64
	// HighestRevokedToken is the maximum over the transactions that the table ended without their coordinator.
	HighestRevokedToken uint64
}

// Code implements codec.Value.
func (w *Watermark) Code(c *codec.Codec) {
	codec.Fixed32(c, &w.LoopID)
	codec.Fixed64(c, &w.HighestSerial)
	codec.Int(c, &w.HighestRevokedToken)
}

// Phase is the protocol step of a Txn.
type Phase uint8

// Phases. A Txn in PhaseLocking waits if the image has a Wait for it.
const (
	PhaseLocking    Phase = 0
	PhaseCertifying Phase = 1
	PhaseFailed     Phase = 2
	PhaseCommitting Phase = 3
	PhasePreparing  Phase = 4
	PhasePrepared   Phase = 5
	PhaseDeferred   Phase = 6
)

// Txn is a transaction's locks, and what the reply to its last request needs.
type Txn struct {
	ID           model.TxnID
	Token        uint64
	RankFloor    deadlock.Rank
	Request      uint32
	GrantedCount uint16
	Failure      model.Outcome
	Phase        Phase
	IsReleased   bool
	IsEnded      bool
	Grants       []Grant
	Certificate  []byte
	Label        string
	ClassName    string
	// BlockerID and BlockerLabel name the holder that caused Failure, if any.
	BlockerID    model.TxnID
	BlockerLabel string
	Owner        model.Owner
}

func (t *Txn) code(c *codec.Codec, version uint64) {
	t.ID.Code(c)
	codec.Int(c, &t.Token)
	codec.Int(c, &t.RankFloor)
	codec.Int(c, &t.Request)
	codec.Int(c, &t.GrantedCount)
	codec.Int(c, &t.Failure)
	codec.Int(c, &t.Phase)
	codec.Bool(c, &t.IsReleased)
	codec.Bool(c, &t.IsEnded)
	codec.Slice(c, &t.Grants, codec.Struct)
	codec.Bytes(c, &t.Certificate)
	if version >= 1 {
		codec.String(c, &t.Label)
		t.BlockerID.Code(c)
		codec.String(c, &t.BlockerLabel)
	}
	if version >= 2 {
		t.Owner.Code(c)
	}
}

// Wait is one queued lock request.
type Wait struct {
	ID        model.WaitID
	Mode      model.Mode
	Priority  uint8
	Age       model.Timestamp
	RankFloor deadlock.Rank
	// Timeout is the remaining time, or 0 if the wait is unbounded.
	Timeout    time.Duration
	Label      []byte
	HeldShards []model.ShardID
	Key        []byte
	Since      model.Timestamp
	// Change is set for model.Increment.
	Change model.BoundedDelta
}

// Code implements codec.Value.
func (w *Wait) Code(c *codec.Codec) {
	w.ID.Code(c)
	codeReserved(c, 0, 0)
	codec.Int(c, &w.Mode)
	codec.Int(c, &w.Priority)
	codeReserved(c, 0, 0)
	codec.Fixed64(c, &w.Age)
	codec.Int(c, &w.RankFloor)
	codec.Int(c, &w.Timeout)
	codec.Bytes(c, &w.Label)
	codec.Slice(c, &w.HeldShards, codec.Int)
	codeReserved(c, 1)
	codec.Bytes(c, &w.Key)
	codec.Fixed64(c, &w.Since)
	if w.Mode == model.Increment {
		w.Change.Code(c)
	}
}

// codeReserved codes bytes of the format that always have the given values.
func codeReserved(c *codec.Codec, values ...uint8) {
	for _, expected := range values {
		actual := expected
		codec.Int(c, &actual)
		if actual != expected {
			c.Fail()
		}
	}
}
