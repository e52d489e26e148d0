package main

import (
	"context"
	"fmt"
	"math/rand/v2"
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
		scans := []client.ScanOptions{{}, {Limit: 20}, {Limit: 20, Descending: true}, {Limit: 2000}}
		timings, err := l.timeCases(len(scans), 200*time.Millisecond, func(caseIndex, _ int) error {
			return l.readRandomRows(ctx, formatPrefix(rand.IntN(tagCount)), scans[caseIndex])
		})
		if err != nil {
			return err
		}
		for index, timed := range timings {
			fmt.Printf("%4d-byte values, limit %4d, descending %-5t: %6.0f transactions/s (%.2f point reads each), p50 %v, p99 %v\n", valueBytes, scans[index].Limit,
				scans[index].Descending, timed.computeRate(), timings[0].computeRate()/timed.computeRate(), timed.getPercentile(50), timed.getPercentile(99))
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
