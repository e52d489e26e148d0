package main

import (
	"context"
	"fmt"
	"time"

	"github.com/edgechase/edgechase/client"
)

// timeQueues prints the rate at which the workers take and delete jobs, from one queue and from one for each of them, on its own tag.
// Each case runs without a pause, in which the store could remove its deleted rows.
func (l *load) timeQueues(ctx context.Context) error {
	const maxJobsPerSecond = 60_000
	for _, workTime := range []time.Duration{0, 5 * time.Millisecond} {
		queueCounts := []int{l.workerCount, 1}
		formatPrefix := func(caseIndex, worker int) string {
			return fmt.Sprintf("{%d}jobs/%s/%d/%v/", worker%queueCounts[caseIndex], l.name, caseIndex, workTime)
		}
		jobCount := int(min(maxJobsPerSecond, 1.1*float64(l.workerCount)/workTime.Seconds()) * l.duration.Seconds())
		for caseIndex, queueCount := range queueCounts {
			for queue := range queueCount {
				if err := l.putRows(ctx, formatPrefix(caseIndex, queue), jobCount/queueCount, 100); err != nil {
					return err
				}
			}
		}
		timings, err := l.timeCases(len(queueCounts), l.duration, func(caseIndex, worker int) error {
			return l.finishJob(ctx, formatPrefix(caseIndex, worker), workTime)
		})
		if err != nil {
			return err
		}
		rates := []float64{timings[0].computeRate(), timings[1].computeRate()}
		fmt.Printf("jobs of %v: %.0f/s from %d queues, %.0f/s from one (%.0f%%)\n", workTime, rates[0], l.workerCount, rates[1], 100*rates[1]/rates[0])
	}
	return nil
}

func (l *load) finishJob(ctx context.Context, prefix string, workTime time.Duration) error {
	return l.store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		jobs, err := txn.ScanForUpdate(ctx, prefix, client.ScanOptions{Limit: 1}, client.WithSkipLocked())
		if err != nil {
			return err
		}
		if len(jobs) == 0 {
			return fmt.Errorf("queue %q has run empty", prefix)
		}
		time.Sleep(workTime)
		return txn.Delete(ctx, jobs[0].Key)
	})
}
