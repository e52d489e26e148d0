package stored

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Command kinds of snapshots and restores.
const (
	// CutSnapshot (Cut) pins the rows for the snapshot that the TxnID names, and SealSnapshot makes them readable.
	CutSnapshot  Kind = 19
	SealSnapshot Kind = 20
	// RenewSnapshot restarts the timeout of a snapshot, and CloseSnapshot ends it.
	RenewSnapshot Kind = 21
	CloseSnapshot Kind = 22
	// Restore (RestoreStep) advances a restore or loads rows. SetRestoreState (the same) sets any state.
	Restore         Kind = 23
	SetRestoreState Kind = 24
)

// Cut is the body of a CutSnapshot command.
type Cut struct {
	// Timeout is how long a replica keeps the snapshot without a RenewSnapshot command.
	Timeout time.Duration
	// IncludedTxns are the transactions whose writes belong to the snapshot, although they follow this command.
	IncludedTxns []model.TxnID
}

// Code implements codec.Value.
func (b *Cut) Code(c *codec.Codec) {
	codec.Int(c, &b.Timeout)
	codec.Slice(c, &b.IncludedTxns, codec.Struct)
}

// RestoreStep is the body of the Restore and SetRestoreState commands.
type RestoreStep struct {
	State model.RestoreState
	Rows  model.RowList
	// OutcomeFloor is the time at which the restore ended or the history began, or 0. Earlier releases did not write it.
	OutcomeFloor model.Timestamp
}

// Code implements codec.Value.
func (b *RestoreStep) Code(c *codec.Codec) {
	b.State.Code(c)
	codec.Bytes(c, (*[]byte)(&b.Rows))
	codeOptionalTimestamp(c, &b.OutcomeFloor)
}
