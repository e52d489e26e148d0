// Package routing finds the serving leader of each shard for one event loop.
//
// A route is ready once its leader has said that it serves. It stops being ready when that
// node redirects a message or stays silent after one was sent; messages then queue
// while the replicas are asked. Unused routes cost no traffic.
package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Silence is counted in ticks, so that a pause of this node is not blamed on others.
const (
	tickInterval = 100 * time.Millisecond
	// ticksBeforeQuery and ticksBeforeSearch are when the leader, and then every replica, is asked.
	ticksBeforeQuery  = 3
	ticksBeforeSearch = 6
	// ticksBeforeIdle is how long after its last use a route is still searched for.
	ticksBeforeIdle = 30
	// ticksBeforeRepeat is the least interval of queries to a node that has not answered over an intact link.
	ticksBeforeRepeat = 10
	// maxUnwatchedAcks in a row cause no query. A DecisionAck gets no reply.
	maxUnwatchedAcks = 3
	maxQueuedBytes   = 256 << 10
)

// PingInterval is the least time between two queries of PingLeader to one shard.
const PingInterval = model.LimitGracePeriod / 8

// Router sends messages to shards.
type Router struct {
	context *loop.Context
	cluster *config.Cluster
	onReady func(model.ShardID)
	routes  []route
	watched []model.ShardID
	timer   *timers.Timer
	// lateLoopTimes has the time of each node's last wire.LateLoopNotice.
	lateLoopTimes map[model.NodeID]time.Duration
	// activities is indexed by node ID.
	activities []peerActivity
	roundTrips map[model.NodeID]roundTripSample
	// searchNodes has the backbone neighbors that searches ask next. All searches of a tick ask the first, and so share a frame.
	searchNodes []model.NodeID
	// resetNoticeTime advances by resetNoticeInterval with each ScheduleResetNotice.
	resetNoticeTime time.Duration
	changeCount     uint64
}

type route struct {
	leader    model.NodeID
	isReady   bool
	isWatched bool
	// isTableOpen is false while the last answer of the leader said that it defers requests.
	isTableOpen bool
	// isAwaited is set from a send until the next sign of life.
	isAwaited         bool
	silentTicks       int
	unusedTicks       int
	unwatchedAckCount int
	epoch             uint64
	openIndex         uint64
	// generation is the highest of any view. The route never returns to an earlier one.
	generation uint64
	// answerTime is that of the last message from a leader with an open lock table, and pingTime that of the last query of PingLeader.
	answerTime, pingTime time.Duration
	// earlierLeaseExpiry is when the leaders of lower epochs have stopped serving. Until then the route must not
	// return to one: it could grant a lock that a claim to epoch lacks, under the token that this claim restores.
	earlierLeaseExpiry time.Duration
	// suggested is the last node that another named as leader, and that has been asked since.
	suggested model.NodeID
	// unanswered has the nodes with a pending query. More queries would only add to their congestion.
	unanswered []model.NodeID
	// searchDelayTicks lets the leader's announcement or reset notice arrive, which makes a search unnecessary.
	searchDelayTicks int
	heldQueries      []heldQuery
	replicas         []model.NodeID
	replicaTerm      uint64
	queue            []wire.Encoded
	queuedBytes      int
	// hasUnconfirmedSend is set from a message to leader until its next answer.
	hasUnconfirmedSend bool
	// hasDroppedMessages is set from a loss in queue, or a possible one at an earlier leader, until the wire.LossNotice.
	// The search then continues although the route is unused.
	hasDroppedMessages bool
	// changeNumber is the Router's changeCount after the last event that may have lost a message to the shard, or its reply.
	changeNumber uint64
	// infoTime is the wire.LeaderInfo.Time of the last view that leader has sent.
	infoTime model.Timestamp
}

// New returns a Router. It calls onReady whenever a route becomes ready or its lock table
// was reopened. Earlier messages to that shard may have been lost.
func New(context *loop.Context, cluster *config.Cluster, onReady func(model.ShardID)) *Router {
	return &Router{
		context: context, cluster: cluster, onReady: onReady, routes: make([]route, cluster.ShardCount),
		lateLoopTimes: map[model.NodeID]time.Duration{}, roundTrips: map[model.NodeID]roundTripSample{},
	}
}

// GetEpoch returns the epoch of the shard's lock table, or 0 if the route is not ready.
func (r *Router) GetEpoch(shard model.ShardID) uint64 {
	if route := &r.routes[shard]; route.isReady {
		return route.epoch
	}
	return 0
}

// GetChangeCount returns a number for HasChangedSince. No route is ready before it exceeds 0.
func (r *Router) GetChangeCount() uint64 { return r.changeCount }

// HasChangedSince reports whether a message to shard, or its reply, may have been lost since GetChangeCount returned changeCount.
func (r *Router) HasChangedSince(shard model.ShardID, changeCount uint64) bool {
	return r.routes[shard].changeNumber > changeCount
}

// GetLeader returns the last node that was known to serve shard, or 0.
func (r *Router) GetLeader(shard model.ShardID) model.NodeID { return r.routes[shard].leader }

// Send sends message to the leader of shard, or queues it until there is one. It returns the
// encoded size in bytes. A message to a shard that does not exist is dropped.
func (r *Router) Send(shard model.ShardID, message wire.Message) int {
	if int(shard) >= len(r.routes) {
		return 0
	}
	route := &r.routes[shard]
	if message.Kind() == wire.KindDecisionAck && route.isReady && route.unwatchedAckCount < maxUnwatchedAcks {
		route.unwatchedAckCount++
	} else {
		r.Watch(shard)
	}
	if route.isReady {
		route.hasUnconfirmedSend = true
		return r.context.SendOnLane(route.leader, wire.LaneMain, wire.Route(shard), message)
	}
	payload := codec.Marshal(message)
	if route.queuedBytes < maxQueuedBytes {
		route.queuedBytes += len(payload)
		route.queue = append(route.queue, wire.Encoded{PayloadKind: message.Kind(), Payload: payload})
	} else {
		route.hasDroppedMessages = true
	}
	return wire.EnvelopeHeaderBytes + len(payload)
}

// Watch makes the router confirm the route of shard, or search for its leader.
func (r *Router) Watch(shard model.ShardID) {
	route := &r.routes[shard]
	route.isAwaited, route.unusedTicks = true, 0
	if route.isWatched {
		return
	}
	route.isWatched = true
	r.watched = append(r.watched, shard)
	r.scheduleTick()
	if !route.isReady && route.searchDelayTicks == 0 {
		if route.replicas == nil {
			route.replicas = r.cluster.GetInitialReplicas(shard)
		}
		r.sendQuery(route.replicas[0], shard)
	}
}

// IsRecentlyConfirmed reports whether a request that is queued on shard needs no Watch yet. In a large cluster, hundreds
// of coordinators can wait on one shard, and their queries would saturate its leader. A successor announces itself anyway.
func (r *Router) IsRecentlyConfirmed(shard model.ShardID) bool {
	const nodesPerTick = 50
	route := &r.routes[shard]
	return route.isReady && r.context.Now() < route.answerTime+time.Duration(len(r.cluster.Nodes)/nodesPerTick)*tickInterval
}

// MarkAlive notes a message from the leader of shard.
func (r *Router) MarkAlive(shard model.ShardID) { r.recordAnswer(shard, true) }

func (r *Router) recordAnswer(shard model.ShardID, isTableOpen bool) {
	if int(shard) < len(r.routes) && r.routes[shard].isReady {
		route := &r.routes[shard]
		route.isAwaited, route.hasUnconfirmedSend, route.silentTicks, route.unwatchedAckCount = false, false, 0, 0
		if route.isTableOpen = isTableOpen; isTableOpen {
			route.answerTime = r.context.Now()
		}
	}
}

// PingLeader queries the leader of shard on the control lane, and returns the time of the last sign that it serves.
// Any message from its node is such a sign while the route is ready, because a round trip that has just grown delays the first answer.
// It also lapses the leader's lease and ends routes, so the same holds for any route while a round trip sample is overdue.
func (r *Router) PingLeader(shard model.ShardID) (answerTime time.Duration) {
	route, now := &r.routes[shard], r.context.Now()
	if route.isReady && now >= route.pingTime+PingInterval {
		route.pingTime = now
		r.context.SendOnLane(route.leader, wire.LaneControl, wire.Route(shard), &wire.LeaderQuery{})
	}
	if route.leader != r.context.Node && (route.isReady && route.isTableOpen || r.isSampleOverdue(shard)) {
		return max(route.answerTime, r.lateLoopTimes[route.leader], r.getActivity(route.leader).messageTime)
	}
	if route.isReady {
		return max(route.answerTime, r.lateLoopTimes[route.leader])
	}
	return route.answerTime
}

// HandleLateLoop answers the pings to node, so that a call with a limit does not take its wait for a core for a failure (P9).
// It confirms no route, so a loop that stays late is still searched for.
func (r *Router) HandleLateLoop(node model.NodeID) { r.lateLoopTimes[node] = r.context.Now() }

// HandleLeaderInfo processes the view of node from.
func (r *Router) HandleLeaderInfo(from model.NodeID, info *wire.LeaderInfo) {
	if int(info.Shard) >= len(r.routes) {
		return
	}
	if info.NeedsForwarding {
		r.forwardAnnouncement(*info)
		return
	}
	from = cmp.Or(info.Announcer, from)
	route := &r.routes[info.Shard]
	if !r.isHeld(info) {
		route.removePendingQuery(from)
	}
	info = route.filterGeneration(info)
	if len(info.Replicas) > 0 && info.Term >= route.replicaTerm {
		route.replicas = append(route.replicas[:0], info.Replicas...)
		route.replicaTerm = info.Term
	}
	isFromLeader := from == route.leader
	if isFromLeader && info.Time < route.infoTime && info.OpenIndex <= route.openIndex {
		return // The control lane has brought a later view.
	}
	if isFromLeader {
		route.infoTime = info.Time
	}
	switch {
	case info.Epoch == 0:
		if route.isReady && isFromLeader {
			route.isReady, route.searchDelayTicks = false, r.getAnnouncementTicks()
		}
		if !route.isReady && route.searchDelayTicks == 0 && info.Leader != 0 && info.Leader != from && info.Leader != route.suggested {
			route.suggested = info.Leader
			r.sendQuery(info.Leader, info.Shard)
		}
	case info.Epoch < route.epoch && r.context.Now() < route.earlierLeaseExpiry:
	case !route.isReady || info.OpenIndex > route.openIndex:
		if info.Epoch > route.epoch {
			route.earlierLeaseExpiry = r.context.Now() + config.MaxBreakTime // The earlier leader may have other timers.
		}
		if route.leader != 0 && !isFromLeader && route.hasUnconfirmedSend { // Its loss would reset only the link to the previous leader.
			route.hasDroppedMessages = true
		}
		r.changeCount++
		route.leader, route.infoTime, route.changeNumber = from, info.Time, r.changeCount
		route.epoch = info.Epoch
		route.openIndex = info.OpenIndex
		if route.isReady = true; r.isSparse() {
			route.unanswered = route.unanswered[:0] // The replicas may have dropped these queries before the next search.
		}
		r.recordAnswer(info.Shard, !info.IsOpening)
		queue := route.queue
		route.queue, route.queuedBytes, route.suggested, route.searchDelayTicks = nil, 0, 0, 0
		r.resumeRoute(info.Shard, queue)
	case info.OpenIndex == route.openIndex:
		r.recordAnswer(info.Shard, !info.IsOpening)
	}
}

// filterGeneration ends the route at a later generation. It returns a view of an earlier one as that of a node without a replica.
func (r *route) filterGeneration(info *wire.LeaderInfo) *wire.LeaderInfo {
	switch {
	case info.Generation > r.generation:
		r.generation, r.isReady, r.epoch, r.openIndex, r.replicaTerm = info.Generation, false, 0, 0, 0
	case info.Generation < r.generation && len(info.Replicas) > 0:
		return &wire.LeaderInfo{Shard: info.Shard, Time: info.Time}
	}
	return info
}

// HandleLinkReset allows the queries to peer, which may have been lost, to be repeated.
func (r *Router) HandleLinkReset(peer model.NodeID) {
	r.changeCount++
	for shard := range r.routes {
		if route := &r.routes[shard]; route.leader == peer {
			route.changeNumber, route.infoTime = r.changeCount, 0
		}
	}
	for _, shard := range r.watched {
		route := &r.routes[shard]
		if r.isSparse() && slices.Contains(route.unanswered, peer) && slices.Contains(route.replicas, peer) {
			route.searchDelayTicks = cmp.Or(route.searchDelayTicks, r.getResetNoticeTicks())
		}
		route.removePendingQuery(peer)
	}
}

func (r *route) removePendingQuery(node model.NodeID) {
	r.unanswered = slices.DeleteFunc(r.unanswered, func(queried model.NodeID) bool { return queried == node })
}

// resumeRoute sends the queued detector messages before what onReady repeats, and the others after it.
// A repeated request or a repair probe that overtook a queued probe would restart that probe's search.
func (r *Router) resumeRoute(shard model.ShardID, queue []wire.Encoded) {
	sendQueued := func(isDetection bool) {
		for index := range queue {
			if (queue[index].PayloadKind == wire.KindShardDetection) == isDetection {
				r.Send(shard, &queue[index])
			}
		}
	}
	sendQueued(true)
	r.onReady(shard)
	sendQueued(false)
	if route := &r.routes[shard]; route.hasDroppedMessages {
		route.hasDroppedMessages = false
		r.Send(shard, new(wire.LossNotice))
	}
}

// scheduleTick adds the delay of this node's packets. That would otherwise end all its routes, whose searches would keep the delay.
// A backlog of the loop does not count, because the control lane overtakes it.
func (r *Router) scheduleTick() {
	if !r.timer.IsPending() {
		r.timer = r.context.Schedule(tickInterval+r.context.NetworkDelay, r.checkWatchedRoutes)
	}
}

// getExtraSilentTicks keeps the queries of all nodes to one late leader from being enough to keep it late.
func (r *Router) getExtraSilentTicks() int {
	const nodesPerTick = 300
	return len(r.cluster.Nodes) / nodesPerTick
}

func (r *Router) checkWatchedRoutes() {
	if len(r.searchNodes) > 0 {
		r.searchNodes = r.searchNodes[1:]
	}
	r.watched = slices.DeleteFunc(r.watched, func(shard model.ShardID) bool {
		route := &r.routes[shard]
		route.unusedTicks++
		isIdle := route.unusedTicks > ticksBeforeIdle
		if isIdle && len(route.queue) > 0 {
			route.queue, route.queuedBytes, route.hasDroppedMessages = nil, 0, true
		}
		if !route.isAwaited || isIdle && !route.hasDroppedMessages {
			route.isWatched = false
			route.unanswered = route.unanswered[:0]
			return true
		}
		route.silentTicks, route.searchDelayTicks = route.silentTicks+1, max(route.searchDelayTicks-1, 0)
		if route.silentTicks%r.getRepeatTicks() == 0 {
			route.unanswered = route.unanswered[:0]
		}
		route.isReady = route.isReady && route.silentTicks < ticksBeforeSearch+r.getExtraSilentTicks()
		switch {
		case isIdle && route.silentTicks%r.getRepeatTicks() != 0:
		case !route.isReady:
			r.searchForLeader(shard, route)
		case route.silentTicks == ticksBeforeQuery+r.getExtraSilentTicks():
			// A backlog on the main lane must not end the route, because its return repeats every pending request.
			r.context.SendOnLane(route.leader, wire.LaneControl, wire.Route(shard), &wire.LeaderQuery{})
		}
		return false
	})
	if len(r.watched) > 0 {
		r.scheduleTick()
	}
}

// searchForLeader asks the known replicas and, in case all have been replaced, one neighbor in turn.
func (r *Router) searchForLeader(shard model.ShardID, route *route) {
	if route.leader == 0 && len(route.unanswered) > 0 && route.silentTicks < ticksBeforeQuery {
		return // The first query may be waiting for a new link.
	}
	if route.searchDelayTicks > 0 {
		return
	}
	route.suggested = 0
	for _, node := range route.replicas {
		r.sendQuery(node, shard)
	}
	if route.silentTicks < ticksBeforeQuery {
		return
	}
	if len(r.searchNodes) == 0 {
		r.searchNodes = append(backbone.New(r.cluster.Nodes).ListNeighbors(r.context.Node), r.context.Node)
	}
	r.sendQuery(r.searchNodes[0], shard)
}

func (r *Router) sendQuery(node model.NodeID, shard model.ShardID) {
	if route := &r.routes[shard]; !slices.Contains(route.unanswered, node) {
		route.unanswered = append(route.unanswered, node)
		r.context.SendOnLane(node, wire.LaneControl, wire.Route(shard), &wire.LeaderQuery{})
	}
}
