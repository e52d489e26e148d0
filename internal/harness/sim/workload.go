package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxDeadlockRetries bounds the immediate retries of a victim, which keep its age.
const maxDeadlockRetries = 2

// client runs one transaction at a time until endTime.
type client struct {
	*world
	*workloadPlan
	endTime time.Duration
	// keys has all keys of the workload or, for a ring member, its own and its successor's.
	keys         []string
	isRingMember bool
}

func (w *world) startWorkload(endTime time.Duration) {
	workload := &w.plan.workload
	keys := make([]string, workload.keyCount+workload.ringSize)
	for index := range keys {
		keys[index] = fmt.Sprintf("{%d}k%d", w.random.IntN(w.plan.shardCount), index)
	}
	copy(keys[:workload.keyCount/2], slices.Sorted(maps.Keys(w.rows.versions))) // These are the rows of a restore.
	w.startSnapshots(keys, endTime)
	w.startConsumers(keys)
	if workload.scanPercent > 0 { // A scan also reads the keys that are written later.
		for _, key := range keys {
			w.rows.addKey(key)
		}
	}
	ringKeys := keys[workload.keyCount:]
	for index, key := range ringKeys {
		(&client{w, workload, endTime, []string{key, ringKeys[(index+1)%len(ringKeys)]}, true}).scheduleTransaction()
	}
	if w.random.drawBool(70) {
		keys = keys[:workload.keyCount]
	}
	for range workload.clientCount {
		(&client{w, workload, endTime, keys, false}).scheduleTransaction()
	}
}

func (c *client) scheduleTransaction() {
	delay := c.burstInterval - c.now%c.burstInterval
	if c.now+delay >= c.endTime {
		return
	}
	c.schedule(delay, func() {
		var priority uint8
		if c.random.drawBool(c.priorityPercent) {
			priority = uint8(c.random.drawInt(1, 2))
		}
		c.runAttempt(c.drawSteps(), priority, 0, maxDeadlockRetries)
	})
}

func (c *client) runAttempt(steps []step, priority uint8, age uint64, remainingRetries int) {
	a := c.beginAttempt(drawElement(c.random, c.nodes), priority)
	a.age, a.needsCommittedValues = age, c.random.drawBool(c.committedReadPercent)
	a.hasOperator = true
	if c.plan.mode != ModeHealthy && c.random.drawBool(c.resumePercent) {
		a.enableResume()
	} else {
		a.resume.isUnsupported = true
	}
	a.onEnd = func() {
		beginsAgain := a.resume.canBeginAgain && a.Outcome != model.OutcomeCommitted
		c.coverage.incrementIf(beginsAgain, counterRepeatedPipelines)
		if (a.Outcome == model.OutcomeDeadlock || beginsAgain) && remainingRetries > 0 && c.now < c.endTime {
			c.runAttempt(steps, priority, a.age, remainingRetries-1)
		} else {
			c.scheduleTransaction()
		}
	}
	a.addSteps(steps...)
}

func (c *client) drawSteps() []step {
	var steps []step
	if c.isRingMember {
		// The delay lets the other members take their own keys first.
		steps = []step{
			{operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, keys: c.keys[:1]},
			{
				operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, keys: c.keys[1:],
				delay: 8*c.plan.networkLatency + c.drawCallDelay(),
			},
		}
	} else {
		for range c.random.drawInt(c.maxLockCalls/2, c.maxLockCalls) {
			steps = append(steps, c.drawLockStep(steps))
		}
	}
	last := step{operation: pb.Operation_OPERATION_COMMIT, delay: c.drawCallDelay()}
	if c.random.drawBool(c.rollbackPercent) {
		last.operation = pb.Operation_OPERATION_ROLLBACK
	}
	const transactionsPerSlowHolder = 300
	if c.hasSlowHolders && c.random.IntN(transactionsPerSlowHolder) == 0 {
		last.delay = c.random.drawLogUniform(time.Second, c.cluster.Timers.Session+time.Second)
	}
	if last.operation == pb.Operation_OPERATION_COMMIT && len(steps) > 0 && steps[len(steps)-1].scan == nil && c.random.drawBool(c.pipelinePercent) {
		return c.convertToPipelined(append(steps, last))
	}
	return append(steps, last)
}

func (c *client) drawCallDelay() time.Duration { return c.random.drawDuration(2 * c.callInterval) }

func (c *client) drawLockStep(earlier []step) step {
	next := step{
		operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, keys: []string{drawElement(c.random, c.keys)}, delay: c.drawCallDelay(),
	}
	if len(earlier) > 0 && c.random.drawBool(c.upgradePercent) {
		next.keys[0] = drawElement(c.random, earlier).keys[0]
	} else if c.random.drawBool(c.sharedPercent) {
		next.operation = pb.Operation_OPERATION_LOCK_SHARED
	}
	for c.random.drawBool(c.multiKeyPercent) {
		next.keys = append(next.keys, drawElement(c.random, c.keys))
	}
	if len(next.keys) > 1 && c.random.drawBool(c.pipelinePercent) {
		next.operation, next.sharedKeys = pb.Operation_OPERATION_LOCK_IN_ORDER, []string{drawElement(c.random, next.keys)}
	}
	if c.random.drawBool(c.timeoutPercent) {
		next.timeout = c.drawRacingDelay()
	}
	if c.random.drawBool(c.cancelPercent) {
		next.cancelDelay = c.drawRacingDelay()
	}
	next.noWait = c.random.drawBool(c.noWaitPercent)
	if c.scanPercent > 0 && c.random.drawBool(c.scanPercent) {
		return c.convertToScan(next)
	}
	return next
}

// drawRacingDelay returns a delay of the order of a cycle's lifetime.
func (c *client) drawRacingDelay() time.Duration {
	return c.random.drawLogUniform(c.plan.networkLatency, 32*(c.plan.networkLatency+c.plan.diskLatency))
}
