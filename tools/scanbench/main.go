// Command scanbench times scans in transactions, or checks them on a cluster under faults. See docs/scans.md.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/client"
)

// load has the options of one run.
type load struct {
	store       *client.Client
	workerCount int
	duration    time.Duration
	// name separates the rows of this run from those of others.
	name string
}

var modes = map[string]func(*load, context.Context) error{"pages": (*load).timePages, "queue": (*load).timeQueues, "phantoms": (*load).checkPhantoms}

// runWorkers repeats step on workerCount goroutines until duration has passed, or step has failed.
func runWorkers(workerCount int, duration time.Duration, step func(worker int) error) error {
	endTime, failures := time.Now().Add(duration), make([]error, workerCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for failures[worker] == nil && time.Now().Before(endTime) {
				failures[worker] = step(worker)
			}
		})
	}
	workers.Wait()
	return errors.Join(failures...)
}

// timeCases runs each of caseCount cases for l.duration, and returns their timings.
// The cases take turns of turnDuration. Short turns let a change of the machine's speed affect them equally.
func (l *load) timeCases(caseCount int, turnDuration time.Duration, step func(caseIndex, worker int) error) ([]timing, error) {
	timings := make([]timing, caseCount)
	for turn := range caseCount * int(max(l.duration/turnDuration, 1)) {
		caseIndex, latencies, turnStartTime := turn%caseCount, make([][]time.Duration, l.workerCount), time.Now()
		if err := runWorkers(l.workerCount, turnDuration, func(worker int) error {
			startTime := time.Now()
			err := step(caseIndex, worker)
			latencies[worker] = append(latencies[worker], time.Since(startTime))
			return err
		}); err != nil {
			return nil, err
		}
		timed := &timings[caseIndex]
		timed.duration += time.Since(turnStartTime)
		timed.latencies = slices.Concat(append(latencies, timed.latencies)...)
		slices.Sort(timed.latencies)
	}
	return timings, nil
}

// timing has the sorted latencies of the steps of one case, and the duration of its turns.
type timing struct {
	latencies []time.Duration
	duration  time.Duration
}

func (t timing) computeRate() float64 { return float64(len(t.latencies)) / t.duration.Seconds() }

func (t timing) getPercentile(percent int) time.Duration {
	return t.latencies[len(t.latencies)*percent/100].Round(time.Microsecond)
}

// putRows writes rowCount rows of valueBytes random bytes under prefix.
func (l *load) putRows(ctx context.Context, prefix string, rowCount, valueBytes int) error {
	batchRows := min(2000, client.MaxTxnWriteBytes/2/(valueBytes+len(prefix)))
	for first := 0; first < rowCount; first += batchRows {
		var steps []client.Step
		for index := first; index < min(first+batchRows, rowCount); index++ {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value) // It never fails.
			steps = append(steps, client.Put(formatKey(prefix, index), value))
		}
		if _, err := l.store.RunSteps(ctx, client.TxnOptions{}, steps...); err != nil {
			return err
		}
	}
	return nil
}

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s%08d", prefix, index) }

func runMode(ctx context.Context, configPath, mode string, l *load) (err error) {
	run, exists := modes[mode]
	if !exists || l.workerCount < 1 {
		return fmt.Errorf("--mode is %q and --workers is %d; see --help", mode, l.workerCount)
	}
	if l.store, err = client.ConnectConfig(ctx, configPath); err != nil {
		return err
	}
	defer l.store.Close()
	return run(l, ctx)
}

func main() {
	l := &load{name: time.Now().Format("150405")}
	configPath := flag.String("config", "cluster.yaml", "path of cluster.yaml")
	mode := flag.String("mode", "pages", "pages times scans against point reads; queue times one work queue against one for each worker; phantoms checks invariants")
	flag.IntVar(&l.workerCount, "workers", 16, "number of concurrent transactions, at least 1")
	flag.DurationVar(&l.duration, "duration", 2*time.Second, "duration of each case")
	flag.Parse()
	if err := runMode(context.Background(), *configPath, *mode, l); err != nil {
		log.Fatal(err)
	}
}
