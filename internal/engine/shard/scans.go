package shard

import (
	"math"
	"strings"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

func isWellFormedScan(request *wire.LockRequest) bool {
	prefix, isPrefixLock := model.ParsePrefixLockKey(request.Keys[0])
	return isPrefixLock && len(request.Keys) == 1 && request.Action == wire.ActionAcquire && request.Mode == model.Increment == request.Scan.SkipsLocked &&
		request.Scan.MaxRows > 0 && request.Scan.MaxRows <= model.MaxScanPageRows &&
		model.CheckScan(string(prefix), request.Scan.Start, request.Scan.End) == nil
}

// prepareScan reports whether txn can make request now. Otherwise its coordinator repeats that when a pin has ended.
func (a *lockAcquirer) prepareScan(txn *transaction, request *wire.LockRequest) (isReady bool) {
	lockKey := viewKey(request.Keys[0])
	if request.Scan.SkipsLocked {
		return true
	}
	if pinned := a.prefixes.findPinnedWriter(lockKey); pinned != nil {
		a.repeatWhenUnpinned(pinned.ID, txn, request)
		return false
	}
	a.prefixes.activatePrefix(lockKey)
	return true
}

// retryKeys is grantFreeKeys for a deferred request. That is in no queue, so the prefix of a scan may have become inactive.
func (a *lockAcquirer) retryKeys(txn *transaction, request *wire.LockRequest) bool {
	if lockKey := viewKey(request.Keys[0]); model.IsPrefixLockKey(lockKey) && request.Mode != model.Increment {
		if a.prefixes.findPinnedWriter(lockKey) != nil {
			return false
		}
		a.prefixes.activatePrefix(lockKey)
	}
	return a.grantFreeKeys(txn, request)
}

// findUnappliedWrite returns the least key under the prefix lock lockKey whose last write is not in the rows yet, or "". Its writer has
// released its locks early, or has committed a prepared increment. No further one can arise while a scan holds the lock.
func (r *lockReplier) findUnappliedWrite(lockKey string) (leastKey string) {
	if seededbug.IsActive(seededbug.ScanBeforeApply) {
		return ""
	}
	prefix, _ := model.ParsePrefixLockKey(lockKey)
	compareKey := func(key string) {
		if strings.HasPrefix(key, prefix) && (leastKey == "" || key < leastKey) {
			leastKey = key
		}
	}
	for key := range r.stager.writes {
		compareKey(key)
	}
	for key := range r.commits.writes {
		compareKey(key)
	}
	for _, sum := range r.sums.proposed {
		compareKey(sum.reservation.GetKey())
	}
	return leastKey
}

// readScan passes done the value that answers the last request of reader, which scans prefix. It is valid during that call.
func (r *lockReplier) readScan(reader *transaction, prefix string, done func(model.Value, error)) {
	if scan := reader.State.request.reads.scan; scan.SkipsLocked {
		r.selector.startSelection(reader, prefix, scan, done)
	} else {
		r.readPage(prefix, scan, func(page model.Value, err error) {
			done(page, err)
			bufferpool.Release(page.Data)
		})
	}
}

// readPage passes done a page of the applied rows.
func (r *lockReplier) readPage(prefix string, scan *wire.Scan, done func(model.Value, error)) {
	keys := storage.KeyRange{Start: []byte(max(scan.Start, prefix)), End: []byte(scan.End)}
	if scan.End == "" {
		keys.End = computePrefixEnd(prefix)
	}
	limit := storage.PageLimit{RowCount: scan.MaxRows, ByteCount: model.MaxScanPageBytes}
	finishPage := func(page storage.RowPage, err error) { done(wire.MakePageValue(page.Rows, page.HasMore), err) }
	if !scan.IsDescending {
		r.rows.ReadPage(keys, limit, finishPage)
		return
	}
	view := r.rows.OpenRowView()
	defer view.Close()
	view.ReadDescending(keys, limit, finishPage)
}

// computePrefixEnd returns the least key that follows all with prefix, which starts with a {tag}.
func computePrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	for end[len(end)-1] == math.MaxUint8 {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
