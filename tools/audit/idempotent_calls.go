package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/client"
)

// maxCallTimeout ends the doubling of an idempotent call's timeout.
const maxCallTimeout = 8 * time.Second

// runIdempotentCalls sends steps from up to three callers at once, each of which repeats them until it has a final result.
// Afterwards it sometimes reuses the key with other steps.
func (r *recorder) runIdempotentCalls(ctx context.Context, o *operation, steps []action) {
	o.API, o.Actions, o.Outcome = idempotentAPI, steps, outcomeUnknown
	var callers sync.WaitGroup
	for range chooseOne(1, 1, 2, 3) {
		callers.Go(func() {
			time.Sleep(rand.N(2 * time.Millisecond))
			r.repeatCall(ctx, o, steps, false)
		})
	}
	callers.Wait()
	if o.Outcome != outcomeUnknown && rand.N(10) == 0 {
		r.repeatCall(ctx, o, steps, true)
	}
	o.End = readClock()
}

// repeatCall sends steps to one node after another, and records each reply in o. One first timeout in four is too short for a commit.
func (r *recorder) repeatCall(ctx context.Context, o *operation, steps []action, hasOtherSteps bool) {
	idempotencyKey := o.Label
	if crc32.ChecksumIEEE([]byte(o.Label))%2 == 0 {
		idempotencyKey = steps[0].Key + "/" + o.Label // The request record is then on the shard of a row.
	}
	if hasOtherSteps {
		steps = append(slices.Clone(steps), steps[0])
	}
	timeout := chooseOne(time.Microsecond+rand.N(5*time.Millisecond), 200*time.Millisecond, time.Second, time.Second)
	for nodeIndex := rand.N(len(r.nodeStores)); ctx.Err() == nil; nodeIndex = (nodeIndex + 1) % len(r.nodeStores) {
		call := reply{NodeIndex: nodeIndex, Start: readClock(), Timeout: timeout, HasOtherSteps: hasOtherSteps}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		result, err := r.nodeStores[nodeIndex].RunStepsOnce(callContext, idempotencyKey, client.TxnOptions{Label: o.Label}, convertSteps(steps)...)
		cancel()
		r.recordReply(o, call, addStepResults(steps, result.Rows, err), result, err)
		if client.GetOutcome(err).String() != outcomeUnknown {
			return
		}
		timeout = min(2*timeout+50*time.Millisecond, maxCallTimeout)
	}
}

// recordReply makes the first final reply the result of o.
func (r *recorder) recordReply(o *operation, call reply, steps []action, result client.StepsResult, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	call.End, call.IsRepeated = readClock(), result.IsRepeated
	if call.Outcome, call.Error = describeError(err); call.isFinal() {
		call.Digest = fmt.Sprint(result.TxnID, " ", result.LockPoint)
		for _, step := range steps {
			call.Digest += fmt.Sprintf(" %t:%s", step.HasFailed, step.Result)
		}
		if o.Outcome == outcomeUnknown {
			o.Outcome, o.TxnID, o.Actions, o.Acknowledgment = call.Outcome, result.TxnID, steps, call.End
		}
	}
	o.Replies = append(o.Replies, call)
}
