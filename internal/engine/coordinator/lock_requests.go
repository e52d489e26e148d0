package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// lockRequests is the history of a transaction's lock requests, which outlasts each lockCall.
type lockRequests struct {
	// nextNumber numbers the pending lock request, or the next one. It never decreases, so
	// a late reply cannot match a later request.
	nextNumber uint32
	// lockCount is the number of keys in all lock calls so far.
	lockCount int32
	// acceptsProvisional is pb.Call.AcceptsProvisional.
	acceptsProvisional bool
	// mayHaveLostWait is set until the next grant if an earlier request for the pending key may have been queued.
	mayHaveLostWait bool
}

// startNumbering gives each owner its own range of request numbers.
func (r *lockRequests) startNumbering(owner model.Owner) { r.nextNumber = owner.GetFirstRequest() }

// addLocks counts the keys of a new call, unless the transaction would exceed model.MaxTxnLocks.
func (r *lockRequests) addLocks(keyCount int) ending {
	if total := int(r.lockCount) + keyCount; total > model.MaxTxnLocks {
		return makeInvalid("transaction requests %d locks; the limit is %d", total, model.MaxTxnLocks)
	}
	r.lockCount += int32(keyCount)
	return ending{}
}

// restoreLocks counts the grants of earlier owners, and reports whether their number is valid.
func (r *lockRequests) restoreLocks(grantCount int32) (isValid bool) {
	r.lockCount = grantCount
	return grantCount > 0 && grantCount <= 2*model.MaxTxnLocks
}

// inheritWait records whether an earlier owner may have a queued request for the next key.
func (r *lockRequests) inheritWait(mayBeQueued bool) { r.mayHaveLostWait = mayBeQueued }

// countGrant ends the pending request, which has used one number for each of its keyCount keys.
func (r *lockRequests) countGrant(keyCount int32) {
	r.nextNumber += uint32(keyCount)
	r.mayHaveLostWait = false
}

// countRound ends a tryRound, whose requests share one number.
func (r *lockRequests) countRound() { r.nextNumber++ }

// skipLostRequest passes every number that the pending request may have used. It returns false if owner has used too many.
func (r *lockRequests) skipLostRequest(owner model.Owner) bool {
	const maxReplacements = 256
	if r.nextNumber-owner.GetFirstRequest() > maxReplacements*maxKeysPerRequest {
		return false
	}
	r.nextNumber += maxKeysPerRequest
	r.mayHaveLostWait = true
	return true
}
