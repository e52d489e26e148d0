package snapshot

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// firstHoldDuration limits the first attempt's hold. A slower probe or hold raises it.
	firstHoldDuration = 32 * time.Millisecond
	// holdsPerCoordinatorTimeout limits a hold, which defers liveness replies, so that it expires no coordinator (P9).
	holdsPerCoordinatorTimeout = 4
	// clusterHoldInterval is the least time between two holds of all shards, so that transactions get most of the time.
	clusterHoldInterval = 50 * time.Millisecond
	probeTimeout        = time.Second
)

// opening is the attempts to open one snapshot.
type opening struct {
	driver       *Driver
	prefix       string
	shards       []model.ShardID
	timeout      time.Duration
	deadline     time.Duration
	holdDuration time.Duration
	withCursor   bool
	done         func(wire.SnapshotID, []wire.FeedStart, *Failure)
}

// Open opens a snapshot of the keys with prefix, which expires after timeout without a renewal.
func (d *Driver) Open(prefix string, timeout time.Duration, done func(wire.SnapshotID, *Failure)) {
	d.startOpening(&opening{prefix: prefix, timeout: timeout, done: func(id wire.SnapshotID, _ []wire.FeedStart, failure *Failure) { done(id, failure) }})
}

// OpenWithCursor is Open that also enables the change feed, and passes done an element for each of model.ListPrefixShards.
func (d *Driver) OpenWithCursor(prefix string, timeout time.Duration, done func(wire.SnapshotID, []wire.FeedStart, *Failure)) {
	d.startOpening(&opening{prefix: prefix, timeout: timeout, withCursor: true, done: done})
}

func (d *Driver) startOpening(started *opening) {
	started.driver, started.shards = d, model.ListPrefixShards(started.prefix, d.cluster.ShardCount)
	started.deadline = d.context.Now() + d.cluster.Timers.Unavailable
	started.raiseHoldDuration(firstHoldDuration)
	started.startAttempt(false)
}

func (o *opening) raiseHoldDuration(duration time.Duration) {
	o.holdDuration = min(max(o.holdDuration, duration), o.driver.cluster.Timers.Coordinator/holdsPerCoordinatorTimeout)
}

// startAttempt probes before it holds, so that an unreachable node makes only the snapshot wait.
// The first attempt on one shard saves that round trip.
func (o *opening) startAttempt(isRetry bool) {
	steps := []wire.SnapshotStep{wire.StepReserve, wire.StepProbe, wire.StepHold, wire.StepCut}
	if len(o.shards) == 1 {
		if steps = []wire.SnapshotStep{wire.StepProbe, wire.StepHoldAndCut}; !isRetry {
			steps = steps[1:]
		}
	}
	context := o.driver.context
	opener := model.MakeCoordinatorID(context.Node, context.LoopIndex, context.Random.Uint32())
	o.runSteps(wire.SnapshotID{Sequence: uint64(context.NextTimestamp()), Coordinator: opener}, steps, stepResults{})
}

func (o *opening) runSteps(id wire.SnapshotID, steps []wire.SnapshotStep, results stepResults) {
	if len(steps) == 0 {
		o.done(id, o.listFeedStarts(results), nil)
		return
	}
	request := wire.SnapshotControl{Snapshot: id, Step: steps[0], Duration: o.holdDuration, Timeout: o.timeout, Prefix: o.prefix, WithCursor: o.withCursor}
	shards, timeout := o.shards, o.driver.cluster.Timers.Unavailable/2
	switch request.Step {
	case wire.StepReserve:
		shards, request.Duration = shards[:1], max(clusterHoldInterval, o.holdDuration)
	case wire.StepProbe:
		timeout, request.Duration = probeTimeout, probeTimeout
	case wire.StepHold:
		timeout = 2 * o.holdDuration
	default:
	}
	startTime := o.driver.context.Now()
	o.driver.callAll(shards, request, results, timeout, func(failure *Failure) {
		// A hold must last until the slowest shard has answered, and the cut has arrived.
		isHold := request.Step == wire.StepHold || request.Step == wire.StepHoldAndCut
		if request.Step == wire.StepProbe && failure == nil || isHold {
			o.raiseHoldDuration(2 * (o.driver.context.Now() - startTime))
		}
		if failure != nil {
			o.failAttempt(&request, failure)
			return
		}
		if request.Step == wire.StepHoldAndCut {
			id.Sequence = uint64(results[shards[0]].hold)
		}
		o.runSteps(id, steps[1:], results)
	})
}

func (o *opening) listFeedStarts(results stepResults) (starts []wire.FeedStart) {
	if o.withCursor {
		for _, shard := range o.shards {
			starts = append(starts, results[shard].feedStart)
		}
	}
	return starts
}

func (o *opening) failAttempt(request *wire.SnapshotControl, failure *Failure) {
	if request.Step != wire.StepReserve && request.Step != wire.StepProbe {
		o.driver.Close(request.Snapshot, o.shards, func(*Failure) {})
	}
	isTransient := failure.Status == wire.StatusRetry || failure.Status == wire.StatusSilent
	if isTransient && o.driver.context.Now() < o.deadline {
		o.driver.context.Schedule(o.holdDuration, func() { o.startAttempt(true) })
	} else {
		o.done(wire.SnapshotID{}, nil, failure)
	}
}
