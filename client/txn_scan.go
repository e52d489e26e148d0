package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// ScanOptions selects the rows that a scan returns. The zero value selects all, in the byte order of their keys.
type ScanOptions struct {
	// Start is the least key, inclusive, and End the greatest, exclusive, in either direction.
	// Each is empty for no bound, or a whole key that begins with the prefix.
	Start, End string
	// Limit, unless it is 0, is the largest number of rows.
	Limit int
	// Descending begins at the greatest key.
	Descending bool
}

// Scan returns the rows whose keys begin with prefix, including this transaction's writes. prefix starts with a whole {tag},
// and has at most MaxScanPrefixBytes. Until the transaction ends, no other inserts, changes or deletes a row under the
// whole prefix, whatever scan selects. It first waits for those that hold such a row for a write.
func (t *Txn) Scan(ctx context.Context, prefix string, scan ScanOptions, options ...LockOption) ([]KeyValue, error) {
	if err := mergeLockOptions(options).checkBlocking(); err != nil {
		return nil, err
	}
	if len(t.exclusiveKeys) > 0 && t.exclusiveKeys[model.MakePrefixLockKey(prefix)] {
		return t.ScanForUpdate(ctx, prefix, scan, options...)
	}
	rows, err := t.scanPrefix(ctx, pb.Operation_OPERATION_SCAN, prefix, scan, options)
	if err == nil && !slices.Contains(t.sharedPrefixes, prefix) {
		t.sharedPrefixes = append(t.sharedPrefixes, prefix)
	}
	return rows, err
}

// ScanForUpdate is Scan that also excludes other scans of the same prefix. Use it before a write under
// the prefix: two transactions that both Scan and then write deadlock. It blocks no Get, and locks no row.
func (t *Txn) ScanForUpdate(ctx context.Context, prefix string, scan ScanOptions, options ...LockOption) ([]KeyValue, error) {
	if mergeLockOptions(options).skipsLocked {
		return t.scanUnlockedRows(ctx, prefix, scan, options)
	}
	return t.scanPrefix(ctx, pb.Operation_OPERATION_SCAN_FOR_UPDATE, prefix, scan, options)
}

func (s *ScanOptions) validate(prefix string) error {
	if s.Limit < 0 {
		return &LimitError{fmt.Sprintf("ScanOptions.Limit is %d, expected 0 or more", s.Limit)}
	}
	if err := model.CheckScan(prefix, s.Start, s.End); err != nil {
		return &LimitError{err.Error()}
	}
	return nil
}

func (s *ScanOptions) containsKey(prefix, key string) bool {
	return strings.HasPrefix(key, prefix) && key >= s.Start && (s.End == "" || key < s.End)
}

// skipThrough removes key, and the keys that the scan returns before it, from the range.
func (s *ScanOptions) skipThrough(key string) {
	if s.Descending {
		s.End = key
	} else {
		s.Start = key + "\x00"
	}
}

func (t *Txn) scanPrefix(ctx context.Context, operation pb.Operation, prefix string, scan ScanOptions, options []LockOption) (rows []KeyValue, err error) {
	if err := cmp.Or(t.checkOpen(ctx), scan.validate(prefix)); err != nil {
		return nil, err
	}
	puts, writeCount := t.listScannedWrites(prefix, &scan)
	for remaining, hasMore := scan, true; hasMore && (scan.Limit == 0 || len(rows) < scan.Limit); {
		if scan.Limit > 0 {
			remaining.Limit = min(scan.Limit-len(rows), model.MaxScanPageRows) + writeCount
		}
		var page []KeyValue
		if page, hasMore, err = t.readScanPage(ctx, operation, prefix, &remaining, options); err != nil {
			return nil, err
		}
		if hasMore {
			remaining.skipThrough(page[len(page)-1].Key)
		}
		if writeCount > 0 {
			page = slices.DeleteFunc(page, func(row KeyValue) bool { return t.held.find(row.Key).getWriteBytes() > 0 })
		}
		if rows == nil {
			rows = page
		} else {
			rows = append(rows, page...)
		}
	}
	return scan.mergeRows(rows, puts), nil
}

// listScannedWrites returns the buffered puts in the range of scan, and their number with the deletions.
func (t *Txn) listScannedWrites(prefix string, scan *ScanOptions) (puts []KeyValue, writeCount int) {
	for index := range t.held.rows {
		if held := &t.held.rows[index]; held.isWritten && scan.containsKey(prefix, held.key) {
			if writeCount++; held.row.Exists {
				puts = append(puts, KeyValue{held.key, bytes.Clone(held.row.Value)})
			}
		}
	}
	return puts, writeCount
}

// mergeRows requires that rows has all stored rows of the range, or at least Limit.
func (s *ScanOptions) mergeRows(rows, puts []KeyValue) []KeyValue {
	rows = append(rows, puts...)
	if len(puts) > 0 {
		slices.SortFunc(rows, func(left, right KeyValue) int {
			if s.Descending {
				left, right = right, left
			}
			return strings.Compare(left.Key, right.Key)
		})
	}
	return rows[:min(len(rows), cmp.Or(s.Limit, len(rows)))]
}

func (t *Txn) readScanPage(
	ctx context.Context, operation pb.Operation, prefix string, scan *ScanOptions, options []LockOption,
) (page []KeyValue, hasMore bool, err error) {
	rows, err := t.runLockCall(ctx, 1, prefix, options, func() *request { return newScanRequest(operation, prefix, scan) })
	if err != nil {
		return nil, false, err
	}
	return copyPage(t.result.keys, rows), t.attempt.hasMoreRows && len(rows) > 0, nil
}

func newScanRequest(operation pb.Operation, prefix string, scan *ScanOptions) *request {
	request := newRequest(operation)
	request.call.Keys = append(request.call.Keys, request.copyKey(prefix))
	request.call.Scan = &pb.ScanRange{
		Start: request.copyKey(scan.Start), End: request.copyKey(scan.End), MaxRows: uint32(scan.Limit), Descending: scan.Descending,
	}
	return request
}

// copyPage makes one allocation for all keys, and one for all values.
func copyPage(keys [][]byte, rows []Row) []KeyValue {
	valueBytes := 0
	for _, row := range rows {
		valueBytes += len(row.Value)
	}
	page, keyText, values := make([]KeyValue, len(keys)), string(bytes.Join(keys, nil)), make([]byte, 0, valueBytes)
	for index, key := range keys {
		start := len(values)
		values = append(values, rows[index].Value...)
		page[index], keyText = KeyValue{keyText[:len(key)], values[start:len(values):len(values)]}, keyText[len(key):]
	}
	return page
}

// markPrefixUpgrades notes a write of key, so that a retry after a deadlock scans its prefixes in exclusive mode.
func (t *Txn) markPrefixUpgrades(key string) {
	for _, prefix := range t.sharedPrefixes {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		if t.exclusiveKeys == nil {
			t.exclusiveKeys = map[string]bool{}
		}
		t.exclusiveKeys[model.MakePrefixLockKey(prefix)] = true
	}
}

// hasKeyedRows reports whether the reply to operation has any number of rows, each with its key.
func hasKeyedRows(operation pb.Operation) bool {
	return operation >= pb.Operation_OPERATION_SCAN && operation <= pb.Operation_OPERATION_SCAN_SKIPPING
}
