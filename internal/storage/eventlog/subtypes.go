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
	// ReleaseReturned (Txn, Key) ends only the grant of Key: a parallel call found a conflict on an earlier key, and continues.
	ReleaseReturned
	// TableCloseHandedOver means that the table is offered to the next leader.
	TableCloseHandedOver
	// GrantReclaimed means that the transaction held the lock when the previous epoch ended.
	GrantReclaimed
	// CancelLostRead (Txn, Holder, Shards) means that Txn has read a staged write of Holder, which used Shards and is lost.
	CancelLostRead
	// GrantPassing means that a queued shared request passes exclusive ones, which a slow holder blocks anyway.
	// A request that passes without a wait has no subtype.
	GrantPassing
	// GrantImplied means that a scan has given its prefix lock to the holder of a covered row, without a request of that transaction.
	GrantImplied
)

var subtypeNames = [...]string{
	ReleaseValidated: "VALIDATED", ReleaseProposed: "PROPOSED", ReleaseReturned: "RETURNED",
	TableCloseHandedOver: "HANDED_OVER", GrantReclaimed: "RECLAIMED", CancelLostRead: "LOST_READ", GrantPassing: "PASSING",
	GrantImplied: "IMPLIED",
}

// A segment has one result code per record. It is the Outcome, or one of these, which no Outcome of that Type uses.
var subtypeCodes = [...]uint8{
	ReleaseValidated: 0, ReleaseProposed: 10, ReleaseReturned: 32,
	TableCloseHandedOver: 0, GrantReclaimed: 1, CancelLostRead: 8, GrantPassing: 2, GrantImplied: 3,
}

var storedSubtypes = [typeMask + 2][]Subtype{
	Release: {ReleaseValidated, ReleaseProposed, ReleaseReturned}, TableClose: {TableCloseHandedOver},
	Grant: {GrantReclaimed, GrantPassing, GrantImplied}, Cancel: {CancelLostRead},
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

// HasKey reports whether the record concerns one row.
func (r *Record) HasKey() bool {
	return r.Type == Wait || r.Type == Grant || r.Subtype == ReleaseReturned
}

// IsLostRead reports whether the record names the reader of a lost staged commit.
func (r *Record) IsLostRead() bool { return r.Subtype == CancelLostRead }

// IsReclaim reports whether the record restores a lock of the previous epoch.
func (r *Record) IsReclaim() bool { return r.Subtype == GrantReclaimed }

// IsConfirmedCancel reports whether the record names a transaction that an operator has canceled successfully.
func (r *Record) IsConfirmedCancel() bool {
	return r.Type == Cancel && r.Outcome == model.OutcomeCanceled
}
