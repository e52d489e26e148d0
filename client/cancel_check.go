package client

import (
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

// cancelCheck precedes the first call of a retry, if that call omits a shard that may have recorded the cancel of a previous attempt.
// It is a transaction that names those attempts, and locks one key of each such shard in shared mode. The shard either
// refuses it as CANCELED, or grants the lock once it can no longer confirm such a cancel.
type cancelCheck struct {
	attempt attempt
	// done gets nil, or the error that ends the retry. It is nil once the check has ended.
	done func(error)
}

// startCancelCheck returns false if call, the first, needs no check. Otherwise it sends that call after the check.
func (a *attempt) startCancelCheck(call *pb.Call, routingKey string) (isStarted bool) {
	if len(a.previous.cancelShards) == 0 {
		return false
	}
	var reached callShards
	reached.setCall(call, a.previous.shardCount)
	var keys []string
	var remainingShards []model.ShardID
	for _, shard := range a.previous.cancelShards {
		if slices.Contains(reached.shards, shard) {
			remainingShards = append(remainingShards, shard)
		} else {
			keys = append(keys, fmt.Sprintf("{%d}%s", shard, cancelCheckName))
		}
	}
	if len(keys) == 0 {
		return false
	}
	check := &cancelCheck{done: func(err error) {
		if a.stopWait = nil; err != nil {
			a.end(nil, err)
			return
		}
		a.previous.cancelShards = remainingShards
		a.sendLockingCall(a.decodeCall(), routingKey)
	}}
	check.attempt = attempt{
		client: a.client, executor: a.executor, receiver: check, isBlocking: a.isBlocking, isRetriedByClient: true,
		isCancelCheck: true, watchdog: a.watchdog, // Its call carries the remaining limit, and the watchdog pings its node.
	}
	options := TxnOptions{Label: cancelCheckName, Class: cancelCheckName, Age: a.options.Age, DeadlineHint: a.options.DeadlineHint}
	check.attempt.begin(options, previousAttempts{ids: a.previous.ids})
	a.stopWait = check.stop
	check.attempt.startLock(newLockRequest(keys, Shared), keys[0], LockOption{})
	return true
}

func (c *cancelCheck) stop() {
	c.done = nil
	c.attempt.abandon(ErrTxnDone)
}

func (c *cancelCheck) handleResult(_ []*pb.Row, err error) {
	if done := c.done; done != nil {
		c.stop()
		done(err)
	}
}
