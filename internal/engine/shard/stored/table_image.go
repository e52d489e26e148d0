package stored

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// TableImage is the content with which a lock table opens.
type TableImage struct {
	Epoch     uint64
	LastToken uint64
	Txns      []Txn
	Waits     []Wait // each queue in order
	Search    deadlock.SearchState
}

// Code implements codec.Value.
func (i *TableImage) Code(c *codec.Codec) {
	codec.Int(c, &i.Epoch)
	codec.Int(c, &i.LastToken)
	codec.Slice(c, &i.Txns, codec.Struct)
	codec.Slice(c, &i.Waits, codec.Struct)
	i.Search.Code(c)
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
}

// Code implements codec.Value.
func (t *Txn) Code(c *codec.Codec) {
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
