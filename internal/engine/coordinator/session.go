package coordinator

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Session is the transactions of one client stream.
type Session struct {
	Input
	// Bulk is a second Input, for calls with large values.
	Bulk                 Input
	coordinator          *Coordinator
	send                 func(*pb.Reply)
	txns                 flatmap.Map[uint64, *transaction] // by handle
	isClosed             bool
	isReadOnly           bool
	allowsRequestRecords bool
	// refusesNewTxns does not apply to resumes.
	refusesNewTxns bool
	reads          deferredReads
	credits        creditReporter
	pacer          replyPacer
	onIsolation    func()
	// lastCallTime is when any of its transactions last began a call.
	lastCallTime time.Duration
	// defaultClass is the class of the transactions that name none.
	defaultClass string
}

// Input is one ordered sequence of a Session's calls.
type Input struct {
	session  *Session
	commits  commitBacklog
	reserved reservedIDs
}

// OpenSession starts a session. send must encode or copy each reply before it returns.
func (c *Coordinator) OpenSession(send func(*pb.Reply)) *Session {
	c.sessionCount++
	s := &Session{
		coordinator: c, send: send,
		defaultClass: fmt.Sprintf("stream %d.%d.%d", c.Context.Node, c.Context.LoopIndex, c.sessionCount),
	}
	s.Input = Input{session: s, commits: commitBacklog{loopByteCount: &c.commitBacklogBytes}}
	s.Bulk = Input{session: s, commits: commitBacklog{loopByteCount: &c.bulkBacklogBytes}}
	return s
}

// Close ends the session's transactions, except for those that are committing. No reply or isolation notice follows.
func (s *Session) Close() { s.closeTxns(false) }

// CloseForStop is Close on a node that is about to exit. It keeps the locks that the client can resume elsewhere.
func (s *Session) CloseForStop() { s.closeTxns(true) }

func (s *Session) closeTxns(keepsResumable bool) {
	txns := s.txns
	s.txns = flatmap.Map[uint64, *transaction]{}
	s.isClosed, s.send, s.onIsolation, s.credits.sendNotice = true, func(*pb.Reply) {}, nil, nil
	s.SetClientBacklogs(nil)
	for _, handle := range slices.Sorted(txns.Keys) {
		if txn := txns.Get(handle); !keepsResumable || !txn.client.isResumable {
			s.coordinator.locks.abort(txn, model.OutcomeCanceled)
		}
	}
}
