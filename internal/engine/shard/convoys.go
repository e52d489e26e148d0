package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/locktable"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// mayStayOpen excludes a holder whose locks are ending, or that a resolution has chosen as its victim.
func mayStayOpen(txn *transaction) bool { return mayBeOpen(txn) && !txn.State.isFenced }

// passConvoy grants key in shared or increment mode ahead of the writers that a slow holder blocks, or returns nil. The caller records the grant.
// It is a new edge from those writers, and txn has missed the lock's probes, so the reply carries the lock's rank (P3).
func (m *waitManager) passConvoy(txn *transaction, key []byte, mode model.Mode, number uint32) *lockRequest {
	grant := m.locks.TryPass(txn, key, mode, number, m.env.context.NextTimestamp(), mayStayOpen)
	if grant != nil && !seededbug.IsActive(seededbug.PassWithoutFloor) {
		txn.State.request.rankFloor = max(txn.State.request.rankFloor, m.detector.GetGrantFloor(grant.GetKey()))
	}
	return grant
}

// scheduleConvoyCheck has a later flush call checkConvoys, because a holder becomes slow without any message.
func (m *waitManager) scheduleConvoyCheck() {
	if m.locks.HasConvoys() && !m.convoyTimer.IsPending() {
		m.convoyTimer = m.env.context.Schedule(locktable.ConvoyCheckInterval, func() {
			m.isConvoyCheckDue = true
			m.env.markDirty()
		})
	}
}

// checkConvoys grants the readers that were queued before their row's holder became slow.
func (m *waitManager) checkConvoys() {
	m.isConvoyCheckDue = false
	m.locks.PassConvoys(m.env.context.NextTimestamp(), mayStayOpen, func(grant *lockRequest) {
		m.env.recorder.recordGrantAs(grant, eventlog.GrantPassing)
		m.reportGrant(grant)
	})
	m.scheduleConvoyCheck()
}
