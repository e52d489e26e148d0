package gateway

import (
	"context"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

const (
	// backpressureBytes of unsent replies stop a session from starting new calls.
	backpressureBytes = 4 << 20
	// maxUnsentBytes of unsent replies end a session. Only calls that were already
	// in progress can take it there.
	maxUnsentBytes = 256 << 20
)

var errSlowReader = status.Errorf(codes.ResourceExhausted, "session has more than %d bytes of unread replies", maxUnsentBytes)

// outbox passes encoded responses from the loop, which never blocks on it, to the sender.
type outbox struct {
	flushed wakeup.Signal
	sent    wakeup.Signal

	mutex        sync.Mutex
	queue        rpcbatch.Queue
	sendingBytes int
	isClosed     bool
}

func newOutbox() *outbox {
	return &outbox{flushed: wakeup.NewSignal(), sent: wakeup.NewSignal()}
}

func (o *outbox) addReply(reply *pb.Reply) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queue.GetByteCount()+o.sendingBytes > maxUnsentBytes {
		return errSlowReader
	}
	o.queue.AppendElement(reply)
	return nil
}

func (o *outbox) addFields(response *pb.SessionResponse) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queue.AppendFields(response)
}

// close makes the sender return after it has sent what is queued.
func (o *outbox) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isClosed = true
}

func (o *outbox) wakeSender() { o.flushed.Notify() }

func (o *outbox) hasSpace() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queue.GetByteCount()+o.sendingBytes < backpressureBytes
}

func (o *outbox) waitForSpace(ctx context.Context) error {
	for !o.hasSpace() {
		if err := o.sent.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// sendUntilClosed sends the queue at each wakeSender. It returns io.EOF after close.
func (o *outbox) sendUntilClosed(ctx context.Context, stream rpcbatch.Sender) error {
	var messages []rpcbatch.Message
	for isClosed := false; !isClosed; {
		if err := o.flushed.Wait(ctx); err != nil {
			return err
		}
		o.mutex.Lock()
		o.sendingBytes, isClosed = o.queue.GetByteCount(), o.isClosed
		messages = o.queue.TakeMessages(messages[:0])
		o.mutex.Unlock()
		if err := rpcbatch.SendMessages(stream, messages); err != nil {
			return err
		}
		o.mutex.Lock()
		o.sendingBytes = 0
		o.mutex.Unlock()
		o.sent.Notify()
	}
	return io.EOF
}
