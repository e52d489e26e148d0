package client

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// cancelCheckName is the label and class of a cancel check, and the suffix of its keys.
const cancelCheckName = "edgechase-cancel-check"

// callShards has the shard of each key of a call. One of those of the first call records a cancel of the transaction.
type callShards struct {
	shards       []model.ShardID
	inlineShards [6]model.ShardID
	shardCount   int
}

func (c *callShards) setCall(call *pb.Call, shardCount int) {
	c.shards, c.shardCount = c.inlineShards[:0], max(shardCount, 1)
	for _, key := range call.Keys {
		c.shards = append(c.shards, model.FindShard(string(key), c.shardCount))
	}
	for _, step := range call.Steps {
		c.shards = append(c.shards, model.FindShard(string(step.Key), c.shardCount))
	}
}

// bindFirstCall binds the transaction to target, which has queued call.
func (t *Txn) bindFirstCall(target *stream, call *pb.Call) {
	t.stream, t.handle, t.reservedSequence = target, call.Handle, call.TxnSequence
	t.firstCall.setCall(call, int(target.placement.Load().GetShardCount()))
}

// cancelCheck precedes the first call of a retry, if that call omits a shard that may have recorded the cancel of a previous attempt.
// It is a transaction that names those attempts, and locks one key of each such shard in shared mode. The shard either
// refuses it as CANCELED, or grants the lock once it can no longer confirm such a cancel.
type cancelCheck struct {
	txn  Txn
	keys []string
	// remainingShards are the cancelShards that the first call reaches itself.
	remainingShards []model.ShardID
}

// newCancelCheck returns nil if call, which is about to be sent, needs none.
func (t *Txn) newCancelCheck(call *pb.Call) *cancelCheck {
	if t.stream != nil || len(t.previous.cancelShards) == 0 {
		return nil
	}
	var reached callShards
	reached.setCall(call, t.previous.shardCount)
	options := TxnOptions{Label: cancelCheckName, Class: cancelCheckName, Age: t.options.Age, DeadlineHint: t.options.DeadlineHint}
	check := &cancelCheck{txn: Txn{client: t.client, options: options, runContext: t.runContext, isRetriedByClient: true}}
	check.txn.resume.SetPreviousIDs(t.previous.ids)
	check.txn.watchdog = t.watchdog // The check's call carries the remaining limit, and the watchdog pings its node.
	for _, shard := range t.previous.cancelShards {
		if slices.Contains(reached.shards, shard) {
			check.remainingShards = append(check.remainingShards, shard)
		} else {
			check.keys = append(check.keys, fmt.Sprintf("{%d}%s", shard, cancelCheckName))
		}
	}
	if len(check.keys) == 0 {
		return nil
	}
	return check
}

// runCheck returns nil, or the error that ends the retry. It does not use the retry's Txn, so any goroutine may call it.
func (c *cancelCheck) runCheck(ctx context.Context) error {
	if err := c.txn.acquireLocks(ctx, c.keys, Shared, nil); err != nil {
		return err
	}
	_ = c.txn.cancelWithError(ErrTxnDone)
	return nil
}

// checkPreviousCancels runs the cancelCheck that call needs, if any.
func (t *Txn) checkPreviousCancels(ctx context.Context, call *pb.Call) error {
	check := t.newCancelCheck(call)
	if check == nil {
		return nil
	}
	err := check.runCheck(ctx)
	if err == nil {
		t.previous.cancelShards = check.remainingShards
	}
	return err
}

// waitForCancelCheck starts a goroutine, and sends the first call once check has passed.
func (t *AsyncTxn) waitForCancelCheck(check *cancelCheck, call *pb.Call, routingKey string) {
	t.deferFirstCall(check.runCheck, func() {
		t.state.previous.cancelShards = check.remainingShards
		t.sendLockingCall(call, routingKey)
	})
}
