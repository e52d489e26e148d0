package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/prefetch"
)

const (
	replyHandleField     protowire.Number = 1
	maxPrefetchedReplies int              = 8
)

// Pipeline runs transactions with callbacks on the caller's event loop. It needs no goroutine
// per transaction, which saves most of the client's CPU time when thousands are open.
// Call the methods of a Pipeline and of its transactions only on that loop.
type Pipeline struct {
	client *Client
	post   func(func())

	mutex sync.Mutex
	// inbox holds length-prefixed replies, at most one per open transaction.
	inbox []byte

	// The loop owns the remaining fields.
	spareInbox []byte
	handles    handleTable
	reply      pb.Reply
	rows       []Row
}

// NewPipeline returns a pipeline that lasts as long as the client. post must be safe to
// call from any goroutine, must not block, and must run its callbacks later, in order,
// on one event loop. After Client.Close, the calls in progress end through post.
func (c *Client) NewPipeline(post func(callback func())) (*Pipeline, error) {
	set := &c.pool.pipelines
	set.mutex.Lock()
	defer set.mutex.Unlock()
	existing := set.list()
	if err := checkLimit("pipeline count", len(existing)+1, maxPipelineCount); err != nil {
		return nil, err
	}
	pipeline := &Pipeline{client: c, post: post, handles: makeHandleTable(uint64(len(existing) + 1))}
	set.pipelines.Store(new(append(slices.Clip(existing), pipeline)))
	return pipeline, nil
}

// queueReply runs on a stream's goroutine.
func (p *Pipeline) queueReply(encoded []byte) {
	p.mutex.Lock()
	wasEmpty := len(p.inbox) == 0
	p.inbox = protowire.AppendBytes(p.inbox, encoded)
	p.mutex.Unlock()
	if wasEmpty {
		p.post(p.deliverReplies)
	}
}

func (p *Pipeline) deliverReplies() {
	p.mutex.Lock()
	p.inbox, p.spareInbox = p.spareInbox[:0], p.inbox
	p.mutex.Unlock()
	for remaining := p.spareInbox; len(remaining) > 0; {
		// The cache misses of a group's transactions overlap.
		group := make([][]byte, 0, maxPrefetchedReplies)
		for len(remaining) > 0 && len(group) < maxPrefetchedReplies {
			encoded, size := protowire.ConsumeBytes(remaining)
			group, remaining = append(group, encoded), remaining[size:]
			prefetch.LoadObject(p.handles.findTxn(peekHandle(encoded)))
		}
		for _, encoded := range group {
			p.deliverReply(encoded)
		}
	}
}

func (p *Pipeline) deliverReply(encoded []byte) {
	txn := p.handles.findTxn(peekHandle(encoded))
	if !txn.isAwaitingReply() {
		return
	}
	reply, err := p.decodeReply(encoded)
	if err != nil {
		txn.state.stream.connection.close(fmt.Errorf("malformed reply: %w", err))
		return
	}
	txn.handleReply(reply)
}

// decodeReply returns a reply that points into encoded, except for its row values, unless it reports a failure.
// The application may keep or append to those values, and keep the error of a failure. Later replies overwrite encoded.
func (p *Pipeline) decodeReply(encoded []byte) (*pb.Reply, error) {
	p.reply.ResetVT()
	err := p.reply.UnmarshalVTUnsafe(encoded)
	if outcome := p.reply.Outcome; outcome == pb.Outcome_OUTCOME_UNSPECIFIED || outcome == pb.Outcome_OUTCOME_COMMITTED {
		for _, row := range p.reply.Rows {
			row.Value = bytes.Clone(row.Value)
		}
		return &p.reply, err
	}
	failure := new(pb.Reply)
	err = failure.UnmarshalVT(encoded)
	failover.AcceptPresumedOutcome(failure)
	return failure, err
}

// failCalls ends the calls whose replies were lost with ended.
func (p *Pipeline) failCalls(ended *stream) {
	p.deliverReplies()
	for txn := range p.handles.visitTxns {
		switch {
		case txn.state.stream != ended:
		case !txn.isAwaitingReply():
			txn.state.resume.Disable()
		case txn.isCallInactive:
			txn.abandon(ended.connection.makeLossError(ErrLockLost))
		default:
			txn.handleReply(nil)
		}
	}
}

// pipelineSet is a copy-on-write list of a client's pipelines.
type pipelineSet struct {
	mutex     sync.Mutex // serializes additions
	pipelines atomic.Pointer[[]*Pipeline]
}

func (s *pipelineSet) list() []*Pipeline {
	if pipelines := s.pipelines.Load(); pipelines != nil {
		return *pipelines
	}
	return nil
}

// findOwner returns the pipeline to which an encoded reply belongs, or nil.
func (s *pipelineSet) findOwner(encoded []byte) *Pipeline {
	return s.findHandleOwner(peekHandle(encoded))
}

func (s *pipelineSet) findHandleOwner(handle uint64) *Pipeline {
	pipelines := s.list()
	number := handle >> sequenceBits
	if number == 0 || number > uint64(len(pipelines)) {
		return nil
	}
	return pipelines[number-1]
}

// peekHandle returns the handle of an encoded reply, or 0 if it has none.
func peekHandle(encoded []byte) uint64 {
	for {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if number == replyHandleField && wireType == protowire.VarintType {
			handle, _ := protowire.ConsumeVarint(encoded[tagSize:])
			return handle
		}
		_, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return 0
		}
		encoded = encoded[size:]
	}
}
