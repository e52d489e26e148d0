package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// overlapHistory is what a reclaimPeriod needs besides its grantedModes to compare the locks of rows with those of prefixes.
type overlapHistory struct {
	// scans has the prefix locks that this epoch has granted, restored or recovered for a scan.
	scans prefixSet
	// recoveredRows has the rows that prepares and fences held for a write when the epoch opened.
	recoveredRows []string
}

func isWriteMode(mode model.Mode) bool { return mode != 0 && mode != model.Shared }

func isScanLock(key string, mode model.Mode) bool {
	return model.IsPrefixLockKey(key) && mode != model.Increment
}

func (h *overlapHistory) observeScan(key string, mode model.Mode) {
	if isScanLock(key, mode) {
		h.scans.addLock(key)
	}
}

func makeOverlapHistory(recovered []*transaction) (history overlapHistory) {
	for _, txn := range recovered {
		for _, grant := range txn.Grants {
			if history.observeScan(grant.GetKey(), grant.Mode); isWriteMode(grant.Mode) {
				history.recoveredRows = append(history.recoveredRows, grant.GetKey())
			}
		}
	}
	return history
}

// collectScans lets the checks of claim pass over the shard's locks once, instead of once for each of up to model.MaxTxnLocks prefixes.
func collectScans(claim *wire.Claim) (scans prefixSet) {
	for _, claimed := range claim.Grants {
		if isScanLock(claimed.Key, claimed.Mode) {
			scans.addLock(claimed.Key)
		}
	}
	return scans
}

// hasOverlap reports whether this epoch has had a write under a claimed scan, or a scan over a claimed write, even one that has ended.
func (p *reclaimPeriod) hasOverlap(claim *wire.Claim) bool {
	if seededbug.IsActive(seededbug.ReclaimUnderPrefix) {
		return false
	}
	return p.wasWrittenUnder(collectScans(claim)) || slices.ContainsFunc(claim.Grants, func(claimed wire.ClaimedGrant) bool {
		if model.IsPrefixLockKey(claimed.Key) {
			return claimed.Mode != model.Increment && p.prefixes.findPinnedWriter(claimed.Key) != nil
		}
		return isWriteMode(claimed.Mode) && p.overlaps.scans.coversKey(claimed.Key)
	})
}

func (p *reclaimPeriod) wasWrittenUnder(scans prefixSet) bool {
	if scans.isEmpty() {
		return false
	}
	for key, modes := range p.grantedModes {
		if isWriteMode(modes.granted.Combine(modes.restored)) && scans.coversKey(key) {
			return true
		}
	}
	return slices.ContainsFunc(p.overlaps.recoveredRows, scans.coversKey)
}

// activateClaimedPrefixes precedes the restoration of the grants of claim.
func (p *reclaimPeriod) activateClaimedPrefixes(claim *wire.Claim) {
	scans := collectScans(claim)
	if scans.isEmpty() {
		return
	}
	written := p.prefixes.selectWrittenLocks(scans)
	for _, claimed := range claim.Grants {
		switch {
		case !isScanLock(claimed.Key, claimed.Mode):
		case written.hasLock(claimed.Key):
			p.prefixes.activatePrefix(claimed.Key)
		default:
			p.prefixes.addPrefix(claimed.Key)
		}
	}
}

// selectWrittenLocks returns those of scans under which a transaction holds or awaits a row for a write.
func (p *prefixLocker) selectWrittenLocks(scans prefixSet) (written prefixSet) {
	for _, txn := range p.txns.list {
		for _, request := range append(slices.Clip(txn.Grants), txn.Wait) {
			if request != nil && isWriteMode(request.Mode) {
				for lockKey := range scans.listCoveringLocks(request.GetKey()) {
					written.addLock(lockKey)
				}
			}
		}
	}
	return written
}

// restoreImpliedGrants gives txn the active prefix locks of its restored rows. No claim lists those that were granted without a wait.
func (p *reclaimPeriod) restoreImpliedGrants(txn *transaction) {
	if !p.prefixes.hasPrefixes() {
		return
	}
	for _, row := range slices.Clone(txn.Grants) {
		for isWriteMode(row.Mode) {
			lockKey := p.prefixes.findMissingLock(txn, row.GetKey())
			if lockKey == "" {
				break
			}
			p.endReservation(lockKey)
			p.prefixes.convertHolder(txn, lockKey, row)
		}
	}
}
