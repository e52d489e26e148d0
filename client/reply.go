package client

import (
	"context"
	"sync"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// replyChannel receives one value per call: the encoded reply, or nil if the stream ended.
type replyChannel chan []byte

var replyChannelPool = sync.Pool{New: func() any { return make(replyChannel, 1) }}

// waitForReply returns the pooled reply to the pending call, or nil if the stream has ended
// or one of the two channels is closed. Its strings and bytes point into the received message.
func (t *Txn) waitForReply(callDone, runDone <-chan struct{}) (reply *pb.Reply, isInterrupted bool) {
	var encoded []byte
	if runDone == callDone {
		runDone = nil // A select locks each of its channels.
	}
	if callDone == nil && runDone == nil {
		encoded = <-t.replies // A plain receive is cheaper than a select.
	} else {
		select {
		case encoded = <-t.replies:
		case <-callDone:
			return nil, true
		case <-runDone:
			return nil, true
		}
	}
	replyChannelPool.Put(t.replies)
	t.replies = nil
	if encoded == nil {
		return nil, false
	}
	reply = pb.ReplyFromVTPool()
	if err := reply.UnmarshalVTUnsafe(encoded); err != nil {
		t.stream.connection.close(err)
		return nil, false
	}
	failover.AcceptPresumedOutcome(reply)
	return reply, false
}

// waitForLateReply is waitForReply for at most replyGracePeriod, after ctx has ended.
func (t *Txn) waitForLateReply(ctx context.Context) *pb.Reply {
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), replyGracePeriod)
	defer cancel()
	reply, _ := t.waitForReply(grace.Done(), nil)
	return reply
}
