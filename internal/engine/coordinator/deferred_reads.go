package coordinator

import "slices"

const (
	// maxUndeferredBytes is the size of a reply's values up to which it is never deferred.
	maxUndeferredBytes = 1 << 10
	// resumeWindowBytes of repeated reads in progress stop a session from starting another.
	resumeWindowBytes = 2 << 20
)

// deferral is the progress of a lock call whose reply found no space in its session's output. Calls that wait for
// locks can all be granted at once, so only discarding their values bounds the node's memory without ending a
// transaction (P9). The call reads them again when there is space. It holds all its locks, so it gets the same values.
type deferral uint8

const (
	deferralNone deferral = iota
	deferralQueued
	// deferralRepeated reads again what the valueBudget has discarded. The reply can still find no space.
	deferralRepeated
	// deferralResumed is final, so no call reads more than three times, unless its program or its keys are in a file.
	deferralResumed
)

type deferredRead struct {
	txn *transaction
	// lockCount identifies the call, because each lock call increases that of txn.
	lockCount int32
	byteCount int
}

func (r deferredRead) hasEnded() bool {
	return !r.txn.lifecycle.hasLockCall() || r.txn.requests.lockCount != r.lockCount
}

// deferredReads has the deferred calls of one session, oldest first.
type deferredReads struct {
	// isCongested, unless it is nil, reports whether the output lacks space for a large reply.
	isCongested     func() bool
	queued, resumed []deferredRead
}

// DeferReadsWhile defers large replies while isCongested returns true. Once it has,
// the caller must call ResumeReads after sending any reply, until that returns false.
func (s *Session) DeferReadsWhile(isCongested func() bool) { s.reads.isCongested = isCongested }

// ResumeReads repeats deferred reads as space allows, and reports whether any remain queued.
func (s *Session) ResumeReads() bool {
	r := &s.reads
	r.resumed = slices.DeleteFunc(r.resumed, deferredRead.hasEnded)
	byteCount := 0
	for _, read := range r.resumed {
		byteCount += read.byteCount
	}
	for len(r.queued) > 0 && byteCount < resumeWindowBytes && !r.isCongested() {
		read := r.queued[0]
		r.queued[0], r.queued = deferredRead{}, r.queued[1:]
		if read.hasEnded() {
			continue
		}
		byteCount += read.byteCount
		r.resumed = append(r.resumed, read)
		read.txn.call.endDeferral(deferralResumed)
		s.coordinator.locks.requestNextKeys(read.txn)
	}
	return len(r.queued) > 0
}

// shouldDefer reports whether the fully granted call must not be answered yet.
func (r *deferredReads) shouldDefer(call *lockCall) bool {
	return call.hasLargeValues() && call.deferral != deferralResumed && r.isCongested != nil && r.isCongested()
}

// deferCall discards the values of the fully granted call of txn, which stays pending without a request.
func (d *lockDriver) deferCall(txn *transaction) deferredRead {
	call := &txn.call
	read := deferredRead{txn.share(), txn.requests.lockCount, int(call.valueBytes)}
	call.rewindKeys()
	call.unloadKeys(read.byteCount)
	txn.pipeline.program.unloadSteps()
	d.txns.values.setCharge(call, valueCharge{storedBytes: call.countStoredBytes()})
	txn.limits.clearExpiry() // The caller's limit applies to waiting for locks.
	return read
}
