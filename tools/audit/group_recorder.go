package main

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const feedKind = "feed"

// groupRun is a group whose record lacks the final read.
type groupRun struct {
	planner  *groupPlanner
	scenario *scenario
}

// recordGroups runs groups until end, beside two consumers of all their changes, and then reads each group once more.
func (r *recorder) recordGroups(ctx context.Context, scale int, end time.Time) {
	var consumers []*consumer
	var consumerTasks, workers sync.WaitGroup
	for _, isTransactional := range []bool{false, true} {
		c := &consumer{
			record:   &feed{Label: r.createLabel(), IsTransactional: isTransactional},
			keyInfix: r.runID + groupInfix, maxRunTime: 10 * time.Second, maxDowntime: 5 * time.Second,
		}
		consumers = append(consumers, c)
		startContext, onStart := context.WithCancel(ctx)
		consumerTasks.Go(func() {
			defer onStart()
			r.consumeFeed(ctx, c, onStart)
		})
		<-startContext.Done()
	}
	var runs []groupRun
	for _, w := range groupWorkloads {
		for range w.workerCount * scale {
			workers.Go(func() {
				workerRuns := r.runGroups(ctx, w, end)
				r.mutex.Lock()
				defer r.mutex.Unlock()
				runs = append(runs, workerRuns...)
			})
		}
	}
	workers.Wait()

	var readers errgroup.Group
	readers.SetLimit(finalReadConcurrency)
	for _, run := range runs {
		readers.Go(func() error {
			r.finishGroup(ctx, run)
			return nil
		})
	}
	_ = readers.Wait() // No reader returns an error.
	for _, c := range consumers {
		r.setEndTime(ctx, c)
	}
	consumerTasks.Wait()
	for _, c := range consumers {
		r.writeScenario(&scenario{Kind: feedKind, Feed: c.record})
	}
}

// runGroups returns the groups that it has run until end. Half of the rounds without a copy continue an earlier group, whose rows may be only on disk by then.
func (r *recorder) runGroups(ctx context.Context, w groupWorkload, end time.Time) (runs []groupRun) {
	for time.Now().Before(end) {
		if len(runs) > 0 && !w.hasCopy && rand.N(2) == 0 {
			r.runRound(ctx, w, chooseOne(runs...))
			continue
		}
		name := strconv.FormatInt(r.groupCount.Add(1), 10)
		planner := newGroupPlanner(r.runID, name)
		run := groupRun{planner, &scenario{Kind: w.kind, Group: &group{Name: name, CounterLimit: planner.counterLimit}}}
		if w.hasLargeRows {
			r.addOperation(run.scenario.Group, r.runOperation(ctx, planner.planLargeRows))
		}
		r.runRound(ctx, w, run)
		runs = append(runs, run)
	}
	return runs
}

// runRound runs a few sequences of operations at once. Their number bounds the checker's search.
func (r *recorder) runRound(ctx context.Context, w groupWorkload, run groupRun) {
	planner, record := run.planner, run.scenario
	var workers, copier sync.WaitGroup
	for range 2 + rand.N(8) {
		workers.Go(func() {
			for range 30 {
				time.Sleep(rand.N(w.maxPause))
				buildPlan := chooseOne(w.planBuilders...)
				r.addOperation(record.Group, r.runOperation(ctx, func(label string) operationPlan { return buildPlan(planner, label) }))
			}
		})
	}
	if w.hasCopy {
		time.Sleep(rand.N(400 * time.Millisecond))
		if c := r.copySnapshot(ctx, planner, record); c != nil {
			copier.Go(func() { r.consumeFeed(ctx, c, nil) })
			workers.Wait()
			r.setEndTime(ctx, c)
			copier.Wait()
		}
	}
	workers.Wait()
}

func (r *recorder) addOperation(g *group, o *operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	g.Operations = append(g.Operations, o)
}

// copySnapshot reads one shard or all in a snapshot. It returns a consumer with its cursor, or nil if the snapshot failed.
func (r *recorder) copySnapshot(ctx context.Context, planner *groupPlanner, record *scenario) *consumer {
	prefix := chooseOne("", planner.choosePrefix())
	o := &operation{Label: r.createLabel(), Start: readClock()}
	snapshot := r.runSnapshot(ctx, o, planner.planFullRead(prefix, true), true)
	r.addOperation(record.Group, o)
	if snapshot == nil {
		return nil
	}
	record.Feed = &feed{Label: r.createLabel(), Prefix: prefix, IsTransactional: rand.N(2) == 0, SnapshotLabel: o.Label}
	return &consumer{
		record: record.Feed, cursor: snapshot.Cursor(), keyInfix: r.runID + groupInfix + record.Group.Name + "/",
		maxRunTime: time.Second, maxDowntime: 500 * time.Millisecond,
	}
}

// finishGroup repeats some idempotent calls, whose records have by now been through the run's faults, and reads all rows.
func (r *recorder) finishGroup(ctx context.Context, run groupRun) {
	g := run.scenario.Group
	for _, o := range g.Operations {
		if o.API == idempotentAPI && rand.N(20) == 0 {
			r.repeatCall(ctx, o, o.Actions, false)
		}
	}
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		read := r.runOperation(ctx, func(string) operationPlan { return run.planner.planFullRead("", false) })
		if g.Operations = append(g.Operations, read); read.isCommitted() {
			break
		}
	}
	r.writeScenario(run.scenario)
}
