// Package lockmanager puts package deadlock on a minimal lock manager: shared and exclusive
// locks, FIFO queues in which upgrades go first, and in-memory values instead of a disk.
package lockmanager

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/deadlock"
)

// Environment is the manager's clock and network.
type Environment interface {
	deadlock.Environment
	ReportGrant(id deadlock.WaitID, floor deadlock.Rank)
	ReportDeadlock(certificate *deadlock.Certificate)
}

// Disk is the state that survives a restart. The zero value is empty.
type Disk struct {
	// Records is the evidence. A record's Timestamp is its index plus one.
	Records []string
	fences  []fence
}

type fence struct {
	victim deadlock.WaitID
	shards []deadlock.ShardID
	grants []*request
}

// Manager is one shard. Use it from one goroutine.
type Manager struct {
	Environment
	options         deadlock.Options
	disk            *Disk
	detector        *deadlock.Detector
	holders, queues requestLists
	heldKeys        map[deadlock.TxnID][]string
}

// New starts a shard with no locks and the fences of disk. It panics if options are invalid.
func New(environment Environment, options deadlock.Options, disk *Disk) *Manager {
	m := &Manager{Environment: environment, options: options, disk: disk}
	m.startDetector(m)
	return m
}

func (m *Manager) startDetector(host deadlock.Host) {
	m.holders, m.queues, m.heldKeys = requestLists{}, requestLists{}, map[deadlock.TxnID][]string{}
	var err error
	if m.detector, err = deadlock.NewDetector(host, m.options); err != nil {
		panic(err)
	}
	for _, saved := range slices.Clone(m.disk.fences) {
		m.detector.RestoreFence(saved.victim, saved.shards)
	}
}

// Lock grants or queues an exclusive request, for a key that the transaction shares or does not hold.
func (m *Manager) Lock(wait deadlock.Wait) { m.requestLock(wait, deadlock.Exclusive) }

// LockShared grants or queues a shared request, for a key that the transaction does not hold.
func (m *Manager) LockShared(wait deadlock.Wait) { m.requestLock(wait, deadlock.Shared) }

func (m *Manager) requestLock(wait deadlock.Wait, mode deadlock.Mode) {
	added := &request{id: wait.ID, key: wait.Key, mode: mode}
	queueIndex := len(m.queues[wait.Key])
	if wait.IsUpgrade {
		queueIndex = 0 // A queued writer waits for the upgrader's shared lock.
	}
	if queueIndex == 0 && m.isCompatible(added) {
		m.grantLock(added, m.detector.GetGrantFloor(wait.Key))
		return
	}
	added.since = m.appendRecord("wait %v %q %v", wait.ID, wait.Key, mode)
	m.queues[wait.Key] = slices.Insert(m.queues[wait.Key], queueIndex, added)
	m.detector.AddWait(wait)
}

// ExpireWait withdraws the wait id, once no resolution relies on it, and passes its floor to done.
// It does nothing if the wait has ended by then.
func (m *Manager) ExpireWait(id deadlock.WaitID, done func(floor deadlock.Rank)) {
	m.detector.RunWhenUnpinned(id.Txn, func() {
		if m.findWait(id) != nil {
			done(m.withdrawWait(id.Txn))
		}
	})
}

// Release ends the wait and the locks of txn, once no resolution relies on them.
func (m *Manager) Release(txn deadlock.TxnID) {
	m.detector.RunWhenUnpinned(txn, func() {
		m.withdrawWait(txn)
		m.releaseLocks(txn)
		m.detector.ReportRelease(txn)
	})
}

// HandleMessage processes a detector message.
func (m *Manager) HandleMessage(message deadlock.Message) { m.detector.HandleMessage(message) }

func (m *Manager) findWait(id deadlock.WaitID) *request {
	if wait, isWaiting := m.detector.GetWait(id.Txn); isWaiting && wait.ID == id {
		return m.queues.findRequest(wait.Key, id.Txn)
	}
	return nil
}

func (m *Manager) isCompatible(wait *request) bool {
	return !slices.ContainsFunc(m.holders[wait.key], wait.conflictsWith) &&
		!slices.ContainsFunc(m.disk.fences, func(f fence) bool { return slices.ContainsFunc(f.grants, wait.conflictsWith) })
}

func (m *Manager) grantLock(grant *request, floor deadlock.Rank) {
	if txn := grant.id.Txn; slices.Contains(m.heldKeys[txn], grant.key) {
		m.holders.removeRequest(grant.key, txn)
	} else {
		m.heldKeys[txn] = append(m.heldKeys[txn], grant.key)
	}
	grant.since = m.appendRecord("grant %v %q %v", grant.id, grant.key, grant.mode)
	m.holders[grant.key] = append(m.holders[grant.key], grant)
	m.ReportGrant(grant.id, floor)
}

func (m *Manager) grantWait(wait *request) {
	m.queues.removeRequest(wait.key, wait.id.Txn)
	m.grantLock(wait, m.detector.RemoveWait(wait.id.Txn))
}

func (m *Manager) grantWaiters(key string) {
	for len(m.queues[key]) > 0 && m.isCompatible(m.queues[key][0]) {
		m.grantWait(m.queues[key][0])
	}
}

func (m *Manager) withdrawWait(txn deadlock.TxnID) (floor deadlock.Rank) {
	if wait, isWaiting := m.detector.GetWait(txn); isWaiting {
		m.queues.removeRequest(wait.Key, txn)
		floor = m.detector.RemoveWait(txn)
		m.grantWaiters(wait.Key)
	}
	return floor
}

func (m *Manager) releaseLocks(txn deadlock.TxnID) {
	keys := m.heldKeys[txn]
	delete(m.heldKeys, txn)
	for _, key := range keys {
		m.holders.removeRequest(key, txn)
	}
	m.appendRecord("release %v", txn)
	for _, key := range keys {
		m.grantWaiters(key)
	}
}

func (m *Manager) appendRecord(format string, arguments ...any) deadlock.Timestamp {
	m.disk.Records = append(m.disk.Records, fmt.Sprintf(format, arguments...))
	return deadlock.Timestamp(len(m.disk.Records))
}
