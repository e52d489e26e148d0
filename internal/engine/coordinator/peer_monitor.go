package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Silence is counted in checks, so that a pause of this node does not look like isolation.
const (
	peerCheckInterval    = 100 * time.Millisecond
	checksBeforeQuery    = 1
	checksBeforeIsolated = 5
	queriedPeerCount     = 4
)

// peerMonitor notices that no other node answers while transactions are open. Their clients
// can then resume them elsewhere, before the shards expire this coordinator.
type peerMonitor struct {
	context      *loop.Context
	cluster      *config.Cluster
	timer        *timers.Timer
	silentChecks int
}

// ObserveMessage reports that the event loop has received a message from node.
func (c *Coordinator) ObserveMessage(node model.NodeID) {
	if node != c.Context.Node {
		c.peers.silentChecks = 0
	}
}

// IsIsolated reports whether all other nodes have been silent for about half a second.
func (c *Coordinator) IsIsolated() bool { return c.peers.silentChecks >= checksBeforeIsolated }

// NotifyOnIsolation has notify called when IsIsolated becomes true while the session has open transactions.
func (s *Session) NotifyOnIsolation(notify func()) { s.onIsolation = notify }

func (m *peerMonitor) start(txns *txnTable) {
	if !m.timer.IsPending() && txns.getCount() > 0 && len(m.cluster.Nodes) > 1 {
		m.timer = m.context.Schedule(peerCheckInterval, func() { m.checkPeers(txns) })
	}
}

func (m *peerMonitor) checkPeers(txns *txnTable) {
	m.silentChecks++
	if m.silentChecks > checksBeforeQuery {
		m.queryPeers()
	}
	if m.silentChecks == checksBeforeIsolated {
		isNotified := map[*Session]bool{}
		for txn := range txns.listTxns {
			if session := txn.session; session.onIsolation != nil && !isNotified[session] {
				isNotified[session] = true
				session.onIsolation()
			}
		}
	}
	m.start(txns)
}

// queryPeers always asks the same nodes, because each may need a new link. Any node answers a leader query.
func (m *peerMonitor) queryPeers() {
	nodes := m.cluster.Nodes
	for offset := range min(len(nodes), queriedPeerCount) {
		m.context.Send(nodes[(int(m.context.Node)+offset)%len(nodes)].ID, 0, &wire.LeaderQuery{})
	}
}
