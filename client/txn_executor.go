package client

import (
	"context"
	"slices"
	"sync"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// A Txn is the executor of its own attempt. Its caller handles the replies, so their credits return only when
// that goroutine runs, and it decodes what it is about to use. Each callback gets a goroutine.

// txnInbox has the replies of a Txn, in buffers of package bufferpool.
type txnInbox struct {
	// arrived wakes the caller after a reply or a callback.
	arrived wakeup.Signal

	mutex sync.Mutex
	// replies[:handledCount] are kept until the transaction ends, because its held rows point into them.
	replies      []queuedReply
	handledCount int
	inline       [3]queuedReply
}

// callResult is the result of the last call. The rows of a grant point into its reply.
type callResult struct {
	rows []Row
	// keys is parallel to the rows of a scan.
	keys    [][]byte
	err     error
	isReady bool
	inline  [inlineRowCount]Row
}

func (t *Txn) queueReply(reply queuedReply) {
	inbox := &t.inbox
	reply.encoded = bufferpool.Clone(reply.encoded)
	inbox.mutex.Lock()
	if inbox.replies == nil {
		inbox.replies = inbox.inline[:0]
	}
	inbox.replies = append(inbox.replies, reply)
	inbox.mutex.Unlock()
	inbox.arrived.Notify()
}

func (i *txnInbox) takeReply() (reply queuedReply, exists bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.handledCount == len(i.replies) {
		return queuedReply{}, false
	}
	i.handledCount++
	return i.replies[i.handledCount-1], true
}

func (t *Txn) postCallback(callback func()) { go t.runCallback(callback) }

func (t *Txn) runCallback(callback func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deliverReplies()
	callback()
	t.inbox.arrived.Notify()
}

func (t *Txn) deliverReplies() {
	for reply, exists := t.inbox.takeReply(); exists; reply, exists = t.inbox.takeReply() {
		decoded := pb.ReplyFromVTPool()
		reply.deliver(decoded)
		decoded.ReturnToVTPool()
	}
}

func (t *Txn) handleResult(rows []*pb.Row, err error) {
	result, hasEnded := &t.result, t.attempt.err != nil
	if result.rows, result.err, result.isReady = result.inline[:0], err, true; hasEnded { // The caller gets these rows.
		result.rows = slices.Grow([]Row(nil), len(rows))
	}
	if result.keys = result.keys[:0]; len(rows) > 0 && len(rows[0].Key) > 0 {
		result.rows, result.keys = slices.Grow(result.rows, len(rows)), slices.Grow(result.keys, len(rows))
		for _, row := range rows {
			result.keys = append(result.keys, row.Key)
		}
	}
	for _, row := range rows {
		converted := Row{Value: row.Value, Exists: row.Exists}
		if hasEnded {
			converted = converted.clone()
		}
		result.rows = append(result.rows, converted)
	}
}

// runCall returns the result of the call that start begins. It interrupts that call once ctx or the context of RunTransaction ends.
func (t *Txn) runCall(ctx context.Context, start func()) ([]Row, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a, callDone, runDone := &t.attempt, ctx.Done(), t.getRunDone()
	if runDone == callDone {
		runDone = nil // A select locks each of its channels.
	}
	if a.callContext, t.result.isReady = ctx, false; a.stream == nil && a.options.DeadlineHint.IsZero() {
		a.options.DeadlineHint, _ = ctx.Deadline()
	}
	for start(); !t.result.isReady; t.deliverReplies() {
		t.waitForEvent(callDone, runDone)
		// This precedes the reply, because the caller's cancel and an operator's cause the same outcomes.
		if cause := t.getContextError(ctx); cause != nil && !t.result.isReady && (callDone != nil || runDone != nil) {
			callDone, runDone = nil, nil
			a.interruptCall(cause)
		}
	}
	if a.err != nil {
		t.releaseResources()
	}
	return t.result.rows, t.result.err
}

// waitForEvent releases the mutex meanwhile. It may return early.
func (t *Txn) waitForEvent(callDone, runDone <-chan struct{}) {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	if callDone == nil && runDone == nil {
		<-t.inbox.arrived // A plain receive is cheaper than a select.
		return
	}
	select {
	case <-t.inbox.arrived:
	case <-callDone:
	case <-runDone:
	}
}

// releaseResources follows the end of the attempt.
func (t *Txn) releaseResources() {
	if t.stopRelease != nil {
		t.stopRelease()
	}
	for index := range t.held.rows {
		t.held.rows[index].releaseValue()
	}
	inbox := &t.inbox
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	for _, reply := range inbox.replies {
		bufferpool.Release(reply.encoded)
	}
	inbox.replies, inbox.handledCount = nil, 0
}
