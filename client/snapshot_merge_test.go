package client

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestMergeKeepsOrderAndBoundsItsReadAhead(t *testing.T) {
	const shardCount, rowCount, pageRowCount, pagesPerExtension = 40, 8000, 5, extendedPageCount
	errRead := errors.New("read failed")
	for _, runLength := range []int{1, 7, 30, 200} {
		for _, failingKey := range []string{"", "05003"} {
			synctest.Test(t, func(t *testing.T) {
				rowsByShard := make([][]KeyValue, shardCount)
				for index := range rowCount {
					shard := index / runLength * 7 % shardCount
					rowsByShard[shard] = append(rowsByShard[shard], KeyValue{Key: fmt.Sprintf("%05d", index)})
				}
				var cursors cursorHeap
				var readCount atomic.Int64
				for _, rows := range rowsByShard {
					cursors = append(cursors, startCursor(func(int) scanPage {
						count := min(len(rows), pageRowCount)
						page := scanPage{rows: rows[:count:count], hasMore: count < len(rows)}
						rows = rows[count:]
						readCount.Add(int64(count))
						for _, row := range page.rows {
							if row.Key == failingKey {
								return scanPage{err: errRead}
							}
						}
						return page
					}))
				}
				visitedCount := 0
				err := cursors.mergeRows(func(row KeyValue) bool {
					require.Equal(t, fmt.Sprintf("%05d", visitedCount), row.Key)
					synctest.Wait()
					require.LessOrEqual(t, int(readCount.Load())-visitedCount, pageRowCount*(2*shardCount+(maxExtendedCursors+1)*pagesPerExtension))
					visitedCount++
					return true
				})
				if failingKey == "" {
					require.NoError(t, err)
					require.Equal(t, rowCount, visitedCount)
				} else {
					require.ErrorIs(t, err, errRead)
				}
			})
		}
	}
}
