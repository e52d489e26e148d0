package sim

import (
	"fmt"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// feedBatchTimeout is how long a consumer waits for a batch before it connects to another node.
const feedBatchTimeout = 2 * time.Second

// feedPlan is the parameters of the consumers of the change feed.
type feedPlan struct {
	consumerCount int
	// hasSmallLog and hasShortRetention select the lowest valid limits.
	hasSmallLog, hasShortRetention bool
}

// drawFeeds has a random source of its own, so that the seeds without a feed keep their runs.
func (p *plan) drawFeeds(random randomSource) {
	if random.drawBool(35) {
		p.features = append(p.features, featureFeeds)
		p.feed = feedPlan{consumerCount: random.drawInt(1, 8), hasSmallLog: random.drawBool(15), hasShortRetention: random.drawBool(25)}
	}
}

func (p feedPlan) setLimits(limits *config.Limits) {
	if p.hasSmallLog {
		limits.ChangeLogMiB = 1
	}
	if p.hasShortRetention {
		limits.ChangeRetention = 10 * time.Second
	}
}

// feedConsumer copies a prefix from a snapshot and its changes. It keeps nothing but its cursor from one connection to the next.
type feedConsumer struct {
	*world
	selection wire.FeedSelection
	snapshot  *snapshotReader
	// baseRows has the snapshot's rows of each shard that has been read.
	baseRows map[model.ShardID]map[string][]byte
	// sealBound is the earliest time to which the snapshot and the changes can be restored.
	sealBound model.Timestamp
	// cursor is empty until the snapshot has opened.
	cursor string
	// shards has the positions of cursor.
	shards   []shardProgress
	changes  []*pb.Change
	resolved model.Timestamp
	// sequences has the highest commit sequence among the changes of each transaction.
	sequences map[model.TxnID]uint32
	// failure is the refusal that has ended the consumer, or nil.
	failure *feed.Failure
	// expectedStatus is a refusal that a script has caused.
	expectedStatus wire.FeedStatus

	// The consumer restarts at restartPercent of its batches, and stays away for up to maxPause.
	restartPercent int
	maxPause       time.Duration
	connection     *feedConnection
	// timer is the timeout of connection, or opens the next one.
	timer *timers.Timer
}

// shardProgress is the position of a consumer in one shard, which it has had since advanceTime.
type shardProgress struct {
	position    wire.FeedPosition
	advanceTime time.Duration
	// longestGap is the longest time for which it has had an earlier position.
	longestGap time.Duration
}

func (p shardProgress) computeLongestGap(now time.Duration) time.Duration {
	return max(p.longestGap, now-p.advanceTime)
}

// feedConnection is one stream.
type feedConnection struct {
	loop   *eventLoop
	stream *feed.Stream
	// resolved is the last value of the stream, which has had it since advanceTime.
	resolved              model.Timestamp
	openTime, advanceTime time.Duration
}

// startConsumers opens their snapshots while transactions commit.
func (w *world) startConsumers(keys []string) {
	for range w.plan.feed.consumerCount {
		w.schedule(w.delayUntilCommits(w.random.drawDuration(w.plan.duration*3/4)), func() {
			c := w.beginConsumer(drawElement(w.random, w.nodes), w.drawPrefix(keys), keys)
			c.selection.IncludeRequestRecords = c.selection.Prefix == "" && w.random.drawBool(50)
			c.restartPercent, c.maxPause = w.random.drawPercent(60), w.random.drawLogUniform(w.plan.networkLatency, w.plan.duration)
		})
	}
}

// beginConsumer opens a snapshot on opener, and then reads both that and its changes. keys are as for beginSnapshot.
func (w *world) beginConsumer(opener *node, prefix string, keys []string) *feedConsumer {
	c := &feedConsumer{world: w, selection: wire.FeedSelection{Prefix: prefix}, baseRows: map[model.ShardID]map[string][]byte{}, sequences: map[model.TxnID]uint32{}}
	c.snapshot = w.newSnapshotReader(prefix, keys)
	c.snapshot.consumer = c
	c.snapshot.openSnapshot(opener)
	return c
}

func (c *feedConsumer) String() string {
	return fmt.Sprintf("the consumer of prefix %q from snapshot %s", c.selection.Prefix, c.snapshot.id)
}

func (c *feedConsumer) getScope() feed.Scope {
	return feed.Scope{ShardCount: c.plan.shardCount, Prefix: c.selection.Prefix}
}

func (c *feedConsumer) startReading(starts []wire.FeedStart) {
	c.tracef("%s starts at %+v", c, starts)
	for _, start := range starts {
		c.sealBound = max(c.sealBound, start.SealBound)
	}
	positions := feed.MakeStartPositions(starts)
	for _, position := range positions {
		c.shards = append(c.shards, shardProgress{position: position, advanceTime: c.snapshot.beginTime})
	}
	c.storeCursor(positions)
	c.feeds.consumers = append(c.feeds.consumers, c)
	c.reconnectAfter(c.drawPause())
}

func (c *feedConsumer) drawPause() time.Duration {
	if c.restartPercent == 0 {
		return c.plan.networkLatency
	}
	return c.random.drawDuration(c.maxPause)
}

func (c *feedConsumer) disconnect() {
	c.timer.Stop()
	if closed := c.connection; closed != nil {
		c.connection = nil
		closed.loop.post(func() {
			if closed.stream != nil {
				closed.stream.Close()
			}
		})
	}
}

func (c *feedConsumer) reconnectAfter(delay time.Duration) {
	c.disconnect()
	c.timer = c.schedule(delay, func() { c.connect(drawElement(c.random, c.nodes)) })
}

func (c *feedConsumer) connect(target *node) {
	const retryDelay = 100 * time.Millisecond
	if c.disconnect(); !target.acceptsClients() {
		c.reconnectAfter(retryDelay)
		return
	}
	positions, err := c.getScope().ParseCursor(c.cursor)
	if err != nil {
		c.reportViolation(Internal, "%s: %v", c, err)
		return
	}
	c.tracef("%s connects to node %d at %+v", c, target.id, positions)
	opened := &feedConnection{loop: drawElement(c.random, target.loops), openTime: c.now, advanceTime: c.now}
	c.connection = opened
	opened.loop.post(func() { opened.stream = opened.loop.engine.Changes().OpenStream(c.selection, positions) })
	c.takeBatch()
}

func (c *feedConsumer) takeBatch() {
	current := c.connection
	c.timer.Stop()
	c.timer = c.schedule(feedBatchTimeout, func() {
		c.checkUnavailability("has had no batch for " + feedBatchTimeout.String())
		c.reconnectAfter(c.plan.networkLatency)
	})
	current.loop.post(func() {
		current.stream.Take(func(batch feed.Batch, failure *feed.Failure) {
			c.schedule(c.random.drawLatency(c.plan.networkLatency), func() {
				if c.connection == current {
					c.handleBatch(batch, failure)
				}
			})
		})
	})
}

func (c *feedConsumer) handleBatch(batch feed.Batch, failure *feed.Failure) {
	switch {
	case failure != nil && failure.Status == wire.FeedUnavailable:
		c.checkUnavailability(fmt.Sprintf("has failed with %+v", *failure))
		c.reconnectAfter(c.plan.networkLatency)
	case failure != nil:
		c.failure = failure
		c.checkRefusal()
		c.disconnect()
	case !c.random.drawBool(c.restartPercent):
		c.storeBatch(batch)
		c.takeBatch()
	default:
		if c.random.drawBool(70) { // Otherwise it ends before it has stored the batch.
			c.storeBatch(batch)
			c.countRestart(batch.Positions)
		}
		c.reconnectAfter(c.drawPause())
	}
}

func (c *feedConsumer) storeBatch(batch feed.Batch) {
	var response pb.ReadChangesResponse
	for _, page := range batch.Pages {
		if err := response.UnmarshalVT(page); err != nil {
			c.reportViolation(Internal, "%s: %v", c, err)
		}
	}
	for _, change := range response.GetChanges() {
		c.checkChange(change)
	}
	c.checkProgress(batch.Resolved)
	c.changes, c.resolved = append(c.changes, response.GetChanges()...), max(c.resolved, batch.Resolved)
	c.storeCursor(batch.Positions)
}

func (c *feedConsumer) storeCursor(positions []wire.FeedPosition) {
	c.cursor = c.getScope().FormatCursor(positions)
	for index, position := range positions {
		if progress := &c.shards[index]; progress.position != position {
			*progress = shardProgress{position, c.now, progress.computeLongestGap(c.now)}
		}
	}
}
