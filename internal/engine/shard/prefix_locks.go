package shard

import (
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// prefixSweepInterval is the time between two removals of the prefixes that are no longer active.
const prefixSweepInterval = 100 * time.Millisecond

// prefixLocker makes the writers of rows conflict with the scans of their prefixes. See journal/prefix-locks.md.
//
// A prefix lock is an ordinary lock, which scans take in shared or exclusive mode, and writers in increment mode. It is active while
// a scan holds it or any request waits for it. Then, and only then, each transaction that holds or awaits a
// covered row for a write also holds the prefix lock. activatePrefix establishes that, and findMissingLock keeps it.
type prefixLocker struct {
	env   *environment
	locks *lockTable
	txns  *txnRegistry
	waits *waitManager

	// recent has each active lock, and some that are no longer active.
	recent     prefixSet
	sweepTimer *timers.Timer
}

// isCoveredWrite reports whether request, which may be nil, is for a write of a row under prefix.
func isCoveredWrite(request *lockRequest, prefix string) bool {
	return request != nil && request.Mode != model.Shared && strings.HasPrefix(request.GetKey(), prefix)
}

func (p *prefixLocker) hasPrefixes() bool { return !p.recent.isEmpty() }

func (p *prefixLocker) isActive(lockKey string) bool {
	return p.locks.ExcludesMode(lockKey, model.Increment)
}

func (p *prefixLocker) addPrefix(lockKey string) {
	if p.recent.hasLock(lockKey) {
		return
	}
	if p.recent.addLock(strings.Clone(lockKey)); !p.sweepTimer.IsPending() {
		p.sweepTimer = p.env.context.Schedule(prefixSweepInterval, p.sweepPrefixes)
	}
}

func (p *prefixLocker) sweepPrefixes() {
	p.recent.deleteLocks(func(lockKey string) bool { return !p.isActive(lockKey) })
	if p.hasPrefixes() && p.env.isCurrent {
		p.sweepTimer = p.env.context.Schedule(prefixSweepInterval, p.sweepPrefixes)
	}
}

// addRestoredPrefixes follows the restoration of an image, whose active locks have all their writers.
func (p *prefixLocker) addRestoredPrefixes() {
	for _, txn := range p.txns.list {
		for _, grant := range txn.Grants {
			if model.IsPrefixLockKey(grant.GetKey()) {
				p.addPrefix(grant.GetKey())
			}
		}
		if txn.Wait != nil && model.IsPrefixLockKey(txn.Wait.GetKey()) {
			p.addPrefix(txn.Wait.GetKey())
		}
	}
}

// findMissingLock returns the key of the shortest active prefix of key that txn does not hold for a write, or "".
func (p *prefixLocker) findMissingLock(txn *transaction, key string) string {
	for lockKey := range p.recent.listCoveringLocks(key) {
		if p.isActive(lockKey) && !p.holdsForWrite(txn, lockKey) {
			return lockKey
		}
	}
	return ""
}

func (p *prefixLocker) holdsForWrite(txn *transaction, lockKey string) bool {
	held := p.locks.FindGrant(txn, viewBytes(lockKey))
	return held != nil && held.Mode != model.Shared
}

// tryLockPrefixes reports whether txn may request key in mode. It upgrades the scans of txn where that needs no wait, except for a try.
func (p *prefixLocker) tryLockPrefixes(txn *transaction, key []byte, mode model.Mode, number uint32, observeGrant func(*lockRequest)) bool {
	for mode != model.Shared {
		lockKey := p.findMissingLock(txn, viewKey(key))
		if lockKey == "" {
			break
		}
		if txn.State.request.isTry {
			return false
		}
		grant := p.locks.TryAcquire(txn, viewBytes(lockKey), model.Increment, number)
		if grant == nil {
			return false
		}
		p.env.recorder.recordGrant(grant)
		observeGrant(grant)
	}
	return true
}

// findBlockedLock returns the lock for which a blocked request of txn for key in mode must wait first.
func (p *prefixLocker) findBlockedLock(txn *transaction, key []byte, mode model.Mode) (lockKey []byte, lockMode model.Mode) {
	if mode != model.Shared {
		if missing := p.findMissingLock(txn, viewKey(key)); missing != "" {
			return viewBytes(missing), model.Increment
		}
	}
	return key, mode
}

// startWait queues a blocked request. If that waits for a prefix lock, its grant is the whole answer, and the coordinator asks again.
// So a wait has one lock, and its HeldShards are exact (P7).
func (p *prefixLocker) startWait(txn *transaction, request *wire.LockRequest) {
	if key, mode := p.findBlockedLock(txn, request.Keys[0], request.Mode); model.IsPrefixLockKey(key) {
		forPrefix := *request
		forPrefix.Keys, forPrefix.Mode, forPrefix.Changes = [][]byte{key}, mode, nil
		request = &forPrefix
	}
	p.waits.startWait(txn, request)
}

// findPinnedWriter returns a transaction whose wait activatePrefix would withdraw, but which a resolution has pinned (P1), or nil.
func (p *prefixLocker) findPinnedWriter(lockKey string) *transaction {
	if !p.waits.detector.IsResolving() || p.isActive(lockKey) {
		return nil
	}
	prefix, _ := model.ParsePrefixLockKey(lockKey)
	for _, txn := range p.txns.list {
		if isCoveredWrite(txn.Wait, prefix) && p.waits.detector.IsPinned(txn.ID) && findFirstCoveredWrite(txn, prefix) == nil && !p.holdsForWrite(txn, lockKey) {
			return txn
		}
	}
	return nil
}

// activatePrefix directly precedes a scan's request or claim of lockKey. It requires that findPinnedWriter returns nil.
// It takes time in proportion to the locks of the shard, so that writers need no index of their rows.
func (p *prefixLocker) activatePrefix(lockKey string) {
	if p.addPrefix(lockKey); p.isActive(lockKey) {
		return
	}
	prefix, _ := model.ParsePrefixLockKey(lockKey)
	for _, txn := range p.txns.list {
		if first := findFirstCoveredWrite(txn, prefix); first != nil && !seededbug.IsActive(seededbug.UnconvertedWriter) {
			if grant := p.convertHolder(txn, lockKey, first); grant != nil && !txn.State.isReleased() { // A fence has no records of its rows.
				p.env.recorder.recordGrantAs(grant, eventlog.GrantImplied)
			}
		} else if isCoveredWrite(txn.Wait, prefix) && !p.holdsForWrite(txn, lockKey) && !seededbug.IsActive(seededbug.QueuedWriterStays) {
			// Its coordinator may not list this shard, so a grant would get no fence (P7).
			p.waits.dropWait(txn.Share(), model.OutcomeOpen)
			p.waits.replier.sendGrant(txn, nil)
		}
	}
}

// findFirstCoveredWrite returns the grant of txn with the lowest number for which isCoveredWrite, or nil.
func findFirstCoveredWrite(txn *transaction, prefix string) (first *lockRequest) {
	for _, grant := range txn.Grants {
		if isCoveredWrite(grant, prefix) && (first == nil || grant.Number < first.Number) {
			first = grant
		}
	}
	return first
}

// convertHolder makes txn hold lockKey for the write of row. It returns the grant if that is new.
func (p *prefixLocker) convertHolder(txn *transaction, lockKey string, row *lockRequest) *lockRequest {
	if held := p.locks.FindGrant(txn, viewBytes(lockKey)); held != nil {
		held.Mode = held.Mode.Combine(model.Increment) // Only a claim can have a shared one.
		return nil
	}
	return p.locks.RestoreFirst(txn, lockKey, model.Increment, row.Number)
}

// findUnneededGrant returns the index in txn.Grants of a prefix lock that only the returned rows of request number have implied, or -1.
func findUnneededGrant(txn *transaction, number uint32) int {
	return slices.IndexFunc(txn.Grants, func(grant *lockRequest) bool {
		prefix, isPrefixLock := model.ParsePrefixLockKey(grant.GetKey())
		return isPrefixLock && grant.Mode == model.Increment && grant.Number == number && findFirstCoveredWrite(txn, prefix) == nil
	})
}

// findLastPrefixLock returns the grant of a prefix lock to txn with the highest number, or nil.
func findLastPrefixLock(txn *transaction) (last *lockRequest) {
	for _, grant := range txn.Grants {
		if model.IsPrefixLockKey(grant.GetKey()) && (last == nil || grant.Number > last.Number) {
			last = grant
		}
	}
	return last
}

// holdsOnlyPrefixLocks is false for a transaction without grants.
func holdsOnlyPrefixLocks(txn *transaction) bool {
	return len(txn.Grants) > 0 && !slices.ContainsFunc(txn.Grants, func(grant *lockRequest) bool { return !model.IsPrefixLockKey(grant.GetKey()) })
}
