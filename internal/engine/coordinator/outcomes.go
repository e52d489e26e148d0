package coordinator

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// queryInterval is the period at which unanswered outcome queries are repeated.
	queryInterval = 100 * time.Millisecond
	// maxScanQueries limits the queries that a loop sends per queryInterval in rounds to all shards.
	maxScanQueries = 8192
)

// LookupRequest names a transaction of any coordinator.
type LookupRequest struct {
	Txn model.TxnID
	// FirstWriteKey selects the shard that is asked first. No result relies on its being right.
	FirstWriteKey string
	// IsKeyShardOnly prevents queries to the other shards.
	IsKeyShardOnly bool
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
	lookup := &outcomeLookup{request: request, done: done, deadline: c.Context.Now() + c.Cluster.Timers.Unavailable}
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
	d.startRound(lookup, roundEnding)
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
	lookup.round = round
	if round == roundKeyShard {
		lookup.pendingShards = []model.ShardID{d.routes.findShard([]byte(lookup.request.FirstWriteKey))}
	} else {
		for shard := range model.ShardID(d.routes.cluster.ShardCount) {
			lookup.pendingShards = append(lookup.pendingShards, shard)
		}
	}
	number := d.context.NextTimestamp()
	d.byQuery[number] = lookup
	d.sendQueries(number)
}

func (d *lookupDriver) sendQueries(number model.Timestamp) {
	switch lookup := d.byQuery[number]; {
	case lookup == nil:
	case d.context.Now() > lookup.deadline:
		delete(d.byQuery, number)
		d.finishLookup(lookup, model.OutcomeUnknown)
	default:
		query := &wire.OutcomeQuery{Txn: lookup.request.Txn, Number: number}
		for _, shard := range lookup.pendingShards {
			if d.routes.confirmRoute(shard) && (lookup.round == roundKeyShard || d.admitScanQuery()) {
				d.routes.Send(shard, query)
			}
		}
		d.context.Schedule(queryInterval, func() { d.sendQueries(number) })
	}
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
	d.routes.MarkAlive(reply.Shard)
	if index, isPending := slices.BinarySearch(lookup.pendingShards, reply.Shard); isPending {
		lookup.pendingShards = slices.Delete(lookup.pendingShards, index, index+1)
	}
	isCommitted := reply.Outcome == model.OutcomeCommitted
	lookup.hasUnknownAnswer = lookup.hasUnknownAnswer || reply.Outcome == model.OutcomeUnknown
	if !isCommitted && len(lookup.pendingShards) > 0 {
		return
	}
	delete(d.byQuery, reply.Number)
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
		d.startRound(lookup, roundConfirming)
	default:
		d.finishLookup(lookup, model.OutcomeLockLost)
	}
}
