package eventlog

import "github.com/edgechase/edgechase/internal/base/model"

// Subtype refines the Type of a record that reports no outcome of a transaction. Each constant starts with the name of its Type.
type Subtype uint8

// Subtypes. The zero value is none.
const (
	// ReleaseValidated means that a commit checked the locks and had no writes on the shard.
	ReleaseValidated Subtype = iota + 1
	// ReleaseProposed means that the commit is staged or in the leader's log, and may still be lost.
	// A second Release, with OutcomeCommitted, follows if that leader applies it.
	ReleaseProposed
	// ReleaseReturned means that a parallel call found a conflict on an earlier key, and continues.
	ReleaseReturned
	// TableCloseHandedOver means that the table is offered to the next leader.
	TableCloseHandedOver
	// GrantReclaimed means that the transaction held the lock when the previous epoch ended.
	GrantReclaimed
	// CancelLostRead (Txn, Holder, Shards) means that Txn has read a staged write of Holder, which used Shards and is lost.
	CancelLostRead
)

var subtypeNames = [...]string{
	ReleaseValidated: "VALIDATED", ReleaseProposed: "PROPOSED", ReleaseReturned: "RETURNED",
	TableCloseHandedOver: "HANDED_OVER", GrantReclaimed: "RECLAIMED", CancelLostRead: "LOST_READ",
}

// A segment has one result code per record. It is the Outcome, or one of these, which no Outcome of that Type uses.
// ReleaseReturned has no code of its own, and is read back as the Release of a failed no-wait request.
var subtypeCodes = [...]uint8{
	ReleaseValidated: 0, ReleaseProposed: 10, ReleaseReturned: uint8(model.OutcomeLockNotAvailable),
	TableCloseHandedOver: 0, GrantReclaimed: 1, CancelLostRead: 8,
}

var storedSubtypes = [typeMask + 2][]Subtype{
	Release: {ReleaseValidated, ReleaseProposed}, TableClose: {TableCloseHandedOver}, Grant: {GrantReclaimed}, Cancel: {CancelLostRead},
}

func (r *Record) encodeResult() uint8 {
	if r.Subtype != 0 {
		return subtypeCodes[r.Subtype]
	}
	return uint8(r.Outcome)
}

// decodeResult needs r.Type.
func (r *Record) decodeResult(code uint8) {
	for _, subtype := range storedSubtypes[r.Type] {
		if subtypeCodes[subtype] == code {
			r.Subtype = subtype
			return
		}
	}
	r.Outcome = model.Outcome(code)
}

func (r *Record) formatResult() string {
	if r.Subtype != 0 {
		return subtypeNames[r.Subtype]
	}
	return r.Outcome.String()
}

// IsLostRead reports whether the record names the reader of a lost staged commit.
func (r *Record) IsLostRead() bool { return r.Subtype == CancelLostRead }

// IsReclaim reports whether the record restores a lock of the previous epoch.
func (r *Record) IsReclaim() bool { return r.Subtype == GrantReclaimed }

// IsConfirmedCancel reports whether the record names a transaction that an operator has canceled successfully.
func (r *Record) IsConfirmedCancel() bool {
	return r.Type == Cancel && r.Outcome == model.OutcomeCanceled
}
