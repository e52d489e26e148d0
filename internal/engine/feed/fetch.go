package feed

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// A replica is silent after replyTimeout, the wait of a poll, and the transfer of one large change at minBytesPerSecond.
	replyTimeout      = time.Second
	minBytesPerSecond = 32 << 10
	// roundDelay follows a round in which no replica has answered with a page.
	roundDelay = 200 * time.Millisecond
	// expiredRoundCount rounds of refusals end a stream. The first may have used an old list of replicas.
	expiredRoundCount = 2
)

// fetch reads one shard for a Stream, with one request at a time. It asks the leader, which keeps the resolved
// timestamp advancing, and the other replicas for what the leader cannot return.
type fetch struct {
	stream *Stream
	shard  model.ShardID
	// received follows the last page, and taken the last one that has left the stream. lastPage is nil if they are the same.
	received, taken progress
	lastPage        *bufferedPage
	// scannedBound is wire.FeedPage.ClockBound.
	scannedBound model.Timestamp
	// The next read is a poll if maxBytes is 0. Otherwise these are the arguments of credit.Bulk.Acquire.
	minBytes, maxBytes int
	// backlogNode is the replica whose last page had more, or 0.
	backlogNode model.NodeID

	attempt *attempt
	// timer is the timeout of attempt, or starts the next.
	timer *timers.Timer
	round
	refusedRoundCount int
	// failureTime is that of the first failure since the last page, or 0.
	failureTime time.Duration
}

// round has the failures since a fetch last began to ask all replicas.
type round struct {
	askedNodes []model.NodeID
	// hasRefusal means that one no longer retains the entries, and hasDoubt that one may have them.
	hasRefusal, hasDoubt bool
	// A leader's log can end before a valid position, because its lease can outlast the next election. Then another replica has reached it.
	isLeaderBehind, mayHaveReached bool
}

// getExpiry returns the status that these failures prove, or wire.FeedOK.
func (r *round) getExpiry() wire.FeedStatus {
	switch {
	case r.hasRefusal && !r.hasDoubt:
		return wire.FeedNotRetained
	case r.isLeaderBehind && !r.mayHaveReached:
		return wire.FeedDiverged
	default:
		return wire.FeedOK
	}
}

// attempt is one request to one replica.
type attempt struct {
	call          wire.CallID
	node          model.NodeID
	reservedBytes int
	// piece is empty for a poll, and while the attempt waits for credit.
	piece credit.Piece
}

func (f *fetch) scheduleTimer(delay time.Duration, callback func()) {
	f.timer.Stop()
	f.timer = f.stream.driver.context.Schedule(delay, callback)
}

func (f *fetch) startRead() {
	f.stream.blockedFetches = append(f.stream.blockedFetches, f)
	f.stream.startBlockedFetches()
}

// findNode returns 0 if this round has asked all replicas.
func (f *fetch) findNode() model.NodeID {
	if f.backlogNode != 0 {
		return f.backlogNode
	}
	router := f.stream.driver.router
	if router.GetEpoch(f.shard) == 0 {
		router.Watch(f.shard)
	} else if len(f.askedNodes) == 0 {
		return router.GetLeader(f.shard)
	}
	for _, node := range router.ListReplicaHints(f.shard) {
		if !slices.Contains(f.askedNodes, node) {
			return node
		}
	}
	return 0
}

func (f *fetch) startAttempt() {
	driver, node := f.stream.driver, f.findNode()
	if node == 0 {
		f.finishRound()
		return
	}
	started := &attempt{call: driver.context.NextTimestamp(), node: node, reservedBytes: f.maxBytes}
	f.attempt, driver.fetches[started.call] = started, f
	if f.stream.reservedBytes += started.reservedBytes; f.maxBytes == 0 {
		f.sendRequest(f.stream.pollBytes, f.stream.interval, replyTimeout+maxPollWait)
		return
	}
	source := driver.getCredit(node)
	driver.queue.Add(credit.Work{Source: source, ByteCount: f.minBytes, Run: func() {
		if f.attempt == started {
			started.piece = source.Acquire(f.minBytes, f.maxBytes)
			f.sendRequest(started.piece.ByteCount, 0, replyTimeout+time.Duration(f.minBytes)*time.Second/minBytesPerSecond)
		}
	}})
}

func (f *fetch) sendRequest(maxBytes int, interval, timeout time.Duration) {
	stream := f.stream
	stream.driver.context.Send(f.attempt.node, wire.Route(f.shard), &wire.FeedRead{
		Call: f.attempt.call, Stream: stream.id, Selection: stream.selection,
		Position: f.received.position, Resolved: f.received.resolved, MaxBytes: maxBytes, Interval: interval,
		MaxChanges: max(totalPageChanges/len(stream.shards), 1),
	})
	f.scheduleTimer(timeout, func() { f.failAttempt(wire.FeedUnavailable) })
}

func (f *fetch) endAttempt() {
	if f.timer.Stop(); f.attempt == nil {
		return
	}
	if f.attempt.piece.ByteCount > 0 {
		f.stream.driver.getCredit(f.attempt.node).Release(f.attempt.piece)
	}
	delete(f.stream.driver.fetches, f.attempt.call)
	f.stream.reservedBytes, f.attempt = f.stream.reservedBytes-f.attempt.reservedBytes, nil
}

func (f *fetch) handleRouteReady() {
	if f.attempt != nil && f.attempt.node != f.stream.driver.router.GetLeader(f.shard) && len(f.askedNodes) == 0 {
		f.endAttempt()
		f.backlogNode = 0
		f.startRead()
	}
}

func (f *fetch) handlePage(page *wire.FeedPage) {
	stream, answered := f.stream, f.attempt
	if page.Status != wire.FeedOK {
		f.isLeaderBehind = f.isLeaderBehind || page.Status == wire.FeedBehind && page.IsLeader
		f.failAttempt(page.Status)
		return
	}
	if answered.piece.ByteCount > 0 { // A smaller piece would not shorten the replica's reads from its disk.
		stream.driver.getCredit(answered.node).Acknowledge(answered.piece, credit.Sample{ByteCount: len(page.Changes), InputDelay: page.ReadDuration})
		answered.piece = credit.Piece{}
	}
	if !page.IsLeader {
		if stream.driver.router.Watch(f.shard); !page.HasMore && page.Position == f.received.position { // It may be cut off from its leader.
			f.maxBytes = 0
			f.failAttempt(wire.FeedUnavailable)
			return
		}
	}
	f.endAttempt()
	f.round, f.refusedRoundCount, f.failureTime = round{}, 0, 0
	f.scannedBound = page.ClockBound
	f.chooseSize(page)
	stream.addPage(f, page.Changes, progress{page.Position, max(f.received.resolved, page.Resolved)})
	if f.backlogNode = 0; page.HasMore {
		f.backlogNode = answered.node
		f.startRead()
		return
	}
	f.scheduleTimer(getAlignedDelay(stream.driver.context.Now(), stream.interval), f.startRead)
	stream.startBlockedFetches()
}

// chooseSize reserves little more of the window than the next page is likely to need, so that many shards can be read at once.
func (f *fetch) chooseSize(page *wire.FeedPage) {
	const steadyFactor, backlogFactor = 2, 4
	if !page.HasMore || len(page.Changes) > 0 || page.NextBytes > 0 { // A page that has only waited for the disk does not know the next size.
		f.minBytes = max(page.NextBytes, f.stream.pollBytes)
	}
	switch f.minBytes = max(f.minBytes, f.stream.pollBytes); {
	case page.HasMore:
		f.maxBytes = max(min(backlogFactor*max(f.maxBytes, f.stream.pollBytes), maxPageBytes), f.minBytes)
	case steadyFactor*len(page.Changes) > f.stream.pollBytes:
		f.maxBytes = min(steadyFactor*len(page.Changes), maxPageBytes)
	default:
		f.maxBytes = 0
	}
}

func (f *fetch) failAttempt(status wire.FeedStatus) {
	driver := f.stream.driver
	if status >= wire.FeedRecovered {
		f.stream.fail(Failure{Shard: f.shard, Status: status})
		return
	}
	f.askedNodes, f.backlogNode = append(f.askedNodes, f.attempt.node), 0
	f.hasRefusal, f.hasDoubt = f.hasRefusal || status == wire.FeedNotRetained, f.hasDoubt || status == wire.FeedUnavailable || status == wire.FeedBehind
	f.mayHaveReached = f.mayHaveReached || status == wire.FeedNotRetained || status == wire.FeedUnavailable
	if f.failureTime == 0 {
		f.failureTime = driver.context.Now()
	}
	driver.router.Watch(f.shard)
	f.endAttempt()
	f.startRead()
}

func (f *fetch) finishRound() {
	driver, expiry := f.stream.driver, f.getExpiry()
	if f.refusedRoundCount++; expiry == wire.FeedOK || driver.router.GetEpoch(f.shard) == 0 {
		f.refusedRoundCount = 0
	}
	switch {
	case f.refusedRoundCount == expiredRoundCount:
		f.stream.fail(Failure{Shard: f.shard, Status: expiry})
	case driver.context.Now()-f.failureTime > driver.cluster.Timers.Unavailable:
		f.stream.fail(Failure{Shard: f.shard, Status: wire.FeedUnavailable, IsPartlyRetained: f.hasRefusal})
	default:
		f.round = round{}
		f.scheduleTimer(roundDelay, f.startRead)
	}
}
