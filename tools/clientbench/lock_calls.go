package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/client"
)

// lockCase is an uncontended exclusive lock call for keys.
type lockCase struct {
	// firstKey, unless it is empty, is locked in an earlier call, and so selects the coordinator.
	firstKey   string
	keys       []string
	valueBytes int
}

// lockTimer runs one transaction, and returns the duration of its last lock call.
type lockTimer func(context.Context, lockCase) (time.Duration, error)

func (b *benchmark) measureLockCalls(ctx context.Context) error {
	timeAsyncLock, err := b.newAsyncTimer()
	if err != nil {
		return err
	}
	for _, c := range []lockCase{
		{"", makeKeys(400), 8}, // It is first, so that the client has connected to every leader for the others.
		{"", makeKeys(400), 4 << 10},
		{"", makeKeys(6), 8},
		{"", makeKeys(6), 64 << 10},
		{"", makeKeys(1), 8},
		{makeKeys(2)[1], makeKeys(1), 8},
	} {
		if err := b.store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error { return c.writeRows(ctx, txn) }); err != nil {
			return err
		}
		var medians [2]time.Duration
		for index, timeLock := range []lockTimer{b.timeBlockingLock, timeAsyncLock} {
			if medians[index], err = b.findMedian(ctx, c, timeLock); err != nil {
				return err
			}
		}
		fmt.Printf("lock shards=%d value_bytes=%d is_second_call=%t txn_us=%d async_us=%d\n",
			len(c.keys), c.valueBytes, c.firstKey != "", medians[0].Microseconds(), medians[1].Microseconds())
	}
	return nil
}

func (c lockCase) writeRows(ctx context.Context, txn *client.Txn) error {
	_, err := txn.GetManyForUpdate(ctx, c.keys)
	for index := 0; err == nil && index < len(c.keys); index++ {
		err = txn.Put(ctx, c.keys[index], make([]byte, c.valueBytes))
	}
	return err
}

func (c lockCase) checkRows(rows []client.Row) error {
	if len(rows) != len(c.keys) || slices.ContainsFunc(rows, func(row client.Row) bool { return len(row.Value) != c.valueBytes }) {
		return fmt.Errorf("the call did not return %d rows of %d bytes", len(c.keys), c.valueBytes)
	}
	return nil
}

func (b *benchmark) findMedian(ctx context.Context, c lockCase, timeLock lockTimer) (time.Duration, error) {
	var samples []time.Duration
	for start := time.Now(); len(samples) == 0 || time.Since(start) < b.duration; {
		elapsed, err := timeLock(ctx, c)
		if err != nil {
			return 0, err
		}
		samples = append(samples, elapsed)
		time.Sleep(min(elapsed, 5*time.Millisecond)) // A rollback is answered before the shards have released.
	}
	slices.Sort(samples)
	return samples[len(samples)/2], nil
}

func (b *benchmark) timeBlockingLock(ctx context.Context, c lockCase) (time.Duration, error) {
	txn := b.store.Begin(client.TxnOptions{})
	defer txn.Rollback(ctx)
	if c.firstKey != "" {
		_, _ = txn.GetForUpdate(ctx, c.firstKey) // The next call repeats an error.
	}
	start := time.Now()
	rows, err := txn.GetManyForUpdate(ctx, c.keys)
	if err != nil {
		return 0, err
	}
	return time.Since(start), c.checkRows(rows)
}

// newAsyncTimer returns a timer whose caller is the event loop of a client.Pipeline.
func (b *benchmark) newAsyncTimer() (lockTimer, error) {
	callbacks := make(chan func(), 1024)
	pipeline, err := b.store.NewPipeline(func(callback func()) { callbacks <- callback })
	if err != nil {
		return nil, err
	}
	var result struct {
		rows    []client.Row
		err     error
		isReady bool
	}
	txn := pipeline.NewTxn(func(rows []client.Row, err error) {
		result.rows, result.err, result.isReady = slices.Clone(rows), err, true
	})
	waitForResult := func() {
		for result.isReady = false; !result.isReady; {
			(<-callbacks)()
		}
	}
	return func(_ context.Context, c lockCase) (time.Duration, error) {
		txn.Begin(client.TxnOptions{})
		defer waitForResult()
		defer txn.Rollback()
		if c.firstKey != "" {
			txn.Lock([]string{c.firstKey}, client.Exclusive, client.LockOption{})
			waitForResult()
		}
		start := time.Now()
		txn.Lock(c.keys, client.Exclusive, client.LockOption{})
		if waitForResult(); result.err != nil {
			return 0, result.err
		}
		return time.Since(start), c.checkRows(result.rows)
	}, nil
}
