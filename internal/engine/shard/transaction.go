package shard

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/locktable"
)

type (
	transaction = locktable.Txn[txnState]
	lockRequest = locktable.Request[txnState]
)

type txnPhase uint8

const (
	phaseLocking txnPhase = iota
	// phaseCertifying is a victim whose deadlock may not be reported yet.
	phaseCertifying
	// phaseFailed is a transaction whose last request ended with txnState.outcome.
	phaseFailed
	// From phaseCommitting on, only the commit protocol ends the locks.
	phaseCommitting
	phasePreparing
	phasePrepared
)

// txnState is what a leader knows of a transaction besides its locks.
type txnState struct {
	// token differs for each time that a transaction appears on the shard. Without it,
	// a repeated request could take a lost lock again and hide the loss from the commit.
	token uint64
	// The last request, so that its reply can be repeated.
	floor        deadlock.Rank
	request      uint32
	grantedCount uint32
	outcome      model.Outcome

	phase    txnPhase
	isFenced bool
	// isReleased is set when the locks have ended. Grants that remain are the rows of a fence.
	isReleased bool
	// isEnded is set when no reply will be needed again.
	isEnded bool
	// sweepCount is the number of liveness sweeps that have seen the transaction, as limited by countSweep.
	sweepCount uint16
	listIndex  int32
	waiting    *waitDetails
	victim     *victimDetails
}

type waitDetails struct {
	label    string
	deadline time.Duration // 0 if unbounded
	timer    *timers.Timer
}

type fenceDetails struct {
	since  time.Duration
	shards []model.ShardID
}

type victimDetails struct {
	certificate []byte
	// cycleClosedAt is set on the one shard that measures the cycle's lifetime.
	cycleClosedAt model.Timestamp
}

func (d *waitDetails) getRemainingTimeout(now time.Duration) time.Duration {
	if d.deadline == 0 {
		return 0
	}
	return max(d.deadline-now, 1)
}

func (s *txnState) getCertificate() []byte {
	if s.victim == nil {
		return nil
	}
	return s.victim.certificate
}

func getLastRequestID(txn *transaction) model.WaitID {
	return model.WaitID{Txn: txn.ID, Request: txn.State.request}
}
