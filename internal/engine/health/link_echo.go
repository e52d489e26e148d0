package health

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// transferTimeout ends the wait for a transfer that a failure has lost.
const transferTimeout = 2 * time.Second

// padding is never written.
var padding [benchmarkBytes / 2]byte

// linkEcho sends bytes to a peer and back, one transfer at a time. It uses the bulk lane,
// where it meets no queue of lock messages, and delays none.
type linkEcho struct {
	context  *loop.Context
	sendTime time.Duration
	done     func() // nil unless a transfer is pending
}

func (e *linkEcho) transferBytes(target model.NodeID, byteCount int, done func()) {
	e.sendTime, e.done = e.context.Now(), done
	e.context.SendOnLane(target, wire.LaneBulk, monitorRoute, &transfer{SendTime: e.sendTime, Padding: padding[:byteCount/2]})
}

func (e *linkEcho) handleTransfer(from model.NodeID, received *transfer) {
	if !received.IsReturned {
		received.IsReturned = true
		e.context.SendOnLane(from, wire.LaneBulk, monitorRoute, received)
	} else if done := e.done; done != nil && received.SendTime == e.sendTime {
		e.done = nil
		done()
	}
}

// expireTransfer reports whether it has abandoned the pending transfer.
func (e *linkEcho) expireTransfer() bool {
	isExpired := e.done != nil && e.context.Now()-e.sendTime > transferTimeout
	if isExpired {
		e.done = nil
	}
	return isExpired
}
