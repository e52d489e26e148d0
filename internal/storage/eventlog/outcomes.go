package eventlog

import "github.com/edgechase/edgechase/internal/base/model"

// Values of Record.Outcome that are not the outcome of a transaction.
const (
	// OutcomeValidated, in a Release record, means that a commit checked the locks and had no writes on the shard.
	OutcomeValidated model.Outcome = 0
	// OutcomeProposed, in a Release record, means that the commit is staged or in the leader's log, and may still be lost.
	// A second Release, with OutcomeCommitted, follows if that leader applies it.
	OutcomeProposed = model.OutcomeUnknown
	// OutcomeReturned, in a Release record, means that a parallel call found a conflict on an earlier key, and continues.
	OutcomeReturned = model.OutcomeLockNotAvailable
	// OutcomeHandedOver, in a TableClose record, means that the table is offered to the next leader.
	OutcomeHandedOver model.Outcome = 0
	// OutcomeReclaimed, in a Grant record, means that the transaction held the lock when the previous epoch ended.
	OutcomeReclaimed model.Outcome = 1
)

// IsLostRead reports whether the record names the reader of a lost staged commit.
func (r *Record) IsLostRead() bool { return r.Type == Cancel && r.Outcome == model.OutcomeLockLost }

// IsReclaim reports whether the record restores a lock of the previous epoch.
func (r *Record) IsReclaim() bool { return r.Type == Grant && r.Outcome == OutcomeReclaimed }
