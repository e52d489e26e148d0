package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// trueTable is the locks of one shard's latest epoch. A crashed leader's locks remain until the next epoch opens.
type trueTable struct {
	epoch, term uint64
	// leader is the only sink that may change the table, or nil after TableClose.
	leader      *eventSink
	leaderships []leadership
	// voters has all that a TableOpen record has listed.
	voters []model.NodeID
	locks  map[string]*trueLock
	grants map[model.TxnID][]*lockEntry
	waits  []*lockEntry
	fences map[model.TxnID]bool
	// lastUnpin is the Timestamp of the latest Unpin record.
	lastUnpin model.Timestamp
	lastAbort recordLocation
}

type trueLock struct {
	key            string
	holders, queue []*lockEntry
}

// lockEntry is a wait or a grant.
type lockEntry struct {
	model.WaitID
	lock     *trueLock
	mode     model.Mode
	priority uint8
	age      model.Timestamp
	// sequence orders the entries as they were made. recordedAt is the Timestamp of the entry's first record.
	sequence   uint64
	recordedAt model.Timestamp
	// since is the true time from which the entry has had its mode and its position in the queue.
	since     time.Duration
	evidence  recordLocation
	wasPinned bool // for coverage only
}

// recordLocation identifies a record in a sink.
type recordLocation struct {
	sink      *eventSink
	timestamp model.Timestamp
}

func (l recordLocation) isDurable() bool { return l.timestamp <= l.sink.durableTimestamp }

func (e *lockEntry) conflictsWith(other *lockEntry) bool {
	return e.Txn != other.Txn && (e.mode == model.Exclusive || other.mode != e.mode)
}

func findEntry(entries []*lockEntry, txn model.TxnID) *lockEntry {
	for _, entry := range entries {
		if entry.Txn == txn {
			return entry
		}
	}
	return nil
}

func (t *trueTable) removeAllEntries() {
	t.locks = map[string]*trueLock{}
	t.grants = map[model.TxnID][]*lockEntry{}
	t.fences = map[model.TxnID]bool{}
	t.waits = nil
}

func (t *trueTable) getLock(key string) *trueLock {
	lock := t.locks[key]
	if lock == nil {
		lock = &trueLock{key: key}
		t.locks[key] = lock
	}
	return lock
}

func (t *trueTable) countEntries() int {
	count := len(t.waits)
	for _, grants := range t.grants {
		count += len(grants)
	}
	return count
}

func (t *trueTable) addWait(wait *lockEntry) {
	t.waits = append(t.waits, wait)
	wait.lock.queue = append(wait.lock.queue, wait)
	if wait.isUpgrade() {
		wait.moveBehindUpgrades()
	}
}

func (e *lockEntry) isUpgrade() bool { return findEntry(e.lock.holders, e.Txn) != nil }

func (e *lockEntry) moveBehindUpgrades() {
	queue, index := deleteElement(e.lock.queue, e), 0
	for index < len(queue) && queue[index].isUpgrade() {
		index++
	}
	e.lock.queue = slices.Insert(queue, index, e)
}

func (t *trueTable) removeWait(txn model.TxnID) {
	if wait := findEntry(t.waits, txn); wait != nil {
		t.waits = deleteElement(t.waits, wait)
		wait.lock.queue = deleteElement(wait.lock.queue, wait)
	}
}

func (t *trueTable) addGrant(grant *lockEntry) {
	if held := findEntry(grant.lock.holders, grant.Txn); held != nil {
		*held = *grant
	} else {
		t.grants[grant.Txn] = append(t.grants[grant.Txn], grant)
		grant.lock.holders = append(grant.lock.holders, grant)
	}
}

func (t *trueTable) removeGrants(txn model.TxnID) {
	for _, grant := range t.grants[txn] {
		grant.lock.holders = deleteElement(grant.lock.holders, grant)
	}
	delete(t.grants, txn)
}
