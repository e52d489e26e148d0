package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// queryInterval is the period at which lookups and cancels check their deadlines and routes.
	queryInterval = 100 * time.Millisecond
	// maxScanQueries limits the queries that a loop sends per queryInterval in rounds to all shards.
	maxScanQueries = 8192
	// maxPendingScanQueries is the number of unanswered queries of those rounds, to shards with a route, at which a loop queues further rounds.
	maxPendingScanQueries = 1024
)

// LookupRequest names a transaction of any coordinator.
type LookupRequest struct {
	Txn model.TxnID
	// FirstWriteKey selects the shard that is asked first. No result relies on its being right.
	FirstWriteKey string
	// IsKeyShardOnly prevents queries to the other shards.
	IsKeyShardOnly bool
	// Timeout, unless it is 0, is how long the caller waits for the result.
	Timeout time.Duration
}

// LookupResult answers a LookupRequest.
type LookupResult struct {
	// Outcome is OutcomeCommitted, OutcomeLockLost if the transaction has written nothing and never will, or OutcomeUnknown.
	Outcome model.Outcome
	// IsFirstWriteExcluded means that it has not committed with FirstWriteKey as its first write, and never will.
	IsFirstWriteExcluded bool
}

// LookUpOutcome passes done the result of request. It ends the transaction, unless that has begun to commit.
func (c *Coordinator) LookUpOutcome(request LookupRequest, done func(LookupResult)) {
	now, timeout := c.Context.Now(), c.Cluster.Timers.Unavailable
	lookup := &outcomeLookup{
		request: request, done: done, deadline: now + timeout, scanStartDeadline: now + min(cmp.Or(request.Timeout, timeout), timeout)/2,
	}
	c.lookups.startRound(lookup, roundKeyShard)
}

// lookupRound is one step of a lookup. Only the primary records a commit, and no shard can
// tell whether it is the primary of a transaction that it does not know.
type lookupRound uint8

const (
	// roundKeyShard finds the commit if the key is right.
	roundKeyShard lookupRound = iota
	// roundEnding asks all shards. Afterwards, the transaction has lost a lock or begun to commit.
	roundEnding
	// roundConfirming asks all shards again, because during roundEnding an open transaction
	// could still lock a row on a shard that had answered, and commit there.
	roundConfirming
)

type outcomeLookup struct {
	request       LookupRequest
	done          func(LookupResult)
	deadline      time.Duration
	round         lookupRound
	pendingShards []model.ShardID
	// scanStartDeadline ends the wait of roundEnding in the queue. Under overload, every scan would otherwise start too late for its caller.
	scanStartDeadline time.Duration
	// chargedQueryCount is this scan's part of pendingScanQueryCount.
	chargedQueryCount int
	// unsentShards are due for a query, which a missing route or maxScanQueries has delayed.
	unsentShards []model.ShardID
	// changeCount is routing.Router.GetChangeCount at the last check. A shard whose route has changed since is asked again.
	changeCount uint64
	// hasUnknownAnswer means that a shard no longer has, or could not read, the records of that time.
	hasUnknownAnswer bool
	// joined has the other lookups of the transaction that share this one's rounds to all shards.
	joined []*outcomeLookup
}

// lookupDriver runs outcome lookups.
type lookupDriver struct {
	context *loop.Context
	routes  shardRoutes
	// byQuery has each lookup under a number that is new for each round, so no reply counts for another round or key.
	byQuery map[model.Timestamp]*outcomeLookup
	// scans has the one lookup of each transaction that asks all shards. Its result does not depend on the key.
	scans map[model.TxnID]*outcomeLookup
	// queuedScans wait for the start of their round, in the order of compareScanPriority.
	queuedScans []*outcomeLookup
	// pendingScanQueryCount is the sum of the chargedQueryCount of the scans in byQuery.
	pendingScanQueryCount int
	// scanQueryCount is the part of maxScanQueries that has been used since scanPeriodStart.
	scanQueryCount  int
	scanPeriodStart time.Duration
}

func (d *lookupDriver) startOrJoinScan(lookup *outcomeLookup) {
	if scan := d.scans[lookup.request.Txn]; scan != nil {
		scan.joined = append(scan.joined, lookup)
		return
	}
	d.scans[lookup.request.Txn] = lookup
	d.enqueueScan(lookup, roundEnding, lookup.scanStartDeadline)
}

// compareScanPriority prefers a scan that has begun, and then the older transaction, so a caller that asks again keeps its position.
func compareScanPriority(left, right *outcomeLookup) int {
	return cmp.Or(cmp.Compare(right.round, left.round), cmp.Compare(left.request.Txn.Sequence, right.request.Txn.Sequence),
		cmp.Compare(left.request.Txn.Coordinator, right.request.Txn.Coordinator))
}

// enqueueScan ends lookup as OutcomeUnknown unless round starts by startDeadline.
func (d *lookupDriver) enqueueScan(lookup *outcomeLookup, round lookupRound, startDeadline time.Duration) {
	lookup.round = round
	index, _ := slices.BinarySearchFunc(d.queuedScans, lookup, compareScanPriority)
	d.queuedScans = slices.Insert(d.queuedScans, index, lookup)
	if d.startQueuedScans(); len(lookup.pendingShards) > 0 {
		return
	}
	d.context.Schedule(max(startDeadline-d.context.Now(), 0), func() {
		index, isQueued := slices.BinarySearchFunc(d.queuedScans, lookup, compareScanPriority)
		if isQueued && d.queuedScans[index] == lookup && lookup.round == round {
			d.queuedScans = slices.Delete(d.queuedScans, index, index+1)
			d.finishLookup(lookup, model.OutcomeUnknown)
		}
	})
}

func (d *lookupDriver) startQueuedScans() {
	for len(d.queuedScans) > 0 && d.pendingScanQueryCount < maxPendingScanQueries {
		lookup := d.queuedScans[0]
		d.queuedScans = slices.Delete(d.queuedScans, 0, 1)
		d.startRound(lookup, lookup.round)
	}
}

func (d *lookupDriver) finishLookup(lookup *outcomeLookup, outcome model.Outcome) {
	isScan := lookup.round != roundKeyShard
	if isScan {
		delete(d.scans, lookup.request.Txn)
	}
	result := LookupResult{Outcome: outcome, IsFirstWriteExcluded: isScan && outcome != model.OutcomeCommitted}
	lookup.done(result)
	for _, other := range lookup.joined {
		other.done(result)
	}
}

func (d *lookupDriver) startRound(lookup *outcomeLookup, round lookupRound) {
	lookup.round, lookup.changeCount = round, d.routes.GetChangeCount()
	if round == roundKeyShard {
		lookup.pendingShards = []model.ShardID{d.routes.findShard([]byte(lookup.request.FirstWriteKey))}
	} else {
		for shard := range model.ShardID(d.routes.cluster.ShardCount) {
			lookup.pendingShards = append(lookup.pendingShards, shard)
		}
		d.chargeQueries(lookup, len(lookup.pendingShards))
	}
	lookup.unsentShards = slices.Clone(lookup.pendingShards)
	number := d.context.NextTimestamp()
	d.byQuery[number] = lookup
	d.sendQueries(number)
}

func (d *lookupDriver) sendQueries(number model.Timestamp) {
	switch lookup := d.byQuery[number]; {
	case lookup == nil:
	case d.context.Now() > lookup.deadline:
		d.endRound(number)
		d.finishLookup(lookup, model.OutcomeUnknown)
		d.startQueuedScans()
	default:
		for _, shard := range lookup.pendingShards {
			if d.routes.Watch(shard); d.routes.HasChangedSince(shard, lookup.changeCount) && !slices.Contains(lookup.unsentShards, shard) {
				lookup.unsentShards = append(lookup.unsentShards, shard)
			}
		}
		lookup.changeCount = d.routes.GetChangeCount()
		query := &wire.OutcomeQuery{Txn: lookup.request.Txn, Number: number}
		lookup.unsentShards = slices.DeleteFunc(lookup.unsentShards, func(shard model.ShardID) bool {
			if _, isPending := slices.BinarySearch(lookup.pendingShards, shard); !isPending {
				return true
			}
			canSend := d.routes.confirmRoute(shard) && (lookup.round == roundKeyShard || d.admitScanQuery())
			if canSend {
				d.routes.Send(shard, query)
			}
			return canSend
		})
		d.context.Schedule(queryInterval, func() {
			d.sendQueries(number)
			d.chargeRoutedQueries(d.byQuery[number])
		})
	}
}

func (d *lookupDriver) endRound(number model.Timestamp) {
	lookup := d.byQuery[number]
	delete(d.byQuery, number)
	d.removePendingShards(lookup, 0, len(lookup.pendingShards))
}

func (d *lookupDriver) removePendingShards(lookup *outcomeLookup, startIndex, endIndex int) {
	lookup.pendingShards = slices.Delete(lookup.pendingShards, startIndex, endIndex)
	d.chargeQueries(lookup, min(lookup.chargedQueryCount, len(lookup.pendingShards)))
}

func (d *lookupDriver) chargeQueries(lookup *outcomeLookup, queryCount int) {
	d.pendingScanQueryCount += queryCount - lookup.chargedQueryCount
	lookup.chargedQueryCount = queryCount
}

// chargeRoutedQueries omits the pending shards without a route. They cause no load, and would block queuedScans until lookup.deadline.
// The first queryInterval of a round counts all shards, so that a loop with no routes yet does not start all its scans at once.
func (d *lookupDriver) chargeRoutedQueries(lookup *outcomeLookup) {
	if lookup == nil || lookup.round == roundKeyShard {
		return
	}
	routedCount := 0
	for _, shard := range lookup.pendingShards {
		if d.routes.GetEpoch(shard) != 0 {
			routedCount++
		}
	}
	d.chargeQueries(lookup, routedCount)
	d.startQueuedScans()
}

func (d *lookupDriver) admitScanQuery() bool {
	if now := d.context.Now(); now-d.scanPeriodStart >= queryInterval {
		d.scanPeriodStart, d.scanQueryCount = now, 0
	}
	d.scanQueryCount++
	return d.scanQueryCount <= maxScanQueries
}

func (d *lookupDriver) handleReply(reply *wire.OutcomeReply) {
	lookup := d.byQuery[reply.Number]
	if lookup == nil || lookup.request.Txn != reply.Txn {
		return
	}
	defer d.startQueuedScans()
	d.routes.MarkAlive(reply.Shard)
	if index, isPending := slices.BinarySearch(lookup.pendingShards, reply.Shard); isPending {
		d.removePendingShards(lookup, index, index+1)
	}
	isCommitted := reply.Outcome == model.OutcomeCommitted
	lookup.hasUnknownAnswer = lookup.hasUnknownAnswer || reply.Outcome == model.OutcomeUnknown
	if !isCommitted && len(lookup.pendingShards) > 0 {
		return
	}
	d.endRound(reply.Number)
	switch {
	case isCommitted:
		d.finishLookup(lookup, model.OutcomeCommitted)
	case lookup.hasUnknownAnswer:
		d.finishLookup(lookup, model.OutcomeUnknown)
	case lookup.request.IsKeyShardOnly:
		lookup.done(LookupResult{Outcome: model.OutcomeUnknown, IsFirstWriteExcluded: true})
	case lookup.round == roundKeyShard:
		d.startOrJoinScan(lookup)
	case lookup.round == roundEnding:
		d.enqueueScan(lookup, roundConfirming, lookup.deadline)
	default:
		d.finishLookup(lookup, model.OutcomeLockLost)
	}
}
