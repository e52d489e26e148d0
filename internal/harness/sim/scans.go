package sim

import (
	"maps"
	"slices"
	"strings"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

var (
	counterScannedRows  = declareCounter("scans: a page had rows")
	counterSelectedRows = declareCounter("scans: a skipping call locked a row")
	counterSkippedRows  = declareCounter("scans: a locked row was skipped")
	counterPartialPage  = declareCounter("scans: a limit ended a page")
)

// scanCall is the arguments of a step that scans.
type scanCall struct {
	prefix, start, end string
	maxRows            int
	isDescending       bool
	// keys replace the other fields for OPERATION_LOCK_SKIPPING.
	keys []string
}

// drawScans has a random source of its own, so that the seeds without scans keep their runs.
func (p *plan) drawScans(random randomSource) {
	if random.drawBool(30) {
		p.features, p.workload.scanPercent = append(p.features, featureScans), random.drawInt(1, 40)
		p.workload.skipPercent = random.IntN(2) * random.drawInt(1, 100)
	}
}

// convertToScan replaces a lock step with a scan that covers its first key. Prefixes of several lengths overlap.
func (c *client) convertToScan(lock step) step {
	key := lock.keys[0]
	scan := &scanCall{prefix: key[:c.random.drawInt(strings.IndexByte(key, '}')+1, len(key))], isDescending: c.random.drawBool(30)}
	if c.random.drawBool(30) {
		scan.maxRows = c.random.drawInt(1, 3)
	}
	if c.random.drawBool(20) {
		scan.start = key
	} else if c.random.drawBool(20) {
		scan.end = key
	}
	lock.operation = drawElement(c.random, []pb.Operation{pb.Operation_OPERATION_SCAN, pb.Operation_OPERATION_SCAN_FOR_UPDATE})
	if c.skipPercent > 0 && strings.Contains(scan.prefix, "}k") && c.random.drawBool(c.skipPercent) { // It must lock only the rows of this workload.
		lock.operation, scan.maxRows = pb.Operation_OPERATION_SCAN_SKIPPING, c.random.drawInt(1, 3)
		if c.random.drawBool(30) {
			lock.operation, scan.keys = pb.Operation_OPERATION_LOCK_SKIPPING, lock.keys[:min(len(lock.keys), 3)]
		}
	}
	lock.keys, lock.sharedKeys, lock.scan = lock.keys[:1], nil, scan
	return lock
}

// prepareScanCall records the scan as a read of a key that nobody writes, until handlePage adds the others.
func (a *attempt) prepareScanCall(call *pb.Call, current *step) {
	scan, recorded := current.scan, *current
	recorded.operation, recorded.keys = pb.Operation_OPERATION_LOCK_SHARED, []string{scan.prefix + "*"}
	if scan.keys != nil {
		recorded.keys = nil
		for _, key := range scan.keys {
			recorded.keys = append(recorded.keys, key+"*")
		}
	}
	a.prepareLockCall(call, &recorded)
	if call.Exclusive = nil; scan.keys != nil {
		for index, key := range scan.keys {
			call.Keys[index] = []byte(key)
		}
		return
	}
	call.Keys = [][]byte{[]byte(scan.prefix)}
	call.Scan = &pb.ScanRange{Start: []byte(scan.start), End: []byte(scan.end), MaxRows: uint32(scan.maxRows), Descending: scan.isDescending}
}

func (s *scanCall) containsKey(key string) bool {
	return strings.HasPrefix(key, s.prefix) && key >= s.start && (s.end == "" || key < s.end)
}

// handlePage records a page as a read of every key of the run in its range, whether that exists or not.
// A phantom is then a wrong read for the row oracle and for package verify, neither of which knows prefix locks.
func (a *attempt) handlePage(page *reply) {
	if operation := a.steps[0].operation; operation == pb.Operation_OPERATION_SCAN_SKIPPING || operation == pb.Operation_OPERATION_LOCK_SKIPPING {
		a.handleSelectedRows(page)
		return
	}
	covered := a.checkPage(page)
	call := &a.Locks[len(a.Locks)-1]
	call.Granted, call.EndTime = true, a.getUnixMicroseconds()
	read := *call
	for _, read.Key = range slices.Sorted(maps.Keys(a.rows.versions)) {
		if read.Value = (model.Value{}); !covered.containsKey(read.Key) {
			continue
		}
		if index := slices.Index(page.keys, read.Key); index >= 0 {
			read.Value = page.values[index]
		}
		a.Locks = append(a.Locks, read)
	}
	a.coverage.incrementIf(len(page.keys) > 0, counterScannedRows)
	a.coverage.incrementIf(page.hasMore, counterPartialPage)
	a.finishLockStep()
}

// handleSelectedRows records an exclusive lock for each row of a call that skips locked ones.
func (a *attempt) handleSelectedRows(page *reply) {
	scan := a.steps[0].scan
	for index := len(a.Locks) - max(len(scan.keys), 1); index < len(a.Locks); index++ {
		a.Locks[index].Granted, a.Locks[index].EndTime = true, a.getUnixMicroseconds()
	}
	lock := a.Locks[len(a.Locks)-1]
	for index, key := range page.keys {
		if isRequested := slices.Contains(scan.keys, key) || scan.keys == nil && scan.containsKey(key) && index < scan.maxRows; !isRequested {
			a.reportViolation(verify.P5, "the call %+v of %s locked the keys %q", scan, a.Txn, page.keys)
		}
		lock.Key, lock.Mode, lock.Value = key, model.Exclusive, page.values[index]
		a.Locks = append(a.Locks, lock)
	}
	a.coverage.incrementIf(len(page.keys) > 0, counterSelectedRows)
	a.coverage.incrementIf(len(scan.keys) > 0 && !slices.Contains(page.keys, scan.keys[0]), counterSkippedRows)
	a.finishLockStep()
}

// checkPage returns the part of the scan's range that page claims to cover.
func (a *attempt) checkPage(page *reply) (covered scanCall) {
	covered = *a.steps[0].scan
	byteCount := 0
	for index, key := range page.keys {
		isKnown := a.rows.versions[key] != nil || strings.Contains(key, "}account") || strings.Contains(key, "}restored/") // Those have their own oracles.
		if !isKnown || !covered.containsKey(key) || index > 0 && (key == page.keys[index-1] || key < page.keys[index-1] != covered.isDescending) {
			a.reportViolation(verify.P5, "the scan %+v of %s returned the keys %q", covered, a.Txn, page.keys)
		}
		byteCount += model.ComputeRowBytes(len(key), len(page.values[index].Data))
	}
	isFull := len(page.keys) > 0 && len(page.keys) == covered.maxRows || byteCount >= model.MaxScanPageBytes
	switch {
	case page.hasMore && !isFull, covered.maxRows > 0 && len(page.keys) > covered.maxRows:
		a.reportViolation(verify.P5, "the scan %+v of %s ended after %d rows, with has_more %t", covered, a.Txn, len(page.keys), page.hasMore)
	case page.hasMore && covered.isDescending:
		covered.start = page.keys[len(page.keys)-1]
	case page.hasMore:
		covered.end = page.keys[len(page.keys)-1] + "\x00"
	}
	return covered
}
