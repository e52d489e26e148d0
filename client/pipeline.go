package client

import (
	"bytes"
	"slices"
	"sync"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/prefetch"
)

const (
	// prefetchedReplyCount is how many attempts ahead a Pipeline loads, so that their cache misses overlap.
	prefetchedReplyCount = 8
	// A reply above maxBatchedReplyBytes gets a pooled buffer, because a replyBatch never shrinks.
	maxBatchedReplyBytes = 4 << 10
)

// Pipeline runs transactions with callbacks on the caller's event loop. It needs no goroutine
// per transaction, which saves most of the client's CPU time when thousands are open.
// Call the methods of a Pipeline and of its transactions only on that loop.
type Pipeline struct {
	client *Client
	post   func(func())
	// deliver is deliverReplies, allocated once.
	deliver func()

	mutex sync.Mutex
	inbox replyBatch

	// The loop owns the remaining fields.
	spareInbox    replyBatch
	reply         pb.Reply
	rows          []Row
	borrowsValues bool
}

// replyBatch has at most one reply for each call. The small ones point into data, or into an earlier version of it.
type replyBatch struct {
	replies []queuedReply
	data    []byte
}

// NewPipeline returns a pipeline that lasts as long as the client. post must be safe to
// call from any goroutine, must not block, and must run its callbacks later, in order,
// on one event loop. After Client.Close, the calls in progress end through post.
func (c *Client) NewPipeline(post func(callback func())) (*Pipeline, error) {
	if post == nil {
		return nil, &LimitError{"the post function of the pipeline is nil"}
	}
	p := &Pipeline{client: c, post: post}
	p.deliver = p.deliverReplies
	return p, nil
}

// BorrowValues makes the Value of each row that a ResultHandler gets read-only, and valid only until that handler returns.
// That saves an allocation and a copy for each row. It is off because a value that is kept then changes later.
// Turn it on if the handlers only decode values. See journal/client-core.md.
func (p *Pipeline) BorrowValues() { p.borrowsValues = true }

func (p *Pipeline) queueReply(reply queuedReply) {
	isLarge := len(reply.encoded) > maxBatchedReplyBytes
	if isLarge {
		reply.encoded = bufferpool.Clone(reply.encoded)
	}
	p.mutex.Lock()
	inbox, start := &p.inbox, len(p.inbox.data)
	if !isLarge {
		inbox.data = append(inbox.data, reply.encoded...)
		reply.encoded = inbox.data[start:]
	}
	inbox.replies = append(inbox.replies, reply)
	isFirst := len(inbox.replies) == 1
	p.mutex.Unlock()
	if isFirst {
		p.post(p.deliver)
	}
}

func (p *Pipeline) postCallback(callback func()) {
	p.post(func() {
		p.deliverReplies()
		callback()
	})
}

func (p *Pipeline) deliverReplies() {
	p.mutex.Lock()
	p.inbox, p.spareInbox = replyBatch{p.spareInbox.replies[:0], p.spareInbox.data[:0]}, p.inbox
	p.mutex.Unlock()
	for group := range slices.Chunk(p.spareInbox.replies, prefetchedReplyCount) {
		for index := range group {
			prefetch.LoadObject(group[index].attempt)
		}
		for index := range group {
			if group[index].deliver(&p.reply); len(group[index].encoded) > maxBatchedReplyBytes {
				bufferpool.Release(group[index].encoded)
			}
			group[index] = queuedReply{}
		}
	}
}

// convertRows returns rows in a reused slice, or nil if there are none.
func (p *Pipeline) convertRows(rows []*pb.Row) []Row {
	if len(rows) == 0 {
		return nil
	}
	p.rows = p.rows[:0]
	for _, row := range rows {
		value := slices.Clip(row.Value)
		if !p.borrowsValues {
			value = bytes.Clone(value)
		}
		p.rows = append(p.rows, Row{Value: value, Exists: row.Exists})
	}
	return p.rows
}
