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
	// paddingIntervalTicks is the least time between two such exchanges, and so the most that one delays the detection of the next fault.
	paddingIntervalTicks = 10
)

// paddingFrame is not passed to the Handler.
var paddingFrame = bytes.Repeat([]byte{0xfe}, paddingBytes)

// paddingSchedule limits the rate of the exchanges.
type paddingSchedule struct {
	// isRequested is set again with each query of a link without progress, at both ends. An exchange proves nothing
	// about a fault that begins after it, so a request that the rate limit discards must not be the last.
	isRequested atomic.Bool
	nextTick    int64 // belongs to the monitor goroutine
}

// sendDuePadding runs every tick. It omits the links that checkBlockage does.
func (t *Transport) sendDuePadding(links []*link, tick int64) {
	if !t.padding.isRequested.Swap(false) || tick < t.padding.nextTick {
		return
	}
	t.padding.nextTick = tick + paddingIntervalTicks
	for _, l := range links {
		if l.lane == wire.LaneMain && l.direct.Load() != nil && t.mayCarryHeartbeats(l.peer) {
			l.exchangePadding()
		}
	}
}

// mayCarryHeartbeats omits the hundreds of peers of a sparse backbone that have had only a few control frames. A heal or an overload
// makes links late on every node, and each would then exchange megabytes of padding while its packets already queue.
func (t *Transport) mayCarryHeartbeats(peer model.NodeID) bool {
	control := t.linkTable[peer][wire.LaneControl].Load()
	return control != nil && (t.peers.Load().isFullMesh || control.usage.trafficScore >= minShortcutScore)
}

// exchangePadding asks for the peer's padding on the control path, because the fault can also delay this direction of the main link.
func (l *link) exchangePadding() {
	l.mutex.Lock()
	l.pushPadding()
	request := l.makePacket(kindPaddingRequest)
	l.mutex.Unlock()
	l.flushQueue()
	l.sendOnControlPath(&request)
}

// pushPadding omits a link whose frames are already late. The caller holds mutex.
func (l *link) pushPadding() {
	if l.blockage.waitTicks < 2*queryTicks {
		l.queue.pushFrame(paddingFrame)
		l.blockage.waitTicks = 2*queryTicks - 1 // The fault is already that old, so the first query is due.
	}
}
