package shard

import (
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// overlapHistory is what a reclaimPeriod needs besides its grantedModes to compare the locks of rows with those of prefixes.
type overlapHistory struct {
	// scannedPrefixes has those that this epoch has granted, restored or recovered for a scan.
	scannedPrefixes map[string]bool
	// recoveredRows has the rows that prepares and fences held for a write when the epoch opened.
	recoveredRows []string
}

func isWriteMode(mode model.Mode) bool { return mode != 0 && mode != model.Shared }

func (h *overlapHistory) observeScan(key string, mode model.Mode) {
	if prefix, isPrefixLock := model.ParsePrefixLockKey(key); isPrefixLock && mode != model.Increment {
		h.scannedPrefixes[prefix] = true
	}
}

func makeOverlapHistory(recovered []*transaction) overlapHistory {
	history := overlapHistory{scannedPrefixes: map[string]bool{}}
	for _, txn := range recovered {
		for _, grant := range txn.Grants {
			if history.observeScan(grant.GetKey(), grant.Mode); isWriteMode(grant.Mode) {
				history.recoveredRows = append(history.recoveredRows, grant.GetKey())
			}
		}
	}
	return history
}

// hasOverlap reports whether this epoch has had a write under a claimed scan, or a scan over a claimed write, even one that has ended.
func (p *reclaimPeriod) hasOverlap(claim *wire.Claim) bool {
	return !seededbug.IsActive(seededbug.ReclaimUnderPrefix) && slices.ContainsFunc(claim.Grants, func(claimed wire.ClaimedGrant) bool {
		if prefix, isPrefixLock := model.ParsePrefixLockKey(claimed.Key); isPrefixLock {
			return claimed.Mode != model.Increment && (p.wasWrittenUnder(prefix) || p.prefixes.findPinnedWriter(claimed.Key) != nil)
		}
		return isWriteMode(claimed.Mode) && p.wasScanned(claimed.Key)
	})
}

func (p *reclaimPeriod) wasWrittenUnder(prefix string) bool {
	for key, modes := range p.grantedModes {
		if strings.HasPrefix(key, prefix) && isWriteMode(modes.granted.Combine(modes.restored)) {
			return true
		}
	}
	return slices.ContainsFunc(p.overlaps.recoveredRows, func(key string) bool { return strings.HasPrefix(key, prefix) })
}

func (p *reclaimPeriod) wasScanned(key string) bool {
	for length := min(len(key), model.MaxScanPrefixBytes); length > 0 && len(p.overlaps.scannedPrefixes) > 0; length-- {
		if p.overlaps.scannedPrefixes[key[:length]] {
			return true
		}
	}
	return false
}

// activateClaimedPrefixes precedes the restoration of the grants of claim.
func (p *reclaimPeriod) activateClaimedPrefixes(claim *wire.Claim) {
	for _, claimed := range claim.Grants {
		if model.IsPrefixLockKey(claimed.Key) && claimed.Mode != model.Increment {
			p.prefixes.activatePrefix(claimed.Key)
		}
	}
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
