package lockreplay

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// This file defines what the shard partitions pass to the graph stage. A partition
// creates each object and sets its first group of fields, which then never change.
// The graph stage owns the second group.

// changeKind says what a change means. Each comment names the fields that are set.
type changeKind uint8

const (
	waitStarted       changeKind = iota // wait
	waitEnded                           // wait, cause
	holdStarted                         // hold
	holdEnded                           // hold, cause; also when its lock loses its last waiter
	tableSuperseded                     // table: a later epoch is open
	edgePinned                          // table, record
	edgesUnpinned                       // record
	victimAborted                       // record
	victimHolds                         // table, record (the Abort), hasGrants: it has grants or a fence there
	victimReleased                      // table, record (the Abort), cause: its grants there ended
	victimCleared                       // table, record (the Abort): its rows there are grantable
	victimRowGranted                    // record (the Abort), hold (the conflicting grant)
	deadlockReported                    // record: a Release names DEADLOCK
	certificateLogged                   // record
)

type change struct {
	source.Instant
	kind      changeKind
	cause     endCause
	hasGrants bool
	wait      *waitEdge
	hold      *holdEdge
	table     *tableVertex
	record    *eventlog.Record
	txn       model.TxnID // of wait or hold

	// vertexResolver sets these fields.
	vertex         *txnVertex                 // of a new edge, or of a pinned wait
	holderVertex   *txnVertex                 // of a pinned grant
	memberVertices map[model.TxnID]*txnVertex // of an aborted cycle
}

// endCause says why a wait or a grant ended.
type endCause uint8

const (
	endedByGrant endCause = iota
	endedByWithdrawal
	endedByFault
	endedByAbort
)

// String returns the key of the cause in Report.VictimlessCycleLifetimes.
func (c endCause) String() string { return [...]string{"grant", "withdrawal", "fault", "abort"}[c] }

func getEndCause(outcome model.Outcome) endCause {
	switch outcome {
	case model.OutcomeLockLost, model.OutcomeUnavailable:
		return endedByFault
	case model.OutcomeDeadlock:
		return endedByAbort
	default:
		return endedByWithdrawal
	}
}

type tableVertex struct {
	survey.TableID

	superseded source.Instant
}

// lockVertex is a lock for as long as it has waiters.
type lockVertex struct {
	table *tableVertex
	key   string

	holds []*holdEdge
	// successors is parallel to holds. It spares a search three cache misses per holder.
	successors []successor
	// searchID is that of the last search that reached the lock.
	searchID uint64
	// originHold is set during a search whose origin holds the lock.
	originHold *holdEdge
}

// successor is a copy of two fields of a holder's wait, or zero if it has none.
type successor struct {
	lock     *lockVertex
	sequence int64
}

// lockRequest is the content of a Wait or Grant record.
type lockRequest struct {
	txn     model.TxnID
	request uint32
	mode    model.Mode
	since   model.Timestamp
}

// edge connects a transaction to a contended lock.
type edge struct {
	lockRequest
	lock *lockVertex

	owner *txnVertex
	ended source.Instant
}

type waitEdge struct {
	edge
	started source.Instant
	// isStartUncertain means that started is only a lower bound, derived from the Timestamps of a Carried record.
	isStartUncertain bool

	sequence int64    // position among all waits
	cycles   []*cycle // may include cycles that have ended
	// isReportedLate means that a cycle that this wait closed has been reported under P3.
	isReportedLate bool
	// isPossiblyLate is also set by a report that is within the clock tolerance of the limit.
	isPossiblyLate bool
	// isAttributedToFault means that the review found a fault that explains that report.
	isAttributedToFault bool
}

type holdEdge struct {
	edge

	index, ownerIndex int // in lock.holds and in owner.holds
}

func isConflict(a, b model.Mode) bool { return a == model.Exclusive || a != b }
