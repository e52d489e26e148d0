package eventloop

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxUrgentWrites bounds the socket writes that one iteration makes ahead of its flush,
// so that a burst of detector messages is still batched. See journal/urgent-messages.md.
const maxUrgentWrites = 8

// expediteMessages runs between two inputs. It sends the urgent frames and delivers what the
// loop sent to itself, so that a hop of a cycle does not wait for the rest of the iteration.
func (l *Loop) expediteMessages() {
	l.Context.DrainUrgentFrames(l.sendUrgentFrame)
	for round := 0; round < maxRounds && l.hasSentToSelf; round++ {
		l.hasSentToSelf = false
		l.selfInbox.swapBatch(&l.selfBatch)
		l.updateStaleTime()
		for !l.selfBatch.isProcessed() {
			l.processInput(l.selfBatch.takeInput())
		}
		l.Context.DrainUrgentFrames(l.sendUrgentFrame)
	}
}

func (l *Loop) sendUrgentFrame(node model.NodeID, lane wire.Lane, frame []byte) {
	l.sendFrame(node, lane, frame)
	if node != l.group.node && l.urgentWriteCount < maxUrgentWrites {
		l.urgentWriteCount++
		l.group.network.FlushLink(node, lane)
	}
}
