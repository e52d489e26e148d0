package scheduler

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// HeartbeatRepeater sends a loop's last heartbeats and heartbeat responses again while that loop is late, so that a wait for
// a core or for page faults causes no election. A driver runs it outside the loop, so it stops with a killed or paused process.
//
// A repetition is a duplicate, which the network may produce too. It keeps its original send time, and so extends no lease.
// All times are those of Driver.ReadClock. A driver with several goroutines must serialize all uses except IsLate.
type HeartbeatRepeater struct {
	interval time.Duration
	// maxAge bounds the repetition, so that a loop that is blocked for good still loses its shards.
	maxAge time.Duration
	// heartbeats is in the order of the first sending, and indexes has the index of each.
	heartbeats []sentHeartbeat
	indexes    map[heartbeatTarget]int
	envelopes  []wire.Envelope // reused
}

type heartbeatTarget struct {
	node  model.NodeID
	route wire.Route
}

type sentHeartbeat struct {
	node model.NodeID
	// frame has one envelope.
	frame    []byte
	sendTime time.Duration
}

// NewHeartbeatRepeater returns a HeartbeatRepeater that has recorded nothing.
func NewHeartbeatRepeater(timers config.Timers) *HeartbeatRepeater {
	return &HeartbeatRepeater{interval: timers.Heartbeat, maxAge: 2 * timers.Election, indexes: map[heartbeatTarget]int{}}
}

// GetInterval returns the period at which the driver must call RepeatHeartbeats.
func (r *HeartbeatRepeater) GetInterval() time.Duration { return r.interval }

// IsLate reports whether a loop that has finished no iteration for silence has missed a heartbeat, and does not yet count as failed.
func (r *HeartbeatRepeater) IsLate(silence time.Duration) bool {
	return silence > r.interval+r.interval/2 && silence <= r.maxAge
}

// RecordFrame must see each frame that the loop sends on wire.LaneControl.
func (r *HeartbeatRepeater) RecordFrame(node model.NodeID, frame []byte, now time.Duration) {
	_, r.envelopes, _ = wire.ParseFrame(frame, r.envelopes[:0]) // The loop has just encoded it.
	end := wire.FrameHeaderBytes
	for _, envelope := range r.envelopes {
		start := end
		if end += wire.EnvelopeHeaderBytes + len(envelope.Payload); envelope.Kind == wire.HeartbeatKind {
			last := r.getHeartbeat(heartbeatTarget{node, envelope.Route})
			last.frame, last.sendTime = append(append(last.frame[:0], frame[:wire.FrameHeaderBytes]...), frame[start:end]...), now
		}
	}
}

// getHeartbeat returns the last heartbeat to target, which it adds if necessary.
func (r *HeartbeatRepeater) getHeartbeat(target heartbeatTarget) *sentHeartbeat {
	index, exists := r.indexes[target]
	if !exists {
		index, r.heartbeats = len(r.heartbeats), append(r.heartbeats, sentHeartbeat{node: target.node})
		r.indexes[target] = index
	}
	return &r.heartbeats[index]
}

// RepeatHeartbeats calls send with one frame for each node, if the loop's last iteration, which ended at iterationEnd, IsLate.
// Each ends with a wire.LateLoopNotice.
func (r *HeartbeatRepeater) RepeatHeartbeats(now, iterationEnd time.Duration, send func(node model.NodeID, frame []byte)) {
	if !r.IsLate(now - iterationEnd) {
		return
	}
	var nodes []model.NodeID
	frames := map[model.NodeID][]byte{}
	for _, last := range r.heartbeats {
		switch frame := frames[last.node]; {
		case now-last.sendTime > r.maxAge:
		case frame == nil:
			nodes, frames[last.node] = append(nodes, last.node), slices.Clone(last.frame)
		default:
			frames[last.node] = append(frame, last.frame[wire.FrameHeaderBytes:]...)
		}
	}
	for _, node := range nodes {
		send(node, wire.AppendEnvelope(frames[node], new(codec.Codec), wire.RouteAllLoops, 0, &wire.LateLoopNotice{}))
	}
}
