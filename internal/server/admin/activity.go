package admin

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const (
	activityPath = "/api/v1/activity"

	// ActivityInterval is the period of one ActivitySample.
	ActivityInterval = 5 * time.Second
	// MaxActivitySamples is the number of samples that a node keeps.
	MaxActivitySamples = 120
	maxSampleDelay     = 500 * time.Millisecond
)

// Indexes of an ActivitySample. ActivityWaiters and ActivityShards are gauges, and the others count the transactions that ended in the interval.
const (
	ActivityWaiters = iota
	ActivityCommitted
	ActivityDeadlock
	// ActivityCallerEnded counts rollbacks, cancels, lock timeouts and no-wait conflicts.
	ActivityCallerEnded
	ActivityOverloaded
	// ActivityFault counts UNAVAILABLE, LOCK_LOST and OUTCOME_UNKNOWN.
	ActivityFault
	// ActivityShards counts the shards whose waiters are in ActivityWaiters. A sum over nodes that omits a shard, or has one twice, is wrong.
	ActivityShards
	activitySeriesCount
)

// ActivitySample describes one ActivityInterval. It is an array, so that those of a thousand nodes are small in JSON.
type ActivitySample [activitySeriesCount]uint64

// ListActivity returns the samples of node, newest first.
func (c *Client) ListActivity(ctx context.Context, node model.NodeID) (samples []ActivitySample, err error) {
	err = c.callNode(ctx, node, http.MethodGet, activityPath, nil, &samples)
	return samples, err
}

// activityRecorder keeps a node's recent history, so that the status page has trends from its first view.
type activityRecorder struct {
	samples atomic.Pointer[[]ActivitySample] // newest first, and never modified
}

func (r *activityRecorder) listSamples() []ActivitySample {
	if samples := r.samples.Load(); samples != nil {
		return *samples
	}
	return []ActivitySample{}
}

func (r *activityRecorder) run(ctx context.Context, node Node) {
	var previous engine.Stats
	for nextTime := time.Now().Add(ActivityInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(nextTime)):
		}
		var stats engine.Stats
		shardCount := 0
		if node.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
			stats.Add(new(loopEngine.GetStats()))
			shardCount += len(loopEngine.GetServingShards())
		}) != nil {
			return
		}
		// The gauges say nothing about a pause, and right after it they include lock tables that other nodes have replaced.
		if time.Since(nextTime) > maxSampleDelay {
			stats.Waiters, shardCount = 0, 0
		}
		// After a pause, each missed interval gets a sample, because a sample's index is its age.
		for ; !time.Now().Before(nextTime); nextTime = nextTime.Add(ActivityInterval) {
			older := r.listSamples()
			r.samples.Store(new(slices.Concat([]ActivitySample{makeSample(&previous, &stats, shardCount)}, older[:min(len(older), MaxActivitySamples-1)])))
			previous = stats
		}
	}
}

func makeSample(previous, current *engine.Stats, shardCount int) ActivitySample {
	countOutcomes := func(outcomes ...model.Outcome) (count uint64) {
		for _, outcome := range outcomes {
			count += current.Outcomes[outcome] - previous.Outcomes[outcome]
		}
		return count
	}
	return ActivitySample{
		ActivityWaiters:     current.Waiters,
		ActivityShards:      uint64(shardCount),
		ActivityCommitted:   countOutcomes(model.OutcomeCommitted),
		ActivityDeadlock:    countOutcomes(model.OutcomeDeadlock),
		ActivityCallerEnded: countOutcomes(model.OutcomeRolledBack, model.OutcomeCanceled, model.OutcomeLockTimeout, model.OutcomeLockNotAvailable),
		ActivityOverloaded:  countOutcomes(model.OutcomeOverloaded),
		ActivityFault:       countOutcomes(model.OutcomeUnavailable, model.OutcomeLockLost, model.OutcomeUnknown),
	}
}
