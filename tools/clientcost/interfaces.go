package main

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/client"
)

// runBlocking returns a function that runs each worker on a goroutine, at least once and until endTime.
func runBlocking(runTransaction func(*worker, context.Context, *client.Client) error) func(*client.Client, []*worker, time.Time) error {
	return func(store *client.Client, workers []*worker, endTime time.Time) error {
		var group errgroup.Group
		for _, w := range workers {
			group.Go(func() error {
				ctx, cancel := context.WithCancel(context.Background()) // The context of a request can end.
				defer cancel()
				for startTime := time.Now(); ; {
					err, now := runTransaction(w, ctx, store), time.Now()
					if w.latencies, startTime = append(w.latencies, now.Sub(startTime)), now; err != nil || now.After(endTime) {
						return err
					}
				}
			})
		}
		return group.Wait()
	}
}

func (w *worker) runTxn(ctx context.Context, store *client.Client) error {
	err := store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		rows, err := txn.GetManyForUpdate(ctx, w.keys)
		return cmp.Or(err, w.checkRows(rows...), txn.Put(ctx, w.keys[0], w.makeNextValue()), txn.Put(ctx, w.keys[1], w.value))
	})
	w.version++
	return err
}

func (w *worker) runSteps(ctx context.Context, store *client.Client) error {
	first, second := w.keys[0], w.keys[1]
	rows, err := store.RunSteps(ctx, client.TxnOptions{},
		client.Read(first), client.Read(second), client.Put(first, w.makeNextValue()), client.Put(second, w.value))
	if err == nil {
		err = w.checkRows(rows[:2]...)
	}
	w.version++
	return err
}

func (w *worker) runRead(ctx context.Context, store *client.Client) error {
	rows, err := store.RunSteps(ctx, client.TxnOptions{}, client.Read(w.keys[0]))
	return cmp.Or(err, w.checkRows(rows...))
}

// runAsync runs all workers on one Pipeline, whose event loop is the caller.
func runAsync(store *client.Client, workers []*worker, endTime time.Time) error {
	callbacks := make(chan func(), 1<<16)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	if err != nil {
		return err
	}
	runningCount := len(workers)
	for _, w := range workers {
		var txn *client.AsyncTxn
		var startTime time.Time
		beginAttempt := func(now time.Time) {
			startTime = now
			txn.Begin(client.TxnOptions{})
			txn.Lock(w.keys, client.Exclusive, client.LockOption{})
		}
		txn = pipeline.NewTxn(func(rows []client.Row, resultErr error) {
			if err = cmp.Or(err, resultErr, w.checkRows(rows...)); len(rows) > 0 {
				row := client.Row{Value: w.makeNextValue(), Exists: true}
				txn.Commit([]client.Write{{Key: w.keys[0], Row: row}, {Key: w.keys[1], Row: row}})
				return
			}
			now := time.Now()
			if w.version, w.latencies = w.version+1, append(w.latencies, now.Sub(startTime)); now.Before(endTime) {
				beginAttempt(now)
			} else {
				runningCount--
			}
		})
		beginAttempt(time.Now())
	}
	for runningCount > 0 && err == nil {
		(<-callbacks)()
	}
	return err
}
