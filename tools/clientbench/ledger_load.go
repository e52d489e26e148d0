package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/client"
)

const (
	warmUpTime = time.Second
	// drainTimeout after the last arrival cancels the open transactions.
	drainTimeout = 3 * time.Second
)

// plan is one transaction. It locks each of heldKeys in exclusive mode and each of readKeys in shared mode, with one
// call and a pause of hold for each, and then commits with steps.
type plan struct {
	heldKeys, readKeys []string
	hold               time.Duration
	steps              []client.Step
	// opponent, unless it is nil, begins once the first attempt has those locks. The steps are sent when it has its own, and closes isLocked.
	opponent *plan
	isLocked chan struct{}
}

// stream is an open loop if rate is positive, and otherwise a closed loop whose clients pause between their transactions.
type stream struct {
	name        string
	rate        float64
	clientCount int
	pause       time.Duration
	makePlan    func() plan

	// The remaining fields count the transactions that end after the warm-up. The mutex of the load guards them.
	commitsBySecond                          map[int]int
	latencies                                []time.Duration
	retryCount, rejectedCount, canceledCount int
}

// load runs streams on new rows, and keeps the expected balance of each.
type load struct {
	store              *client.Client
	startTime, endTime time.Time

	mutex    sync.Mutex
	balances map[string]int64
	minimums map[string]int64
}

// runStreams returns the time that the backlog took to drain. It fails if a transaction does, or if a balance is wrong.
func (b *benchmark) runStreams(ctx context.Context, duration time.Duration, streams []*stream) (drainTime time.Duration, err error) {
	l := &load{store: b.store, startTime: time.Now().Add(warmUpTime), balances: map[string]int64{}, minimums: map[string]int64{}}
	l.endTime = l.startTime.Add(duration)
	loadContext, cancel := context.WithCancel(ctx) // A deadline would change admission and queue order.
	defer cancel()
	defer time.AfterFunc(time.Until(l.endTime)+drainTimeout, cancel).Stop()
	var clients errgroup.Group
	for _, s := range streams {
		s.commitsBySecond = map[int]int{}
		if s.rate > 0 {
			clients.Go(func() error { return l.runOpenLoop(loadContext, s) })
		}
		for range s.clientCount {
			clients.Go(func() (err error) {
				for ; err == nil && time.Now().Before(l.endTime); time.Sleep(min(s.pause, time.Until(l.endTime))) {
					err = l.runPlan(loadContext, s, s.makePlan(), time.Now())
				}
				return err
			})
		}
	}
	if err := clients.Wait(); err != nil {
		return 0, err
	}
	return time.Since(l.endTime), l.checkBalances(ctx)
}

func (l *load) runOpenLoop(ctx context.Context, s *stream) error {
	var transactions errgroup.Group
	for next := time.Now(); next.Before(l.endTime); next = next.Add(time.Duration(rand.ExpFloat64() / s.rate * float64(time.Second))) {
		time.Sleep(time.Until(next))
		arrivalTime := next
		transactions.Go(func() error { return l.runPlan(ctx, s, s.makePlan(), arrivalTime) })
	}
	return transactions.Wait()
}

func (p *plan) lockRows(ctx context.Context, txn *client.Txn) error {
	for index, key := range slices.Concat(p.heldKeys, p.readKeys) {
		lockRow := txn.Get
		if index < len(p.heldKeys) {
			lockRow = txn.GetForUpdate
		}
		if _, err := lockRow(ctx, key); err != nil {
			return err
		}
		time.Sleep(p.hold)
	}
	return nil
}

func (l *load) runPlan(ctx context.Context, s *stream, p plan, arrivalTime time.Time) error {
	var opponents errgroup.Group
	attemptCount := 0
	err := l.store.RunTransaction(ctx, client.TxnOptions{Class: s.name}, func(txn *client.Txn) error {
		err := p.lockRows(ctx, txn)
		if attemptCount++; attemptCount == 1 && p.isLocked != nil {
			close(p.isLocked)
		} else if attemptCount == 1 && p.opponent != nil {
			opponent := *p.opponent
			opponent.isLocked = make(chan struct{})
			opponents.Go(func() error { return l.runPlan(ctx, s, opponent, time.Now()) })
			<-opponent.isLocked
		}
		if err == nil && len(p.steps) > 0 {
			_, err = txn.CommitSteps(ctx, p.steps)
		}
		return err
	})
	return errors.Join(l.recordResult(ctx, s, p.steps, arrivalTime, attemptCount, err), opponents.Wait())
}

// recordResult returns err, unless that is a failed condition, the drain timeout or an outcome that a lookup resolves.
func (l *load) recordResult(ctx context.Context, s *stream, steps []client.Step, arrivalTime time.Time, attemptCount int, err error) error {
	endTime, isCommitted := time.Now(), err == nil || errors.Is(err, client.ErrRowsLost)
	isRejected := errors.Is(err, client.ErrConditionFailed)
	if unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); isUnknown && !isCommitted {
		if isCommitted, err = l.store.LookUpOutcome(context.WithoutCancel(ctx), unknown.TxnID, unknown.FirstWriteKey); err != nil {
			return fmt.Errorf("stream %s: %w", s.name, err)
		}
	} else if !isCommitted && !isRejected && ctx.Err() == nil {
		return fmt.Errorf("stream %s: %w", s.name, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.applySteps(steps, isCommitted)
	switch {
	case endTime.Before(l.startTime):
		return nil
	case isCommitted:
		s.commitsBySecond[int(endTime.Sub(l.startTime)/time.Second)]++
	case isRejected:
		s.rejectedCount++
	default:
		s.canceledCount++
	}
	s.latencies, s.retryCount = append(s.latencies, endTime.Sub(arrivalTime)), s.retryCount+attemptCount-1
	return nil
}

// applySteps also lists the rows of an aborted transaction, so that the check finds its writes.
func (l *load) applySteps(steps []client.Step, isCommitted bool) {
	for _, step := range steps {
		if !isCommitted {
			step.Delta = 0
		}
		if l.balances[step.Key] += step.Delta; step.Minimum != nil {
			l.minimums[step.Key] = *step.Minimum
		}
	}
}

func (l *load) checkBalances(ctx context.Context) error {
	snapshot, err := l.store.BeginSnapshot(ctx, client.SnapshotOptions{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var reads errgroup.Group
	reads.SetLimit(16)
	for keys := range slices.Chunk(slices.Collect(maps.Keys(l.balances)), 2000) {
		reads.Go(func() error {
			rows, err := snapshot.GetMany(ctx, keys)
			for index := 0; err == nil && index < len(keys); index++ {
				err = l.checkRow(keys[index], rows[index])
			}
			return err
		})
	}
	return reads.Wait()
}

func (l *load) checkRow(key string, row client.Row) error {
	expected := l.balances[key]
	if string(row.Value) != strconv.FormatInt(expected, 10) && (row.Exists || expected != 0) {
		return fmt.Errorf("row %q has the value %q; expected %d", key, row.Value, expected)
	}
	if minimum, hasMinimum := l.minimums[key]; hasMinimum && expected < minimum {
		return fmt.Errorf("row %q has the balance %d, below its minimum %d", key, expected, minimum)
	}
	return nil
}

// measureRates returns the commits of the mean and of the slowest second of duration.
func (s *stream) measureRates(duration time.Duration) (mean, lowest int) {
	counts := make([]int, max(int(duration/time.Second), 1))
	for second := range counts {
		counts[second] = s.commitsBySecond[second]
		mean += counts[second]
	}
	return mean / len(counts), slices.Min(counts)
}

func (s *stream) formatLatencies() string {
	if len(s.latencies) == 0 {
		return "no_results"
	}
	slices.Sort(s.latencies)
	getMilliseconds := func(percent int) int64 { return s.latencies[(len(s.latencies)-1)*percent/100].Milliseconds() }
	text := fmt.Sprintf("ms=%d/%d/%d", getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
	if s.retryCount > 0 {
		text += fmt.Sprintf(" retries=%d", s.retryCount)
	}
	if s.rejectedCount > 0 {
		text += fmt.Sprintf(" rejected=%d", s.rejectedCount)
	}
	if s.canceledCount > 0 {
		text += fmt.Sprintf(" canceled=%d", s.canceledCount)
	}
	return text
}
