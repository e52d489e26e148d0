package shard

import (
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// rowSelector answers a wire.Scan with SkipsLocked: it locks the candidates that are free, and reads them.
//
// The request has first been granted its prefix lock as a writer. So its coordinator lists this shard
// whatever the page has, and a row that only a lost or repeated reply names is just a lock too many.
type rowSelector struct {
	env      *environment
	locks    *lockTable
	prefixes *prefixLocker
	replier  *lockReplier
	reclaims *reclaimPeriod

	// ready has the selections whose candidates are known. Only a flush grants their rows, because that needs the lease.
	ready []*selection
}

type selection struct {
	txn     *transaction
	request uint32
	prefix  string
	scan    *wire.Scan
	done    func(model.Value, error)
	// candidates were read without a lock. remaining is the range that follows them, or nil at the end.
	candidates []string
	remaining  *wire.Scan
}

func (s *rowSelector) hasSelections() bool { return len(s.ready) > 0 }

// startSelection passes done the page of the last request of txn, unless that ends first.
func (s *rowSelector) startSelection(txn *transaction, prefix string, scan *wire.Scan, done func(model.Value, error)) {
	const maxExpectedHolders = 64
	selected := &selection{txn: txn, request: txn.State.request.number, prefix: prefix, scan: scan, done: done, candidates: scan.Keys}
	if len(scan.Keys) > 0 {
		s.markReady(selected)
		return
	}
	selected.remaining = new(*scan)
	selected.remaining.MaxRows += min(len(s.prefixes.txns.list), maxExpectedHolders)
	s.readCandidates(selected)
}

func (s *rowSelector) markReady(selected *selection) {
	s.ready = append(s.ready, selected)
	s.env.markDirty()
}

func (s *rowSelector) readCandidates(selected *selection) {
	s.replier.readPage(selected.prefix, selected.remaining, func(page model.Value, err error) {
		if err != nil {
			selected.done(model.Value{}, err)
			return
		}
		selected.setCandidates(wire.ParsePageValue(page))
		s.markReady(selected)
	})
}

func (s *selection) setCandidates(rows model.RowList, hasMore bool) {
	s.candidates = s.candidates[:0]
	for key := range rows.ListRows {
		s.candidates = append(s.candidates, viewKey(key))
	}
	switch remaining := s.remaining; {
	case !hasMore:
		s.remaining = nil
		return
	case remaining.IsDescending:
		remaining.End = s.candidates[len(s.candidates)-1]
	default:
		remaining.Start = s.candidates[len(s.candidates)-1] + "\x00"
	}
	s.remaining.MaxRows = min(4*s.remaining.MaxRows, model.MaxScanPageRows)
}

// selectRows must be called under the lease, after the queued requests have been granted.
func (s *rowSelector) selectRows() {
	ready := s.ready
	s.ready = nil
	for _, selected := range ready {
		switch state := &selected.txn.State; {
		case state.request.number != selected.request:
		case !state.isLiveIn(phaseIdle):
			selected.done(model.Value{}, nil)
		default:
			if keys := s.lockRows(selected); len(keys) == 0 && selected.remaining != nil {
				s.readCandidates(selected)
			} else {
				s.readRows(selected, keys)
			}
		}
	}
}

func (s *rowSelector) lockRows(selected *selection) (keys []string) {
	txn, scan := selected.txn, selected.scan
	if len(scan.Keys) > 0 {
		return slices.DeleteFunc(slices.Clone(scan.Keys), func(key string) bool { return !s.isHeld(txn, key) && !s.tryLockRow(txn, key) })
	}
	if keys = listSelectedRows(selected); len(keys) > 0 {
		return keys
	}
	for _, key := range selected.candidates {
		if len(keys) < scan.MaxRows && !s.isHeld(txn, key) && !s.isKnownAbsent(key) && s.tryLockRow(txn, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// listSelectedRows returns the rows that an earlier copy of the request has locked.
func listSelectedRows(selected *selection) (keys []string) {
	for _, grant := range selected.txn.Grants {
		if grant.Number >= selected.scan.FirstRequest && strings.HasPrefix(grant.GetKey(), selected.prefix) {
			keys = append(keys, grant.GetKey())
		}
	}
	if slices.Sort(keys); selected.scan.IsDescending {
		slices.Reverse(keys)
	}
	return keys
}

func (s *rowSelector) isHeld(txn *transaction, key string) bool {
	held := s.locks.FindGrant(txn, viewBytes(key))
	return held != nil && held.Mode == model.Exclusive
}

// isKnownAbsent finds a candidate that has been deleted since it was read.
func (s *rowSelector) isKnownAbsent(key string) bool {
	value, isCached := s.replier.rows.ReadCached(key)
	return isCached && !value.Exists
}

// tryLockRow treats a row with a provisional value as locked.
func (s *rowSelector) tryLockRow(txn *transaction, key string) (isGranted bool) {
	number := txn.State.request.number
	if s.replier.mustWaitForWriter(txn, key) || !s.prefixes.tryLockPrefixes(txn, viewBytes(key), model.Exclusive, number, s.reclaims.observeGrant) {
		return false
	}
	grant := s.locks.TryAcquire(txn, viewBytes(key), model.Exclusive, number)
	if grant != nil {
		s.env.recorder.recordGrant(grant)
		s.reclaims.observeGrant(grant)
	}
	return grant != nil
}

func (s *rowSelector) readRows(selected *selection, keys []string) {
	values, remainingCount, byteCount := make([]model.Value, len(keys)), len(keys)+1, 0
	var failure error
	finishRead := func() {
		if remainingCount--; remainingCount == 0 {
			selected.done(wire.MakeSelectionValue(keys, values), failure)
		}
	}
	for index, key := range keys {
		s.replier.readRow(selected.txn, index, key, func(value model.Value, err error) {
			if err != nil {
				failure = err
			} else if byteCount <= model.MaxReadBytes { // The request fails beyond that.
				values[index], byteCount = model.Value{Data: slices.Clone(value.Data), Exists: value.Exists}, byteCount+len(value.Data)
			}
			finishRead()
		})
	}
	finishRead()
}
