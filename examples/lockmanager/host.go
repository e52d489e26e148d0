package lockmanager

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
)

// AppendHolders implements deadlock.Host.
func (m *Manager) AppendHolders(holders []deadlock.TxnID, key string) []deadlock.TxnID {
	for _, grant := range m.holders[key] {
		holders = append(holders, grant.id.Txn)
	}
	return holders
}

// AppendHeldKeys implements deadlock.Host.
func (m *Manager) AppendHeldKeys(keys []string, txn deadlock.TxnID) []string {
	return append(keys, m.heldKeys[txn]...)
}

// HoldsLocks implements deadlock.Host.
func (m *Manager) HoldsLocks(txn deadlock.TxnID) bool { return len(m.heldKeys[txn]) > 0 }

// DescribeEdge implements deadlock.Host.
func (m *Manager) DescribeEdge(waiter deadlock.WaitID, holder deadlock.TxnID) (deadlock.CertificateEdge, bool) {
	description, _ := m.detector.GetWait(waiter.Txn)
	wait, grant := m.findWait(waiter), m.holders.findRequest(description.Key, holder)
	if wait == nil || grant == nil || !wait.conflictsWith(grant) {
		return deadlock.CertificateEdge{}, false
	}
	return deadlock.CertificateEdge{
		Waiter: waiter, Priority: description.Priority, Age: description.Age, Shard: m.options.Shard, Key: wait.key,
		WaitMode: wait.mode, WaitedAt: wait.since,
		GrantRequest: grant.id.Request, GrantMode: grant.mode, GrantedAt: grant.since,
	}, true
}

// GrantOutOfOrder implements deadlock.Host.
func (m *Manager) GrantOutOfOrder(waiter deadlock.WaitID) {
	if wait := m.findWait(waiter); wait != nil && m.isCompatible(wait) {
		m.grantWait(wait)
	}
}

// CommitFence implements deadlock.Host. A fence for a later wait of the transaction replaces the earlier one.
func (m *Manager) CommitFence(victim deadlock.WaitID, shards []deadlock.ShardID, done func()) {
	added := fence{victim: victim, shards: shards}
	for _, key := range m.heldKeys[victim.Txn] {
		added.grants = append(added.grants, m.holders.findRequest(key, victim.Txn))
	}
	m.disk.removeFence(victim.Txn)
	m.disk.fences = append(m.disk.fences, added)
	done()
}

// LiftFence implements deadlock.Host.
func (m *Manager) LiftFence(txn deadlock.TxnID) {
	for _, grant := range m.disk.removeFence(txn).grants {
		m.grantWaiters(grant.key)
	}
}

func (d *Disk) removeFence(txn deadlock.TxnID) (removed fence) {
	if index := slices.IndexFunc(d.fences, func(f fence) bool { return f.victim.Txn == txn }); index >= 0 {
		removed = d.fences[index]
		d.fences = slices.Delete(d.fences, index, index+1)
	}
	return removed
}

// Abort implements deadlock.Host.
func (m *Manager) Abort(certificate *deadlock.Certificate, _ []deadlock.ShardID) {
	victim := certificate.Edges[0].Waiter
	certificate.ID = deadlock.CertificateID{
		Shard: m.options.Shard, DecidedAt: m.appendRecord("abort %v for %v", victim, certificate.Attempt),
	}
	m.withdrawWait(victim.Txn)
	m.ReportDeadlock(certificate)
}

// ReleaseVictim implements deadlock.Host.
func (m *Manager) ReleaseVictim(release deadlock.VictimRelease) { m.Release(release.Victim) }

// SyncRecords implements deadlock.Host. Disk is always durable.
func (*Manager) SyncRecords(_ deadlock.Timestamp, done func()) { done() }

// RecordPin implements deadlock.Host.
func (m *Manager) RecordPin(attempt deadlock.AttemptID, waiter deadlock.WaitID, holder deadlock.TxnID, duration time.Duration) {
	m.appendRecord("pin %v: %v behind %v for %v", attempt, waiter, holder, duration)
}

// RecordUnpin implements deadlock.Host.
func (m *Manager) RecordUnpin(attempt deadlock.AttemptID, elapsed time.Duration, _ bool) {
	m.appendRecord("unpin %v after %v", attempt, elapsed)
}
