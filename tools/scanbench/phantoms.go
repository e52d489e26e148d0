package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/edgechase/edgechase/client"
)

// Each group has up to maxOccupiedSlots of slotCount rows under one prefix, and their number in a row on another shard.
const (
	groupCount       = 12
	slotCount        = 10
	maxOccupiedSlots = 4
)

var errViolation = errors.New("invariant violated")

func (l *load) formatSlotPrefix(group int) string { return fmt.Sprintf("{%d}slots/%s/", group, l.name) }

func (l *load) formatCountKey(group int) string { return fmt.Sprintf("counts/%s/%d", l.name, group) }

// checkPhantoms fails if a committed scan disagrees with the count of its group. Transactions use two groups in any order, and so deadlock.
func (l *load) checkPhantoms(ctx context.Context) error {
	var commitCount, attemptCount, faultCount atomic.Int64
	bodies := []func(context.Context, *client.Txn) error{l.changeOccupancy, l.moveSlots, l.auditGroups, l.moveFreeSlot}
	err := runWorkers(l.workerCount, l.duration, func(int) error {
		body := bodies[rand.IntN(len(bodies))]
		err := l.store.RunTransaction(ctx, client.TxnOptions{Label: "scanbench"}, func(txn *client.Txn) error {
			attemptCount.Add(1)
			return body(ctx, txn)
		})
		switch {
		case err == nil:
			commitCount.Add(1)
		case client.IsRetryable(err), errors.Is(err, client.ErrOutcomeUnknown), errors.Is(err, client.ErrRowsLost):
			faultCount.Add(1)
		default:
			return err
		}
		return nil
	})
	fmt.Printf("%d commits in %d attempts; %d transactions were given up\n", commitCount.Load(), attemptCount.Load(), faultCount.Load())
	return err
}

// changeOccupancy decides from a scan whether to insert or delete a slot.
func (l *load) changeOccupancy(ctx context.Context, txn *client.Txn) error {
	group, scan := rand.IntN(groupCount), txn.Scan
	if rand.IntN(4) > 0 {
		scan = txn.ScanForUpdate
	}
	prefix := l.formatSlotPrefix(group)
	rows, err := scan(ctx, prefix, client.ScanOptions{})
	if err != nil {
		return err
	}
	key, step, delta := formatKey(prefix, rand.IntN(slotCount)), client.Step{}, int64(-1)
	for _, row := range rows {
		if row.Key == key || len(rows) == maxOccupiedSlots {
			step = client.Delete(row.Key)
		}
	}
	if step.Key == "" {
		step, delta = client.Put(key, []byte("0")), 1
	}
	_, err = txn.CommitSteps(ctx, []client.Step{step, client.Increment(l.formatCountKey(group), delta).WithMinimum(0).WithMaximum(maxOccupiedSlots)})
	return err
}

// moveSlots keeps the counts, and uses only the locks of rows.
func (l *load) moveSlots(ctx context.Context, txn *client.Txn) error {
	for range 2 {
		prefix := l.formatSlotPrefix(rand.IntN(groupCount))
		keys := []string{formatKey(prefix, rand.IntN(slotCount)), formatKey(prefix, rand.IntN(slotCount))}
		rows, err := txn.GetManyForUpdate(ctx, keys)
		if err == nil && rows[0].Exists && !rows[1].Exists {
			err = errors.Join(txn.Delete(ctx, keys[0]), txn.Put(ctx, keys[1], rows[0].Value))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveFreeSlot is moveSlots with the rows that nobody holds.
func (l *load) moveFreeSlot(ctx context.Context, txn *client.Txn) error {
	prefix := l.formatSlotPrefix(rand.IntN(groupCount))
	sources, err := txn.ScanForUpdate(ctx, prefix, client.ScanOptions{Limit: 1}, client.WithSkipLocked())
	if err != nil || len(sources) == 0 {
		return err
	}
	key := formatKey(prefix, rand.IntN(slotCount))
	targets, err := txn.GetManyForUpdate(ctx, []string{key, l.formatCountKey(rand.IntN(groupCount))}, client.WithSkipLocked())
	if err != nil || targets[0].Skipped || targets[0].Exists {
		return err
	}
	return errors.Join(txn.Delete(ctx, sources[0].Key), txn.Put(ctx, key, sources[0].Value))
}

// auditGroups relies on RunTransaction, which returns its error only if the reads are valid.
func (l *load) auditGroups(ctx context.Context, txn *client.Txn) error {
	for range 2 {
		group := rand.IntN(groupCount)
		rows, err := txn.Scan(ctx, l.formatSlotPrefix(group)[:len(l.formatSlotPrefix(group))-rand.IntN(2)], client.ScanOptions{Descending: rand.IntN(2) == 0})
		if err != nil {
			return err
		}
		count, err := txn.Get(ctx, l.formatCountKey(group))
		if err != nil {
			return err
		}
		if count.Exists && string(count.Value) != strconv.Itoa(len(rows)) || !count.Exists && len(rows) > 0 {
			return fmt.Errorf("%w: transaction %s has scanned %d slots of group %d, whose count is %q", errViolation, txn.ID(), len(rows), group, count.Value)
		}
	}
	return nil
}
