package snapshot

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// repeatInterval is the time after which an unanswered call goes to the leader again, or to another replica.
	repeatInterval = time.Second
	// routePollInterval is the period at which a call checks for a new route.
	routePollInterval = 100 * time.Millisecond
)

// Reads by key and scans wait for credit in separate queues, so that a backup delays no short read for long.
const (
	scanClass model.Class = iota
	keyReadClass
)

// Failure is the refusal or the silence of a shard.
type Failure struct {
	Shard  model.ShardID
	Status wire.CallStatus
}

// Driver makes the snapshot and restore calls of one event loop. Each callback runs once, on that loop.
// A reply is valid only during its callback.
type Driver struct {
	context *loop.Context
	cluster *config.Cluster
	router  *routing.Router
	// links has the credit for restored rows, and sources that for reads, which wait in queue.
	links   *credit.Links
	sources map[model.NodeID]*rowSource
	queue   *credit.Queue
	// calls has the unanswered calls of each shard, oldest first.
	calls map[model.ShardID][]*call
	byID  map[wire.CallID]*call
	// loadingRestore is the last restore in which no shard was found before model.RestoreLoading.
	loadingRestore model.RestoreState
}

// call is a request that waits for its reply.
type call struct {
	id    wire.CallID
	shard model.ShardID
	// poll sends the request if that is due. It runs at the start, every routePollInterval, and when the route is ready.
	poll   func()
	handle func(*wire.CallReply)
	timer  *timers.Timer
	// remainingTime is the rest of the timeout at the next poll.
	remainingTime time.Duration
}

// NewDriver returns a Driver without calls.
func NewDriver(context *loop.Context, cluster *config.Cluster, router *routing.Router, links *credit.Links) *Driver {
	return &Driver{
		context: context, cluster: cluster, router: router, links: links, queue: credit.NewQueue(context),
		sources: map[model.NodeID]*rowSource{}, calls: map[model.ShardID][]*call{}, byID: map[wire.CallID]*call{},
	}
}

// Flush sends the reads that have credit. Call it at the end of each loop iteration.
func (d *Driver) Flush() { d.queue.RunReady() }

// HandleReply passes reply to its call, unless that has ended.
func (d *Driver) HandleReply(reply *wire.CallReply) {
	if pending := d.byID[reply.Call]; pending != nil {
		pending.handle(reply)
	}
}

// HandleRouteReady sends the requests that waited for a leader of shard.
func (d *Driver) HandleRouteReady(shard model.ShardID) {
	for _, pending := range slices.Clone(d.calls[shard]) {
		pending.poll()
	}
}

// startCall passes started.handle wire.StatusSilent after timeout. It must then call endCall.
func (d *Driver) startCall(started *call, timeout time.Duration) {
	d.byID[started.id], d.calls[started.shard] = started, append(d.calls[started.shard], started)
	started.remainingTime = timeout
	d.pollCall(started)
}

func (d *Driver) pollCall(pending *call) {
	if pending.remainingTime <= 0 {
		pending.handle(&wire.CallReply{Status: wire.StatusSilent})
		return
	}
	pending.timer = d.context.Schedule(min(pending.remainingTime, routePollInterval), func() { d.pollCall(pending) })
	pending.remainingTime -= routePollInterval
	d.router.Watch(pending.shard)
	pending.poll()
}

func (d *Driver) endCall(ended *call) {
	ended.timer.Stop()
	delete(d.byID, ended.id)
	d.calls[ended.shard] = slices.DeleteFunc(d.calls[ended.shard], func(other *call) bool { return other == ended })
}

// leaderCall describes a request for the leader of a shard.
type leaderCall struct {
	id      wire.CallID
	shard   model.ShardID
	request wire.Message
	timeout time.Duration
	// isRepeatable allows further copies of the request.
	isRepeatable bool
	// rowBytes is the size of the rows in request. They wait for the credit of the link.
	rowBytes int
}

func (d *Driver) callLeader(options leaderCall, done func(*wire.CallReply)) {
	pending := &call{id: options.id, shard: options.shard}
	var sentAt time.Duration
	pending.poll = func() {
		isDue := sentAt == 0 || options.isRepeatable && d.context.Now()-sentAt >= repeatInterval
		if isDue && d.router.GetEpoch(options.shard) != 0 {
			sentAt = d.context.Now()
			d.sendToLeader(&options)
		}
	}
	pending.handle = func(reply *wire.CallReply) {
		d.endCall(pending)
		done(reply)
	}
	d.startCall(pending, options.timeout)
}

func (d *Driver) sendToLeader(options *leaderCall) {
	if options.rowBytes == 0 {
		d.router.Send(options.shard, options.request)
		return
	}
	link := d.links.Get(d.router.GetLeader(options.shard))
	link.Enqueue(credit.Work{ByteCount: options.rowBytes, Run: func() {
		if d.byID[options.id] != nil {
			d.router.Send(options.shard, options.request)
			link.Acquire(wire.Route(options.shard), options.rowBytes)
		}
	}})
}

// Renew restarts the timeout of a snapshot on shards. It does not tell whether the snapshot is still open.
func (d *Driver) Renew(id wire.SnapshotID, shards []model.ShardID, done func(*Failure)) {
	d.callAll(shards, wire.SnapshotControl{Snapshot: id, Step: wire.StepRenew}, stepResults{}, d.cluster.Timers.Unavailable, done)
}

// Close ends a snapshot on shards, and passes done nil once all have applied that. On a shard that stays silent, the snapshot expires.
func (d *Driver) Close(id wire.SnapshotID, shards []model.ShardID, done func(*Failure)) {
	d.callAll(shards, wire.SnapshotControl{Snapshot: id, Step: wire.StepClose}, stepResults{}, d.cluster.Timers.Unavailable, done)
}

// stepResults has what each shard has answered to the last step.
type stepResults map[model.ShardID]stepResult

// stepResult has the fields of wire.CallReply that outlast its callback.
type stepResult struct {
	hold      model.Timestamp
	feedStart wire.FeedStart
}

// callAll passes done the first failure, or nil once all shards have taken the step.
func (d *Driver) callAll(
	shards []model.ShardID, request wire.SnapshotControl, results stepResults, timeout time.Duration, done func(*Failure),
) {
	remainingCount, isRepeatable := len(shards), request.Step == wire.StepRenew || request.Step == wire.StepClose
	for _, shard := range shards {
		request.Call, request.Hold = d.context.NextTimestamp(), results[shard].hold
		options := leaderCall{id: request.Call, shard: shard, request: new(request), timeout: timeout, isRepeatable: isRepeatable}
		d.callLeader(options, func(reply *wire.CallReply) {
			results[shard] = stepResult{reply.Hold, reply.FeedStart}
			switch remainingCount--; {
			case remainingCount < 0:
			case reply.Status != wire.StatusOK:
				remainingCount = 0
				done(&Failure{shard, reply.Status})
			case remainingCount == 0:
				done(nil)
			}
		})
	}
}
