// Package lockmanager puts package deadlock on a minimal lock manager: exclusive
// locks, FIFO queues, and in-memory values instead of a disk.
package lockmanager

import (
	"fmt"
	"maps"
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
	keys   []string
}

// request is a wait or a grant.
type request struct {
	id    deadlock.WaitID
	since deadlock.Timestamp
}

// Manager is one shard. Use it from one goroutine.
type Manager struct {
	Environment
	options  deadlock.Options
	disk     *Disk
	detector *deadlock.Detector
	holders  map[string]request
	queues   map[string][]request
}

// New starts a shard with no locks and the fences of disk. It panics if options are invalid.
func New(environment Environment, options deadlock.Options, disk *Disk) *Manager {
	m := &Manager{
		Environment: environment, options: options, disk: disk, holders: map[string]request{}, queues: map[string][]request{},
	}
	var err error
	if m.detector, err = deadlock.NewDetector(m, options); err != nil {
		panic(err)
	}
	for _, saved := range slices.Clone(disk.fences) {
		m.detector.RestoreFence(saved.victim, saved.shards)
	}
	return m
}

// Lock grants or queues a request for a key that the transaction does not hold.
func (m *Manager) Lock(wait deadlock.Wait) {
	if m.isFree(wait.Key) {
		m.grant(wait.Key, wait.ID)
		return
	}
	m.queues[wait.Key] = append(m.queues[wait.Key], request{wait.ID, m.appendRecord("wait %v %q", wait.ID, wait.Key)})
	m.detector.AddWait(wait)
}

// Release ends the wait and the locks of txn, once no resolution relies on them.
func (m *Manager) Release(txn deadlock.TxnID) {
	m.detector.RunWhenUnpinned(txn, func() {
		m.withdraw(txn)
		keys := m.listHeldKeys(txn)
		for _, key := range keys {
			delete(m.holders, key)
		}
		m.appendRecord("release %v", txn)
		m.detector.ReportRelease(txn)
		m.grantWaiters(keys)
	})
}

// HandleMessage processes a detector message.
func (m *Manager) HandleMessage(message deadlock.Message) { m.detector.HandleMessage(message) }

func (m *Manager) isFree(key string) bool {
	_, isHeld := m.holders[key]
	return !isHeld && !slices.ContainsFunc(m.disk.fences, func(f fence) bool { return slices.Contains(f.keys, key) })
}

func (m *Manager) grant(key string, id deadlock.WaitID) {
	m.holders[key] = request{id, m.appendRecord("grant %v %q", id, key)}
	m.ReportGrant(id, m.detector.RemoveWait(id.Txn))
}

func (m *Manager) grantWaiters(keys []string) {
	for _, key := range keys {
		if queue := m.queues[key]; len(queue) > 0 && m.isFree(key) {
			m.queues[key] = queue[1:]
			m.grant(key, queue[0].id)
		}
	}
}

func (m *Manager) withdraw(txn deadlock.TxnID) {
	if wait, isWaiting := m.detector.GetWait(txn); isWaiting {
		m.queues[wait.Key] = slices.DeleteFunc(m.queues[wait.Key], func(queued request) bool { return queued.id == wait.ID })
		m.detector.RemoveWait(txn)
	}
}

func (m *Manager) listHeldKeys(txn deadlock.TxnID) []string {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(m.holders)), func(key string) bool { return m.holders[key].id.Txn != txn })
	slices.Sort(keys)
	return keys
}

func (m *Manager) appendRecord(format string, arguments ...any) deadlock.Timestamp {
	m.disk.Records = append(m.disk.Records, fmt.Sprintf(format, arguments...))
	return deadlock.Timestamp(len(m.disk.Records))
}
