package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Silence is counted in checks, so that a pause of this node does not look like isolation.
const (
	peerCheckInterval    = 100 * time.Millisecond
	checksBeforeQuery    = 1
	checksBeforeIsolated = 5
	// firstAnswerChecks allows for a long round trip after an idle period. Later queries overlap, so their answers arrive steadily.
	firstAnswerChecks = 5
)

// peerMonitor notices that no remote node answers while transactions are open. Their clients
// can then resume them elsewhere, before the shards expire this coordinator.
type peerMonitor struct {
	context *loop.Context
	cluster *config.Cluster
	timer   *timers.Timer
	remote  remoteNodes
	// silentChecks counts from the last message, and unansweredChecks from the last answer.
	// A node that cannot send still receives messages.
	silentChecks, unansweredChecks int
	// lastSender runs, and has a link to this node.
	lastSender model.NodeID
	// hasReply means that a transaction's request was answered since the last check, so that no query is needed.
	hasReply bool
}

// ObserveMessage reports that the event loop has received a message of kind from node.
func (c *Coordinator) ObserveMessage(node model.NodeID, kind wire.Kind) {
	if m := &c.peers; m.isRemote(node) {
		m.silentChecks, m.lastSender = 0, node
		if kind == wire.KindCommitReply || kind == wire.KindWaitNotice {
			m.unansweredChecks, m.hasReply = 0, true
		}
	}
}

// ObserveAnswer reports that node has answered a clock query of this event loop.
func (c *Coordinator) ObserveAnswer(node model.NodeID) {
	if m := &c.peers; m.isRemote(node) {
		m.unansweredChecks = min(m.unansweredChecks, 0)
	}
}

func (m *peerMonitor) isRemote(node model.NodeID) bool {
	return node != m.context.Node && !m.remote.isExcluded(node)
}

// GetZone returns the zone of this node, or "".
func (c *Coordinator) GetZone() string {
	node, _ := c.Cluster.FindNode(c.Context.Node)
	return node.Zone
}

// IsIsolated reports whether none of the remoteNodes has answered for about half a second.
func (c *Coordinator) IsIsolated() bool { return c.peers.isIsolated() }

func (m *peerMonitor) isIsolated() bool {
	return max(m.silentChecks, m.unansweredChecks) >= checksBeforeIsolated
}

// NotifyOnIsolation has notify called when IsIsolated becomes true while the session has open transactions.
func (s *Session) NotifyOnIsolation(notify func()) { s.onIsolation = notify }

func (m *peerMonitor) start(txns *txnTable) {
	if !m.timer.IsPending() && txns.getCount() > 0 && len(m.cluster.Nodes) > 1 {
		m.unansweredChecks = -firstAnswerChecks
		m.scheduleCheck(txns)
	}
}

func (m *peerMonitor) scheduleCheck(txns *txnTable) {
	m.timer = m.context.Schedule(peerCheckInterval, func() { m.checkPeers(txns) })
}

func (m *peerMonitor) checkPeers(txns *txnTable) {
	m.remote.refreshIfExpired(m.context, m.cluster)
	wasIsolated := m.isIsolated()
	m.silentChecks++
	m.unansweredChecks++
	if m.silentChecks > checksBeforeQuery {
		for _, node := range m.remote.queried {
			m.context.QueryClock(node)
		}
	} else if !m.hasReply && m.lastSender != 0 {
		m.requestAnswer()
	}
	m.hasReply = false
	if m.isIsolated() && !wasIsolated {
		isNotified := map[*Session]bool{}
		for txn := range txns.listTxns {
			if session := txn.client.session; session.onIsolation != nil && !isNotified[session] {
				isNotified[session] = true
				session.onIsolation()
			}
		}
	}
	if txns.getCount() > 0 || m.isIsolated() {
		m.scheduleCheck(txns)
	}
}

// requestAnswer spares lastSender in a large cluster while another node answers. Hundreds of
// coordinators can wait for one late leader, and would all have it as their lastSender.
func (m *peerMonitor) requestAnswer() {
	switch queried := m.remote.queried; {
	case backbone.New(m.cluster.Nodes).IsFullMesh() || len(queried) == 0:
		m.context.QueryClock(m.lastSender)
	case m.unansweredChecks <= checksBeforeQuery:
		m.context.QueryClock(queried[0])
	default:
		m.context.QueryClock(m.lastSender)
		for _, node := range queried[1:] {
			m.context.QueryClock(node)
		}
	}
}
