package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/client"
)

const (
	tagCount   = 16
	rowsPerTag = 5000
)

// timePages prints the rate and the latency of transactions with one read, at a random position of a random tag.
func (l *load) timePages(ctx context.Context) error {
	for _, valueBytes := range []int{100, 2000} {
		formatPrefix := func(tag int) string { return fmt.Sprintf("{%d}pages/%s/%d/", tag, l.name, valueBytes) }
		for tag := range tagCount {
			if err := l.putRows(ctx, formatPrefix(tag), rowsPerTag, valueBytes); err != nil {
				return err
			}
		}
		for _, scan := range []client.ScanOptions{{}, {Limit: 20}, {Limit: 20, Descending: true}, {Limit: 2000}} {
			latencies := make([][]time.Duration, l.workerCount)
			if err := runWorkers(l.workerCount, l.duration, func(worker int) error {
				startTime := time.Now()
				err := l.readRandomRows(ctx, formatPrefix(rand.IntN(tagCount)), scan)
				latencies[worker] = append(latencies[worker], time.Since(startTime))
				return err
			}); err != nil {
				return err
			}
			all := slices.Sorted(slices.Values(slices.Concat(latencies...)))
			fmt.Printf("%4d-byte values, limit %4d, descending %-5t: %6.0f transactions/s, p50 %v, p99 %v\n", valueBytes, scan.Limit, scan.Descending,
				float64(len(all))/l.duration.Seconds(), all[len(all)/2].Round(time.Microsecond), all[len(all)*99/100].Round(time.Microsecond))
		}
	}
	return nil
}

// readRandomRows makes a point read if scan.Limit is 0.
func (l *load) readRandomRows(ctx context.Context, prefix string, scan client.ScanOptions) error {
	first := rand.IntN(rowsPerTag - scan.Limit)
	if scan.Descending {
		scan.End = formatKey(prefix, first+scan.Limit)
	} else {
		scan.Start = formatKey(prefix, first)
	}
	return l.store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		if scan.Limit == 0 {
			_, err := txn.Get(ctx, scan.Start)
			return err
		}
		rows, err := txn.Scan(ctx, prefix, scan)
		if err == nil && len(rows) != scan.Limit {
			return fmt.Errorf("the scan %+v has %d rows", scan, len(rows))
		}
		return err
	})
}
