package routing

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// In a sparse backbone, a search asks only neighbors. So announcements repeat, with exponential backoff, in case all have missed one.
const (
	minAnnouncementInterval = 4 * time.Second
	maxAnnouncementInterval = time.Minute
)

// A heal resets hundreds of links at once, and each notice releases the requests that its receiver has queued.
// Without resetNoticeInterval, those would delay the leader's next heartbeat by more than an election timeout.
const resetNoticeInterval = 2 * time.Millisecond

// ScheduleResetNotice calls sendNotice, which tells a peer after a link reset which shards this loop serves.
// The call is immediate unless more links were just reset than a full mesh has.
func (r *Router) ScheduleResetNotice(sendNotice func()) {
	now := r.context.Now()
	r.resetNoticeTime = max(r.resetNoticeTime, now) + resetNoticeInterval
	if delay := r.resetNoticeTime - now - backbone.MaxFullMeshNodes*resetNoticeInterval; delay > 0 && r.isSparse() {
		r.context.Schedule(delay, sendNotice)
	} else {
		sendNotice()
	}
}

// getResetNoticeTicks returns how long a leader's notice may take if half of all nodes were cut off from it.
func (r *Router) getResetNoticeTicks() int {
	return ticksBeforeSearch + int(time.Duration(len(r.cluster.Nodes)/2)*resetNoticeInterval/tickInterval)
}

// getAnnouncementTicks returns how long a route that its leader has ended waits for the successor's announcement.
// A search would cost that successor three packets for each coordinator, just before their requests arrive.
func (r *Router) getAnnouncementTicks() int {
	if r.isSparse() {
		return ticksBeforeSearch
	}
	return 0
}

// AnnounceLeader tells the routers of all nodes that this one serves a shard. getInfo returns its current view of that shard.
func (r *Router) AnnounceLeader(getInfo func() wire.LeaderInfo) {
	info := getInfo()
	if !backbone.New(r.cluster.Nodes).IsFullMesh() {
		r.sendToForwarders(info)
		// The offset separates the repeats of the leaders that one fault has created together.
		const offsetCount = 40
		r.scheduleAnnouncement(getInfo, info, minAnnouncementInterval+time.Duration(info.Shard%offsetCount)*tickInterval)
		return
	}
	for _, node := range r.cluster.Nodes {
		r.context.SendOnLane(node.ID, wire.LaneControl, wire.RouteAllLoops, &info)
		r.context.Send(node.ID, wire.RouteAllLoops, &info) // A loss on the control lane is not reported.
	}
}

// scheduleAnnouncement repeats first until its term ends or a newer lock table is announced.
func (r *Router) scheduleAnnouncement(getInfo func() wire.LeaderInfo, first wire.LeaderInfo, delay time.Duration) {
	r.context.Schedule(delay, func() {
		current := getInfo()
		if current.OpenIndex == first.OpenIndex {
			r.sendToForwarders(current)
		}
		if current.Term == first.Term && current.OpenIndex <= first.OpenIndex {
			r.scheduleAnnouncement(getInfo, first, min(2*delay, maxAnnouncementInterval))
		}
	})
}

// sendToForwarders reaches each node through one forwarder per dimension, so one failed forwarder delays none.
func (r *Router) sendToForwarders(info wire.LeaderInfo) {
	info.Announcer, info.NeedsForwarding = r.context.Node, true
	for dimension := range backbone.DimensionCount {
		info.Dimension = uint8(dimension)
		for _, forwarder := range backbone.New(r.cluster.Nodes).ListForwarders(r.context.Node, dimension) {
			r.context.Send(forwarder, wire.Route(info.Shard), &info)
		}
	}
}

func (r *Router) forwardAnnouncement(info wire.LeaderInfo) {
	info.NeedsForwarding = false
	for _, node := range backbone.New(r.cluster.Nodes).ListGroup(r.context.Node, int(info.Dimension)) {
		r.context.Send(node, wire.RouteAllLoops, &info)
	}
}
