package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// operationPlan describes one operation.
type operationPlan struct {
	// calls run one at a time, before the commit.
	calls []action
	// buildSteps, unless it is nil, returns the actions that run with the commit, given the results of calls.
	buildSteps func(calls []action) []action
	// snapshotPrefix is SnapshotOptions.Prefix, if isSnapshot.
	isSnapshot     bool
	snapshotPrefix string
}

// groupWorkload runs groups of one kind in a closed loop.
type groupWorkload struct {
	kind        string
	workerCount int
	// hasCopy adds a consumer that copies a snapshot of the group, and continues from its cursor.
	hasCopy bool
	// hasLargeRows begins each group with rows that split a scan of its first prefix into pages.
	hasLargeRows bool
	// maxPause precedes each operation.
	maxPause time.Duration
	// planBuilders are drawn with equal probability.
	planBuilders []planBuilder
}

type planBuilder func(g *groupPlanner, label string) operationPlan

var (
	transfer = (*groupPlanner).planTransfer
	booking  = (*groupPlanner).planBooking
	enqueue  = (*groupPlanner).planEnqueue
	dequeue  = (*groupPlanner).planDequeue
	fullRead = (*groupPlanner).planReport

	counterPlans = append(slices.Repeat([]planBuilder{transfer}, 10), (*groupPlanner).planCounterUpdate, fullRead)
	bookingPlans = []planBuilder{booking, booking, booking, (*groupPlanner).planBlindBooking, transfer, (*groupPlanner).planCounterUpdate, fullRead}
	queuePlans   = []planBuilder{enqueue, enqueue, enqueue, dequeue, dequeue, dequeue, dequeue, fullRead}

	groupWorkloads = []groupWorkload{
		{kind: "counters", workerCount: 3, maxPause: shortPause, planBuilders: counterPlans},
		{kind: "bookings", workerCount: 2, maxPause: shortPause, planBuilders: bookingPlans},
		{kind: "queue", workerCount: 1, maxPause: shortPause, planBuilders: queuePlans},
		{kind: "pages", workerCount: 1, hasLargeRows: true, maxPause: 10 * shortPause, planBuilders: []planBuilder{booking, transfer, fullRead}},
		{kind: "copy", workerCount: 3, hasCopy: true, maxPause: shortPause, planBuilders: slices.Concat(counterPlans, bookingPlans, queuePlans)},
	}
)

const (
	bookingSlotCount = 12
	shortPause       = 20 * time.Millisecond
)

// groupPlanner builds random operations on the rows of one group.
type groupPlanner struct {
	// prefixes have different tags. The first has the queue.
	prefixes     [3]string
	counterLimit int64
	// addPercent is the share of arithmetic steps that take an exclusive lock.
	addPercent int
}

func newGroupPlanner(runID, name string) *groupPlanner {
	g := &groupPlanner{counterLimit: chooseOne[int64](20, 100, 1<<40), addPercent: chooseOne(0, 10, 50)}
	firstTag, tagStride := rand.N(maxShardCount), 1+rand.N(12)
	for index := range g.prefixes {
		g.prefixes[index] = fmt.Sprintf("{%d}audit/%s%s%s/", firstTag+index*tagStride, runID, groupInfix, name)
	}
	return g
}

func chooseOne[T any](values ...T) T { return values[rand.N(len(values))] }

// choosePrefix prefers the first prefix.
func (g *groupPlanner) choosePrefix() string { return g.prefixes[rand.N(1+rand.N(len(g.prefixes)))] }

func (g *groupPlanner) chooseCounter() string {
	return fmt.Sprintf("%s%s%d", g.choosePrefix(), counterInfix[1:], rand.N(1+rand.N(2)))
}

// chooseArithmetic returns a step whose bound keeps its counter in [0, counterLimit], and is sometimes stricter.
func (g *groupPlanner) chooseArithmetic(delta int64) action {
	step := action{Kind: incrementAction, Key: g.chooseCounter(), Delta: delta}
	if rand.N(100) < g.addPercent {
		step.Kind = addAction
	}
	if margin := chooseOne[int64](0, 0, 0, 3); delta < 0 {
		step.Minimum = &margin
	} else {
		step.Maximum = new(g.counterLimit - margin)
	}
	return step
}

func planSteps(steps ...action) operationPlan {
	return operationPlan{buildSteps: func([]action) []action { return steps }}
}

// planTransfer changes up to three counters in any order, so it can deadlock, and can name a row twice.
func (g *groupPlanner) planTransfer(string) operationPlan {
	var steps []action
	for range 1 + rand.N(3) {
		steps = append(steps, g.chooseArithmetic(chooseOne[int64](-1, 1)*(1+rand.N[int64](9))))
	}
	if rand.N(10) == 0 {
		steps = slices.Insert(steps, rand.N(len(steps)+1), action{Kind: readAction, Key: g.chooseCounter()})
	}
	return planSteps(steps...)
}

// planCounterUpdate halves a counter between increments, and deletes it instead of writing 0.
func (g *groupPlanner) planCounterUpdate(string) operationPlan {
	key := g.chooseCounter()
	return operationPlan{calls: []action{{Kind: readAction, Key: key, IsExclusive: rand.N(2) == 0}}, buildSteps: func(calls []action) []action {
		if value, _ := strconv.Atoi(calls[0].Result); value >= 2 {
			return []action{{Kind: putAction, Key: key, Value: strconv.Itoa(value / 2)}}
		}
		return []action{{Kind: deleteAction, Key: key}}
	}}
}

func formatBookingKey(prefix string, slot int) string {
	return fmt.Sprintf("%sbooking/%02d", prefix, slot)
}

// planBooking inserts a booking if a scan finds none in the adjacent slots, and otherwise deletes one.
func (g *groupPlanner) planBooking(label string) operationPlan {
	prefix, slot := g.choosePrefix(), 1+rand.N(bookingSlotCount)
	scan := action{Kind: scanAction, Key: chooseOne(prefix, prefix+"booking/", prefix+"booking/"), IsExclusive: rand.N(4) > 0}
	scan.Range.Start, scan.Range.End = formatBookingKey(prefix, slot-1), formatBookingKey(prefix, slot+2)
	scan.Range.Limit, scan.Range.Descending = rand.N(3), rand.N(2) == 0
	calls := []action{scan}
	if rand.N(6) == 0 { // The scan must see its own transaction's write.
		calls = []action{{Kind: deleteAction, Key: formatBookingKey(prefix, slot)}, scan}
	}
	return operationPlan{calls: calls, buildSteps: func(calls []action) []action {
		write := action{Kind: putAction, Key: formatBookingKey(prefix, slot), Value: label}
		if rows := calls[len(calls)-1].Rows; len(rows) > 0 {
			write = action{Kind: deleteAction, Key: rows[0].Key}
		}
		return []action{write, g.chooseArithmetic(1)}[:1+rand.N(2)]
	}}
}

// planBlindBooking writes under a prefix that others scan, without a scan of its own.
func (g *groupPlanner) planBlindBooking(label string) operationPlan {
	key := formatBookingKey(g.choosePrefix(), 1+rand.N(bookingSlotCount))
	return planSteps(action{Kind: expectAbsentAction, Key: key}, action{Kind: putAction, Key: key, Value: label}, g.chooseArithmetic(1))
}

func (g *groupPlanner) planLargeRows(label string) operationPlan {
	var steps []action
	for index := range 5 {
		steps = append(steps, action{Kind: putAction, Key: g.prefixes[0] + largeRowInfix[1:] + strconv.Itoa(index), Value: label})
	}
	return planSteps(steps...)
}

func (g *groupPlanner) planEnqueue(label string) operationPlan {
	return planSteps(action{Kind: putAction, Key: g.prefixes[0] + "job/" + label, Value: label})
}

func (g *groupPlanner) planDequeue(string) operationPlan {
	scan := action{Kind: skipLockedAction, Key: g.prefixes[0] + "job/"}
	scan.Range.Limit = 1 + rand.N(2)
	return operationPlan{calls: []action{scan}, buildSteps: func(calls []action) (steps []action) {
		for _, job := range calls[0].Rows {
			steps = append(steps, action{Kind: deleteAction, Key: job.Key})
		}
		if len(steps) > 0 && rand.N(2) == 0 {
			steps = append(steps, g.chooseArithmetic(1))
		}
		return steps
	}}
}

// planFullRead scans the group's rows under prefix, which is empty or one of g.prefixes.
func (g *groupPlanner) planFullRead(prefix string, isSnapshot bool) operationPlan {
	plan := operationPlan{isSnapshot: isSnapshot, snapshotPrefix: prefix}
	for _, groupPrefix := range g.prefixes {
		if prefix == "" || prefix == groupPrefix {
			plan.calls = append(plan.calls, action{Kind: scanAction, Key: groupPrefix})
		}
	}
	return plan
}

// planReport rarely takes a snapshot of all shards, because the cluster allows only 20 a second.
func (g *groupPlanner) planReport(string) operationPlan {
	if rand.N(20) == 0 {
		return g.planFullRead("", true)
	}
	return chooseOne(g.planFullRead("", false), g.planFullRead(g.choosePrefix(), true))
}
