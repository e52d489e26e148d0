package lockmanager

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
)

// AppendHolders implements deadlock.Host.
func (m *Manager) AppendHolders(holders []deadlock.TxnID, key string) []deadlock.TxnID {
	if grant, isHeld := m.holders[key]; isHeld {
		return append(holders, grant.id.Txn)
	}
	return holders
}

// AppendHeldKeys implements deadlock.Host.
func (m *Manager) AppendHeldKeys(keys []string, txn deadlock.TxnID) []string {
	return append(keys, m.listHeldKeys(txn)...)
}

// HoldsLocks implements deadlock.Host.
func (m *Manager) HoldsLocks(txn deadlock.TxnID) bool { return len(m.listHeldKeys(txn)) > 0 }

// DescribeEdge implements deadlock.Host.
func (m *Manager) DescribeEdge(waiter deadlock.WaitID, holder deadlock.TxnID) (deadlock.CertificateEdge, bool) {
	wait, _ := m.detector.GetWait(waiter.Txn)
	grant, queue := m.holders[wait.Key], m.queues[wait.Key]
	index := slices.IndexFunc(queue, func(queued request) bool { return queued.id == waiter })
	if index < 0 || grant.id.Txn != holder {
		return deadlock.CertificateEdge{}, false
	}
	return deadlock.CertificateEdge{
		Waiter: waiter, Priority: wait.Priority, Age: wait.Age, Shard: m.options.Shard, Key: wait.Key,
		WaitMode: deadlock.Exclusive, WaitedAt: queue[index].since,
		GrantRequest: grant.id.Request, GrantMode: deadlock.Exclusive, GrantedAt: grant.since,
	}, true
}

// GrantOutOfOrder implements deadlock.Host. With exclusive locks only, queue order alone blocks nobody.
func (*Manager) GrantOutOfOrder(deadlock.WaitID) {}

// CommitFence implements deadlock.Host.
func (m *Manager) CommitFence(victim deadlock.WaitID, shards []deadlock.ShardID, done func()) {
	m.disk.fences = append(m.disk.fences, fence{victim, shards, m.listHeldKeys(victim.Txn)})
	done()
}

// LiftFence implements deadlock.Host.
func (m *Manager) LiftFence(txn deadlock.TxnID) {
	var keys []string
	m.disk.fences = slices.DeleteFunc(m.disk.fences, func(f fence) bool {
		if f.victim.Txn == txn {
			keys = append(keys, f.keys...)
		}
		return f.victim.Txn == txn
	})
	m.grantWaiters(keys)
}

// Abort implements deadlock.Host.
func (m *Manager) Abort(certificate *deadlock.Certificate, _ []deadlock.ShardID) {
	victim := certificate.Edges[0].Waiter
	certificate.ID = deadlock.CertificateID{
		Shard: m.options.Shard, DecidedAt: m.appendRecord("abort %v for %v", victim, certificate.Attempt),
	}
	m.withdraw(victim.Txn)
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
