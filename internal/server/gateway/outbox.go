package gateway

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

const (
	// backpressureBytes of unsent replies stop a session from starting new calls.
	backpressureBytes = 4 << 20
	// stallTimeout without progress makes a session's blocked requests count as part of its backlog.
	stallTimeout = 2 * time.Second
)

var errSlowReader = status.Error(codes.ResourceExhausted,
	"the node's unread replies exceed their share of its memory, and this session has not read for the longest")

// outbox passes encoded responses from the loop, which never blocks on it, to the sender.
// It charges them to the node's budget until gRPC has written them.
type outbox struct {
	budget     *replyBudget
	connection *watchedConnection
	flushed    wakeup.Signal
	sent       wakeup.Signal
	// waitMutex lets one receiver at a time wait for sent, which wakes only one.
	waitMutex sync.Mutex

	mutex sync.Mutex
	// endSession references the stream, so abandon clears it. Otherwise the cleanup
	// of a notifying buffer would reference that buffer, and neither would be collected.
	endSession    func(cause error)
	queue         rpcbatch.Queue
	lastPlacement *pb.Placement
	// sendingBytes have left the queue and have not been passed to gRPC.
	sendingBytes int
	// transportBytes are held by gRPC, even after the session, until the client reads them or the connection closes.
	transportBytes int
	// inputBytes is the most that the requests occupy which wait for space.
	inputBytes int
	usage      usage
	isClosed   bool
}

func newOutbox(budget *replyBudget, connection *watchedConnection, endSession func(error)) *outbox {
	o := &outbox{budget: budget, connection: connection, endSession: endSession, flushed: wakeup.NewSignal(), sent: wakeup.NewSignal()}
	o.usage.outbox = o
	return o
}

// applyChange runs change under the mutex, and adjusts the charge to the new byte counts.
func (o *outbox) applyChange(change func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	change()
	if o.usage.isAbandoned {
		o.queue, o.sendingBytes, o.inputBytes = rpcbatch.Queue{}, 0, 0
	}
	byteCount := o.queue.GetByteCount() + o.sendingBytes + o.transportBytes + o.inputBytes
	byteCount -= byteCount % chargeUnitBytes
	if o.usage.isAbandoned && o.connection.lifetime.Err() != nil {
		byteCount = 0
	}
	switch {
	case byteCount == o.usage.byteCount:
		return
	case byteCount == 0:
		o.budget.outboxes.Delete(o)
	case o.usage.byteCount == 0:
		o.budget.outboxes.Store(o, nil)
		o.usage.progressTime = time.Now()
	case byteCount < o.usage.byteCount:
		o.usage.progressTime = time.Now()
	}
	o.budget.chargedBytes.Add(int64(byteCount - o.usage.byteCount))
	o.usage.byteCount = byteCount
}

func (o *outbox) getUsage() usage {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.usage
}

func (o *outbox) addReply(reply *pb.Reply) {
	o.applyChange(func() { o.queue.AppendElement(reply) })
	o.budget.enforceLimit()
}

func (o *outbox) addFields(response *pb.SessionResponse) {
	o.applyChange(func() { o.queue.AppendFields(response) })
}

func (o *outbox) addPlacement(placement *pb.Placement) {
	o.applyChange(func() {
		o.lastPlacement = placement
		o.queue.AppendFields(&pb.SessionResponse{Placement: placement})
	})
}

// repeatPlacement sends the last placement again, if there is one.
func (o *outbox) repeatPlacement() {
	o.applyChange(func() {
		if o.lastPlacement != nil {
			o.queue.AppendFields(&pb.SessionResponse{Placement: o.lastPlacement})
		}
	})
	o.wakeSender()
}

// close makes the sender return after it has sent what is queued.
func (o *outbox) close() { o.applyChange(func() { o.isClosed = true }) }

// abandon discards the queued replies and all later ones.
func (o *outbox) abandon() {
	o.applyChange(func() { o.usage.isAbandoned, o.endSession = true, nil })
}

// evict ends the session or, if it has ended, the connection. It does not block.
func (o *outbox) evict() {
	o.applyChange(func() {
		if o.usage.isAbandoned {
			o.connection.cancel()
			go func() { _ = o.connection.Close() }()
		} else {
			o.endSession(errSlowReader)
		}
	})
	o.abandon()
}

func (o *outbox) wakeSender() { o.flushed.Notify() }

// isCongested reports whether both the node and this session have a backlog of replies.
func (o *outbox) isCongested() bool {
	return o.budget.isCongested() && o.getBacklogBytes() >= chargeUnitBytes
}

func (o *outbox) getBacklogBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queue.GetByteCount() + o.sendingBytes + o.transportBytes
}

func (o *outbox) addInputBytes(byteCount int) { o.applyChange(func() { o.inputBytes += byteCount }) }

// waitForSpace blocks a receiver while the client is behind. It calls onStall after each stallTimeout without progress.
func (o *outbox) waitForSpace(ctx context.Context, onStall func()) error {
	o.waitMutex.Lock()
	defer o.waitMutex.Unlock()
	for o.getBacklogBytes() >= backpressureBytes || o.isCongested() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-o.sent:
		case <-time.After(stallTimeout):
			onStall()
			o.addInputBytes(receiveWindowBytes)
			o.budget.enforceLimit()
			if err := o.sent.Wait(ctx); err != nil {
				return err
			}
			o.addInputBytes(-receiveWindowBytes)
		}
	}
	return nil
}

// sendUntilClosed sends the queue at each wakeSender, and then calls afterSend. It returns io.EOF after close.
func (o *outbox) sendUntilClosed(ctx context.Context, stream rpcbatch.Sender, afterSend func()) error {
	var messages []rpcbatch.Message
	for isClosed := false; !isClosed; {
		if err := o.flushed.Wait(ctx); err != nil {
			return err
		}
		o.applyChange(func() {
			o.sendingBytes, isClosed = o.queue.GetByteCount(), o.isClosed
			messages = o.queue.TakeMessages(messages[:0])
		})
		for index := range messages {
			if err := o.sendMessage(stream, &messages[index]); err != nil {
				return err
			}
			messages[index] = nil
			o.sent.Notify()
		}
		afterSend()
	}
	return io.EOF
}

// sendMessage keeps a large message charged, because SendMsg returns before it is written.
// gRPC's own limit covers the small ones.
func (o *outbox) sendMessage(stream rpcbatch.Sender, message *rpcbatch.Message) error {
	byteCount := len(*message)
	if byteCount < chargeUnitBytes {
		o.applyChange(func() { o.sendingBytes -= byteCount })
		return stream.SendMsg(message)
	}
	o.applyChange(func() {
		o.sendingBytes -= byteCount
		o.transportBytes += byteCount
	})
	release := sync.OnceFunc(func() {
		o.applyChange(func() { o.transportBytes -= byteCount })
		o.sent.Notify()
		o.wakeSender()
	})
	return stream.SendMsg(newNotifyingBuffer(*message, release))
}
