package transport

import (
	"bytes"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A link with only small frames never notices a wrong MTU. Its heartbeats would keep a leader in office that the other
// nodes cannot reach. So both ends of a link without progress exchange large frames with their other Raft peers.
const (
	// paddingBytes exceeds a jumbo frame.
	paddingBytes = 10 << 10
	// paddingIntervalTicks is the least time between two such exchanges of a paddingTrigger.
	paddingIntervalTicks = 40
)

// The Handler gets neither of these frames. The receiver of the first sends the second.
var (
	paddingRequest = bytes.Repeat([]byte{0xfd}, paddingBytes)
	paddingReply   = bytes.Repeat([]byte{0xfe}, paddingBytes)
)

// paddingTrigger limits the rate of the exchanges for one cause.
type paddingTrigger struct {
	isSet    atomic.Bool
	nextTick int64 // belongs to the monitor goroutine
}

func (p *paddingTrigger) takeIfDue(tick int64) (isDue bool) {
	if isDue = p.isSet.Swap(false) && tick >= p.nextTick; isDue {
		p.nextTick = tick + paddingIntervalTicks
	}
	return isDue
}

// sendDuePadding runs every tick. It omits the links that checkBlockage does, and those whose frames are already late.
func (t *Transport) sendDuePadding(links []*link, tick int64) {
	if t.firstPadding.takeIfDue(tick) {
		t.repeatedPadding.nextTick = t.firstPadding.nextTick
	} else if !t.repeatedPadding.takeIfDue(tick) {
		return
	}
	for _, l := range links {
		if l.lane == wire.LaneMain && l.direct.Load() != nil && t.mayCarryHeartbeats(l.peer) {
			l.sendPadding(paddingRequest)
		}
	}
}

// mayCarryHeartbeats omits the hundreds of peers of a sparse backbone that have had only a few control frames. A heal or an overload
// makes links late on every node, and each would then exchange megabytes of padding while its packets already queue.
func (t *Transport) mayCarryHeartbeats(peer model.NodeID) bool {
	control := t.linkTable[peer][wire.LaneControl].Load()
	return control != nil && (t.peers.Load().isFullMesh || control.usage.trafficScore >= minShortcutScore)
}

func (l *link) sendPadding(frame []byte) {
	l.mutex.Lock()
	if l.blockage.waitTicks < 2*queryTicks {
		l.queue.pushFrame(frame)
		l.blockage.waitTicks = 2*queryTicks - 1 // The fault is already that old, so the first query is due.
	}
	l.mutex.Unlock()
	l.flushQueue()
}

// filterPadding reports whether frame is padding, and answers a request.
func (l *link) filterPadding(frame []byte) bool {
	isRequest := bytes.Equal(frame, paddingRequest)
	if isRequest {
		l.sendPadding(paddingReply)
	}
	return isRequest || bytes.Equal(frame, paddingReply)
}
