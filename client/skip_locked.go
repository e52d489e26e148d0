package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// WithSkipLocked makes GetManyForUpdate and ScanForUpdate pass over the rows that other transactions hold or await,
// and leaves the transaction open. GetManyForUpdate sets Row.Skipped for those. ScanForUpdate omits them, and
// locks only the rows that it returns, so it allows phantoms. It still waits for a scan of its prefix without this option.
func WithSkipLocked() LockOption { return LockOption{skipsLocked: true} }

// readUnlockedRows is readRows for distinct missingKeys, which t does not hold in exclusive mode.
func (t *Txn) readUnlockedRows(ctx context.Context, keys, missingKeys []string, options []LockOption) ([]Row, error) {
	for batch := range slices.Chunk(missingKeys, model.MaxSkippingRows) {
		rows, err := t.runLockCall(ctx, len(batch), batch[0], options, func() *request {
			request := newLockRequest(batch, Exclusive)
			request.call.Operation = pb.Operation_OPERATION_LOCK_SKIPPING
			return request
		})
		if err != nil {
			return nil, err
		}
		for index, key := range t.result.keys {
			t.held.addGrant(string(key), Exclusive, rows[index])
		}
	}
	rows := make([]Row, len(keys))
	for index, key := range keys {
		if rows[index].Skipped = !t.held.isHeld(key, Exclusive); !rows[index].Skipped {
			rows[index] = t.held.find(key).row.clone()
		}
	}
	return rows, nil
}

// scanUnlockedRows asks only for the ranges between the rows that t holds, so that it locks no row beyond the limit.
func (t *Txn) scanUnlockedRows(ctx context.Context, prefix string, scan ScanOptions, options []LockOption) (rows []KeyValue, err error) {
	if err := cmp.Or(t.checkOpen(ctx), scan.validate(prefix)); err != nil {
		return nil, err
	}
	limit, heldRows := cmp.Or(scan.Limit, MaxTxnLocks+1), t.listExclusiveRows(prefix, &scan)
	for len(rows) < limit {
		segment := scan
		if segment.Limit = min(limit-len(rows), model.MaxSkippingRows); len(heldRows) > 0 {
			segment.endBefore(heldRows[0].Key)
		}
		keys, err := t.lockUnlockedRows(ctx, prefix, &segment, options)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			if held := t.held.find(key); held.row.Exists {
				rows = append(rows, KeyValue{key, bytes.Clone(held.row.Value)})
			}
		}
		switch {
		case len(keys) > 0:
			scan.skipThrough(keys[len(keys)-1])
		case len(heldRows) > 0:
			scan.skipThrough(heldRows[0].Key)
			rows, heldRows = append(rows, heldRows[0]), heldRows[1:]
		default:
			return rows, nil
		}
	}
	return rows, nil
}

// endBefore removes key, and the keys that the scan returns after it, from the range.
func (s *ScanOptions) endBefore(key string) {
	if s.Descending {
		s.Start = key + "\x00"
	} else {
		s.End = key
	}
}

// listExclusiveRows returns the existing rows of scan that t holds in exclusive mode, in its order.
func (t *Txn) listExclusiveRows(prefix string, scan *ScanOptions) (rows []KeyValue) {
	for index := range t.held.rows {
		if held := &t.held.rows[index]; held.mode == Exclusive && held.row.Exists && scan.containsKey(prefix, held.key) {
			rows = append(rows, KeyValue{held.key, bytes.Clone(held.row.Value)})
		}
	}
	return scan.mergeRows(nil, rows)
}

// lockUnlockedRows returns the keys that it has added to t.held. There are none only at the end of the range.
func (t *Txn) lockUnlockedRows(ctx context.Context, prefix string, scan *ScanOptions, options []LockOption) (keys []string, err error) {
	if err := checkLimit("transaction lock count", t.lockCount+2, MaxTxnLocks); err != nil { // The prefix and one row.
		return nil, err
	}
	rows, err := t.runLockCall(ctx, 1, prefix, options, func() *request { return newScanRequest(pb.Operation_OPERATION_SCAN_SKIPPING, prefix, scan) })
	for index, row := range rows {
		keys = append(keys, string(t.result.keys[index]))
		t.held.addGrant(keys[index], Exclusive, row)
	}
	t.lockCount += len(keys)
	return keys, err
}
