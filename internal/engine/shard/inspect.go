package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxInspectedEntries bounds the transactions and holders that one LockLister.ReadPage call visits.
	maxInspectedEntries = 256
	// maxListedHolders bounds ContendedLock.Holders.
	maxListedHolders = 256
)

// LockEntry is one grant or wait.
type LockEntry struct {
	Txn   model.TxnID
	Mode  model.Mode
	Since model.Timestamp
}

// Code implements codec.Value.
func (e *LockEntry) Code(c *codec.Codec) {
	e.Txn.Code(c)
	codec.Int(c, &e.Mode)
	codec.Fixed64(c, &e.Since)
}

// ContendedLock is a lock with some of its waiters, in no particular order.
type ContendedLock struct {
	Key string
	// HolderCount exceeds len(Holders) if the list is truncated.
	HolderCount int
	Holders     []LockEntry
	Waiters     []LockEntry
}

// Code implements codec.Value.
func (l *ContendedLock) Code(c *codec.Codec) {
	codec.String(c, &l.Key)
	codec.Int(c, &l.HolderCount)
	codec.Slice(c, &l.Holders, codec.Struct)
	codec.Slice(c, &l.Waiters, codec.Struct)
}

// LockPage has the waits of one range of a shard's transactions.
type LockPage struct {
	Shard  model.ShardID
	ReadAt model.Timestamp
	Locks  []ContendedLock
}

// Code implements codec.Value.
func (p *LockPage) Code(c *codec.Codec) {
	codec.Int(c, &p.Shard)
	codec.Fixed64(c, &p.ReadAt)
	codec.Slice(c, &p.Locks, codec.Struct)
}

// LockLister reads the waits of shards page by page. It reuses its memory, so that
// the event loop seldom allocates. The zero value is ready for use.
type LockLister struct {
	page LockPage
	// lockIndexes has the index in page.Locks of each queue head's lock.
	lockIndexes map[*lockRequest]int
}

// ReadPage returns one page of the waits on shard, valid until the next call, or nil if its lock table is not in set.
// The first cursor is math.MaxInt, and nextCursor is 0 after the last page. A wait that lasts
// throughout appears at least once, because txnRegistry only moves transactions to lower indexes.
func (l *LockLister) ReadPage(set *Set, shard model.ShardID, cursor int) (page *LockPage, nextCursor int) {
	r := set.replicas[shard]
	if r == nil || r.table == nil {
		return nil, 0
	}
	if l.lockIndexes == nil {
		l.lockIndexes = map[*lockRequest]int{}
	}
	defer clear(l.lockIndexes)
	l.page = LockPage{Shard: shard, ReadAt: set.options.Context.NextTimestamp(), Locks: l.page.Locks[:0]}
	cursor = min(cursor, len(r.table.txns.list))
	for entryCount := 0; cursor > 0 && entryCount < maxInspectedEntries; entryCount++ {
		cursor--
		wait := r.table.txns.list[cursor].Wait
		if wait == nil {
			continue
		}
		index, isListed := l.lockIndexes[wait.GetQueueHead()]
		if !isListed {
			index = l.addLock(wait)
			entryCount += len(l.page.Locks[index].Holders)
		}
		entry := makeLockEntry(wait)
		entry.Since = min(entry.Since, wait.Txn.State.waiting.queuedAt) // The record's own time starts again at a failover.
		l.page.Locks[index].Waiters = append(l.page.Locks[index].Waiters, entry)
	}
	return &l.page, cursor
}

// addLock appends the lock of wait to the page, without waiters.
func (l *LockLister) addLock(wait *lockRequest) (index int) {
	index = len(l.page.Locks)
	l.lockIndexes[wait.GetQueueHead()] = index
	l.page.Locks = slices.Grow(l.page.Locks, 1)[:index+1]
	lock, grants := &l.page.Locks[index], wait.GetHolders()
	*lock = ContendedLock{Key: wait.GetKey(), HolderCount: len(grants), Holders: lock.Holders[:0], Waiters: lock.Waiters[:0]}
	for _, grant := range grants[:min(len(grants), maxListedHolders)] {
		lock.Holders = append(lock.Holders, makeLockEntry(grant))
	}
	return index
}

func makeLockEntry(request *lockRequest) LockEntry {
	return LockEntry{Txn: request.Txn.ID, Mode: request.Mode, Since: request.Since}
}
