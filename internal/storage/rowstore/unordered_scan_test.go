package rowstore

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

var allKeys = storage.KeyRange{End: []byte{0xff}}

// readUnordered closes scan.
func (r *largeRows) readUnordered(scan storage.UnorderedScan) (rows map[string][]byte, err error) {
	defer scan.Close()
	rows = map[string][]byte{}
	for page := (storage.RowPage{HasMore: true}); page.HasMore && err == nil; {
		limit := storage.PageLimit{RowCount: 1 + r.random.IntN(500), ByteCount: 64 << 10, MaxPageBytes: max(100<<10, page.NextRowBytes)}
		r.AwaitCallback(func(done func()) {
			scan.ReadPage(limit, func(read storage.RowPage, readError error) {
				page, err = read, readError
				done()
			})
		})
		require.LessOrEqual(r.t, len(page.Rows), limit.MaxPageBytes)
		for key, value := range page.Rows.ListRows {
			_, isRepeated := rows[string(key)]
			require.False(r.t, isRepeated, "row %q", key)
			rows[string(key)] = value
		}
	}
	return rows, err
}

func (r *largeRows) requireUnorderedRows(scan storage.UnorderedScan, expected map[string][]byte) {
	actual, err := r.readUnordered(scan)
	require.NoError(r.t, err)
	require.True(r.t, maps.EqualFunc(expected, actual, bytes.Equal), "%d rows differ from the %d expected", len(actual), len(expected))
}

func TestUnorderedScanReturnsEachRowOfItsViewOnce(t *testing.T) {
	t.Parallel()
	rows := openMixedRows(t)
	view, expected := rows.replica.OpenRowView(), maps.Clone(rows.expected)
	expected["row000500"] = []byte("only in the view")
	view.Write([]byte("row000500"), model.Value{Data: expected["row000500"], Exists: true})
	rows.overwriteRows(3000, 60)
	rows.requireUnorderedRows(view.OpenUnorderedScan(allKeys), expected)

	// Without memory, each pass covers a few files.
	rows.shared.readAheadBytes.Add(minReadAheadPoolBytes)
	scan := view.OpenUnorderedScan(allKeys)
	scan.(*unorderedScan).minLiveSetBytes = 2 << 10
	rows.requireUnorderedRows(scan, expected)
	rows.shared.readAheadBytes.Add(-minReadAheadPoolBytes)

	keys := storage.KeyRange{Start: []byte("row000120"), End: []byte("row002")}
	maps.DeleteFunc(expected, func(key string, _ []byte) bool { return !keys.Contains([]byte(key)) })
	scan = view.OpenUnorderedScan(keys)
	view.Close()
	rows.requireUnorderedRows(scan, expected)
	require.Zero(t, rows.shared.readAheadBytes.Load())
}

func TestUnorderedScanOmitsADeadValueWithTheHashOfALiveOne(t *testing.T) {
	t.Parallel()
	rows, numbers := openLargeRows(t, vfs.Default), map[liveEntry]int{}
	var deadNumber int
	for isFound := false; !isFound; {
		number := len(numbers)
		entry := makeLiveEntry(0, fmt.Appendf(nil, "row%06d", number))
		if deadNumber, isFound = numbers[entry]; isFound {
			rows.writeRow(deadNumber)
			rows.writeRow(number)
		}
		numbers[entry] = number
	}
	rows.commitRows()
	requireRows := func() {
		view := rows.replica.OpenRowView()
		defer view.Close()
		rows.requireUnorderedRows(view.OpenUnorderedScan(allKeys), rows.expected)
	}
	rows.writeRow(deadNumber)
	requireRows()
	rows.commitRows()
	requireRows()
}

func TestUnorderedScanFailsAtDamage(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(1000)
	require.NoError(t, os.Truncate(rows.listPaths()[3], 20_000))
	rows.restartStore()
	_, err := rows.readUnordered(rows.replica.OpenRowView().OpenUnorderedScan(allKeys))
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestAbandonedUnorderedScanReleasesItsFilesAndMemory(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(8000) // The scan cannot end, because its batches do not hold all rows.
	view := rows.replica.OpenRowView()
	scan := view.OpenUnorderedScan(allKeys)
	rows.AwaitCallback(func(done func()) {
		scan.ReadPage(storage.PageLimit{RowCount: 10, ByteCount: 1 << 20}, func(storage.RowPage, error) { done() })
	})
	require.Positive(t, rows.shared.readAheadBytes.Load())
	view.Close()
	rows.AwaitCallback(rows.replica.Destroy)
	scan.Close()
	rows.RunUntil(func() bool { return view.(*rowView).referenceCount == 0 })
	require.Eventually(t, func() bool { return len(rows.listPaths()) == 0 }, storagetest.Timeout, pollInterval)
	require.Zero(t, rows.shared.readAheadBytes.Load())
}
