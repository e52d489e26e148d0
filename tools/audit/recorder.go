package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/client"
)

const (
	finalReadKind        = "final-read"
	finalReadBatchSize   = 100
	finalReadConcurrency = 32
	retryInterval        = 100 * time.Millisecond
)

// recordOptions are the flags of the record command.
type recordOptions struct {
	configPath                               string
	duration, maxHoldTime, completionTimeout time.Duration
	scale                                    int
}

// recorder runs the workloads and writes one JSON line per scenario.
type recorder struct {
	planner
	clientOptions client.Options
	// stores holds a client with shard affinity and one without, so that coordinators vary.
	stores [2]*client.Client
	// nodeStores holds a client for each node, with only that node's address.
	nodeStores               []*client.Client
	attemptCount, groupCount atomic.Int64

	mutex       sync.Mutex
	encoder     *json.Encoder
	writeErr    error
	writtenKeys map[string]int
}

// recordRun runs the workloads for options.duration, and then reads every written key.
func recordRun(ctx context.Context, options recordOptions, output io.Writer) (err error) {
	r := &recorder{
		planner:     planner{runID: rand.Text()[:6], maxHoldTime: options.maxHoldTime},
		encoder:     json.NewEncoder(output),
		writtenKeys: map[string]int{},
	}
	if r.clientOptions, err = client.LoadOptions(options.configPath); err != nil {
		return err
	}
	for index := range r.stores {
		r.clientOptions.DisableShardAffinity = index == 0
		if r.stores[index], err = client.Connect(ctx, r.clientOptions); err != nil {
			return err
		}
		defer r.stores[index].Close()
	}
	for _, address := range r.clientOptions.Addresses {
		store, err := r.connectToNode(ctx, address, options.completionTimeout)
		if err != nil {
			return err
		}
		defer store.Close()
		r.nodeStores = append(r.nodeStores, store)
	}
	end := time.Now().Add(options.duration)
	ctx, cancel := context.WithDeadline(ctx, end.Add(options.maxHoldTime+options.completionTimeout))
	defer cancel()
	var groups sync.WaitGroup
	groups.Go(func() { r.recordGroups(ctx, options.scale, end) })
	r.runWorkloads(ctx, options.scale, end)
	log.Printf("%d transactions ended; reading %d keys", r.attemptCount.Load(), len(r.writtenKeys))
	r.runFinalRead(ctx)
	groups.Wait()
	return r.writeErr
}

// connectToNode retries until timeout, because a fault may have begun.
func (r *recorder) connectToNode(ctx context.Context, address string, timeout time.Duration) (*client.Client, error) {
	options := r.clientOptions
	options.Addresses = []string{address}
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		if store, err := client.Connect(ctx, options); err == nil || time.Now().After(deadline) {
			return store, err
		}
	}
}

func (r *recorder) createLabel() string {
	return fmt.Sprintf("audit-%s-%d", r.runID, r.attemptCount.Add(1))
}

func (r *recorder) runWorkloads(ctx context.Context, scale int, end time.Time) {
	var workers sync.WaitGroup
	for _, w := range workloads {
		for range w.workerCount * scale {
			workers.Go(func() {
				for time.Now().Before(end) {
					r.runScenario(ctx, w.kind, w.buildPlan(&r.planner))
					time.Sleep(min(mathrand.N(2*w.interval), time.Until(end)))
				}
			})
		}
	}
	workers.Wait()
}

// runFinalRead retries until ctx ends. The checker reports the keys that remain unread.
func (r *recorder) runFinalRead(ctx context.Context) {
	var readers errgroup.Group
	readers.SetLimit(finalReadConcurrency)
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(r.writtenKeys)), finalReadBatchSize) {
		readers.Go(func() error {
			read := plan{members: []memberPlan{{requests: requestShared(keys...)}}}
			for ctx.Err() == nil && !r.runScenario(ctx, finalReadKind, read).Attempts[0].isCommitted() {
				time.Sleep(retryInterval)
			}
			return nil
		})
	}
	_ = readers.Wait() // No reader returns an error.
}

func (r *recorder) runScenario(ctx context.Context, kind string, p plan) *scenario {
	result := &scenario{
		Kind: kind, MinVictims: p.minVictims, MaxVictims: p.maxVictims, Attempts: make([]*attempt, len(p.members)),
	}
	var barrier, members sync.WaitGroup
	barrier.Add(len(p.members))
	for index, member := range p.members {
		members.Go(func() { result.Attempts[index] = r.runAttempt(ctx, member, &barrier) })
	}
	members.Wait()
	r.writeScenario(result)
	return result
}

func (r *recorder) writeScenario(result *scenario) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, a := range result.Attempts {
		maps.Copy(r.writtenKeys, a.Writes)
	}
	r.writeErr = cmp.Or(r.writeErr, r.encoder.Encode(result))
}

func (r *recorder) runAttempt(ctx context.Context, member memberPlan, barrier *sync.WaitGroup) *attempt {
	sharedStore := r.stores[mathrand.N(len(r.stores))]
	store := sharedStore
	if member.disconnectDelay > 0 {
		if privateStore, err := client.Connect(ctx, r.clientOptions); err == nil {
			store = privateStore
			defer privateStore.Close()
		} else {
			member.disconnectDelay = 0 // No node answers; the shared client records the effect.
		}
	}
	record := runMember(ctx, store, r.createLabel(), member, barrier)
	lookUpOutcome(ctx, sharedStore, record)
	return record
}
