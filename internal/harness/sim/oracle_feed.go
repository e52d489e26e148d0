package sim

import (
	"slices"
	"strings"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/verify"
)

// Findings of the change feed.
const (
	// FeedSafety is a change that is missing, uncommitted, repeated, wrong or out of order, or a timestamp that breaks its rule.
	FeedSafety verify.Promise = "feed safety"
	// FeedProgress is a resolved timestamp that stops or lags, or a failure of a stream, without a cause.
	FeedProgress verify.Promise = "feed progress"
)

// maxResolvedLag applies without a fault.
const maxResolvedLag = 2 * time.Second

var (
	counterCompleteFeeds      = declareCounter("feed: a consumer has read all changes")
	counterSurvivedFeeds      = declareCounter("feed: a consumer has read all changes despite a fault")
	counterRestartsAtPrepares = declareCounter("feed: a consumer restarted while a prepare was open")
	counterRestartsInEntries  = declareCounter("feed: a consumer restarted inside an entry")
	counterFeedIncrements     = declareCounter("feed: a change was an increment")
	counterFeedRecords        = declareCounter("feed: a change was a request record")
	counterFeedPromises       = declareCounter("feed: a primary gave a promise")
	counterExpiredCursors     = declareCounter("feed: no replica had the entries of a cursor")
)

// feedOracle checks the change feed against what the clients have written and read. It reads no log.
type feedOracle struct {
	*world
	// consumers have a cursor.
	consumers []*feedConsumer
	// timestamps has the commit timestamp of each transaction that a consumer has seen.
	timestamps map[model.TxnID]model.Timestamp
}

// checkChange precedes the resolved timestamp of its batch.
func (c *feedConsumer) checkChange(change *pb.Change) {
	txn, timestamp, key := parseTxnID(change.GetTxnId()), model.Timestamp(change.GetCommitTimestamp()), change.GetKey()
	c.tracef("%s gets %s at %d: %.40q = %.32q", c, txn, timestamp, key, change.GetValue())
	c.coverage.incrementIf(change.Delta != nil, counterFeedIncrements)
	c.coverage.incrementIf(model.IsRequestRecordKey(key), counterFeedRecords)
	switch known, isKnown := c.feeds.timestamps[txn]; {
	case timestamp <= c.resolved:
		c.reportViolation(FeedSafety, "%s got a change of %s at %d after the resolved timestamp %d", c, txn, timestamp, c.resolved)
	case isKnown && known != timestamp:
		c.reportViolation(FeedSafety, "%s got a change of %s at %d; another change has %d", c, txn, timestamp, known)
	case !c.isSelected(string(key)):
		c.reportViolation(FeedSafety, "%s got a change of key %.40q", c, key)
	}
	c.feeds.timestamps[txn], c.sequences[txn] = timestamp, max(c.sequences[txn], change.GetCommitSequence())
}

func (c *feedConsumer) isSelected(key string) bool {
	if model.IsRequestRecordKey([]byte(key)) {
		return c.selection.IncludeRequestRecords
	}
	return strings.HasPrefix(key, c.selection.Prefix)
}

func (c *feedConsumer) countRestart(positions []wire.FeedPosition) {
	for _, position := range positions {
		c.coverage.incrementIf(position.ScanDistance > 0 && !position.IsBeforeSeal, counterRestartsAtPrepares)
		c.coverage.incrementIf(position.CommandCount+position.WriteCount > 0, counterRestartsInEntries)
	}
}

// isFaultFreeFor reports whether every fault has ended at least config.MaxBreakTime before the last duration.
func (w *world) isFaultFreeFor(duration time.Duration) bool {
	return w.plan.mode != ModeUnreliable && !w.faults.hasFaultSince(w.now-duration-config.MaxBreakTime)
}

// checkProgress compares resolved with the true time only if no wall clock can be wrong.
func (c *feedConsumer) checkProgress(resolved model.Timestamp) {
	current := c.connection
	if resolved < current.resolved {
		c.reportViolation(FeedSafety, "the resolved timestamp of %s fell from %d to %d in one stream", c, current.resolved, resolved)
	} else if resolved > current.resolved {
		current.resolved, current.advanceTime = resolved, c.now
	}
	if c.now-current.openTime < maxResolvedLag || !c.isFaultFreeFor(maxResolvedLag) {
		return
	}
	if lag := time.Duration(startWallTime-int64(resolved)) + c.now; c.now-current.advanceTime > maxResolvedLag {
		c.reportViolation(FeedProgress, "the resolved timestamp of %s has been %d since %s", c, resolved, current.advanceTime)
	} else if lag > maxResolvedLag && c.plan.mode == ModeHealthy {
		c.reportViolation(FeedProgress, "the resolved timestamp of %s lags by %s", c, lag)
	}
}

func (c *feedConsumer) checkUnavailability(description string) {
	if c.tracef("%s %s", c, description); c.isFaultFreeFor(feedBatchTimeout) {
		c.reportViolation(FeedProgress, "%s %s without a fault", c, description)
	}
}

// checkRefusal accepts an expired cursor only if the consumer has not read the shard for limits.change_retention,
// or each voter of the shard has a cause to lack the first entry that the cursor needs.
func (c *feedConsumer) checkRefusal() {
	c.tracef("%s is refused with %+v", c, *c.failure)
	c.coverage.incrementIf(c.failure.Status == wire.FeedNotRetained, counterExpiredCursors)
	if c.failure.Status != wire.FeedNotRetained {
		if c.failure.Status != c.expectedStatus {
			c.reportViolation(FeedProgress, "%s was refused with %+v", c, *c.failure)
		}
		return
	}
	progress := c.shards[slices.Index(model.ListPrefixShards(c.selection.Prefix, c.plan.shardCount), c.failure.Shard)]
	index := progress.position.Index - progress.position.ScanDistance
	if voter := c.retention.findRetainingVoter(c.failure.Shard, index); voter != 0 && progress.computeLongestGap(c.now) < c.retention.getMinRetention() {
		c.reportViolation(FeedProgress, "%s was refused with %+v, although node %d must have entry %d", c, *c.failure, voter, index)
	}
}

// checkConsumers follows the checks of the attempts and of requests, which put both in serial order.
func (o *feedOracle) checkConsumers(requests []*unaryRequest) {
	if len(o.consumers) == 0 || o.openAttempts.getCount() > 0 || slices.ContainsFunc(requests, func(request *unaryRequest) bool { return len(request.results) == 0 }) {
		return
	}
	finalTimestamp := o.findHighestTimestamp()
	o.finishConsumers(finalTimestamp)
	rows := o.collectRowHistories(requests)
	o.checkTimestampOrder()
	for _, c := range o.consumers {
		isComplete := c.resolved >= finalTimestamp
		o.coverage.incrementIf(isComplete, counterCompleteFeeds)
		o.coverage.incrementIf(isComplete && o.faults.hasFaultSince(c.snapshot.beginTime), counterSurvivedFeeds)
		if c.checkRows(rows, isComplete); isComplete && c.selection.IncludeRequestRecords {
			c.checkRequestRecords(requests)
		}
	}
}

// findHighestTimestamp returns the latest clock of any running node.
func (w *world) findHighestTimestamp() (highest model.Timestamp) {
	for l := range w.listLoops {
		highest = max(highest, l.context.NextTimestamp())
	}
	return highest
}

// finishConsumers has them read up to finalTimestamp, and then disconnects them.
func (o *feedOracle) finishConsumers(finalTimestamp model.Timestamp) {
	isReading := func(c *feedConsumer) bool { return c.failure == nil && c.resolved < finalTimestamp }
	for _, c := range o.consumers {
		if c.restartPercent = 0; c.failure == nil && c.connection == nil {
			c.reconnectAfter(o.plan.networkLatency)
		}
	}
	if !o.pollUntil(cleanupTimeout, func() bool { return !slices.ContainsFunc(o.consumers, isReading) }) {
		stuck := o.consumers[slices.IndexFunc(o.consumers, isReading)]
		o.reportViolation(FeedProgress, "%s has resolved %d after %s; expected %d", stuck, stuck.resolved, cleanupTimeout, finalTimestamp)
	}
	for _, c := range o.consumers {
		c.disconnect()
	}
}

// checkRequestRecords requires that a complete consumer has the record of a request exactly if it has that request's writes.
func (c *feedConsumer) checkRequestRecords(requests []*unaryRequest) {
	recordCounts := map[model.TxnID]int{}
	for _, change := range c.changes {
		if model.IsRequestRecordKey(change.GetKey()) && !change.GetDeleted() {
			recordCounts[parseTxnID(change.GetTxnId())]++
		}
	}
	for _, request := range requests {
		txn := parseTxnID(request.results[0].GetTxnId())
		if _, hasChange := c.sequences[txn]; (hasChange || request.startTime > c.snapshot.FinishTime) && recordCounts[txn] != 1 {
			c.reportViolation(FeedSafety, "%s has %d records of request %q; expected 1", c, recordCounts[txn], request.source.GetIdempotencyKey())
		}
		delete(recordCounts, txn)
	}
	if len(recordCounts) > 0 {
		c.reportViolation(FeedSafety, "%s has records from %d transactions that gave no request its result", c, len(recordCounts))
	}
}

// checkTimestampOrder requires that no commit has a lower timestamp than one whose write it has read or overwritten.
func (o *feedOracle) checkTimestampOrder() {
	// These have, by key, the highest timestamp of all writers, and of those that conflict with an increment.
	written, overwritten := map[string]model.Timestamp{}, map[string]model.Timestamp{}
	for _, a := range o.rows.ended {
		timestamp, isKnown := o.timestamps[a.Txn]
		if a.Outcome != model.OutcomeCommitted || !isKnown {
			continue
		}
		for _, lock := range a.Locks {
			floor := written[lock.Key]
			if lock.Mode == model.Increment {
				floor = overwritten[lock.Key]
			}
			if timestamp < floor {
				o.reportViolation(FeedSafety, "%s has commit timestamp %d, but an earlier writer of key %q has %d", a.Txn, timestamp, lock.Key, floor)
			}
		}
		for _, write := range a.Writes {
			if written[write.Key] = max(written[write.Key], timestamp); !a.hasIncrementOf(write.Key) {
				overwritten[write.Key] = timestamp
			}
		}
	}
}
