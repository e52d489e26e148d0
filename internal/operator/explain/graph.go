package explain

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// Coverage says which lock tables and coordinators a report lacks.
type Coverage struct {
	UnreadShards []model.ShardID `json:"unread_shards,omitempty"`
	nodeError    error
	hasReadShard bool
	// coordinatorError is set if a listed transaction could not be described.
	coordinatorError error
}

// Err returns an error if the report is incomplete.
func (c *Coverage) Err() error {
	if err := newShardsError("could not read the locks of shards", c.UnreadShards); err != nil {
		return errors.Join(err, cmp.Or(c.nodeError, c.coordinatorError))
	}
	return c.coordinatorError
}

// waitGraph is the waits of all shards. Shards are read at different instants, so it may contain a cycle that never existed.
type waitGraph struct {
	locks []*lockVertex
	waits map[model.TxnID]waitEdge
	// rootLocks has the contended locks of each holder that does not wait.
	rootLocks      map[model.TxnID][]*lockVertex
	traversalCount int
}

type lockVertex struct {
	// Of the ContendedLock, Waiters is unused, because it covers only one page.
	*shard.ContendedLock
	page                       *shard.LockPage
	waiterCount                int
	oldestWaiter, newestWaiter *shard.LockEntry
	// blockedLocks are those that this lock's waiters hold.
	blockedLocks []*lockVertex
	// lastTraversal is the graph's traversalCount when the lock was last visited.
	lastTraversal int
}

type waitEdge struct {
	*shard.LockEntry
	lock *lockVertex
}

func readWaitGraph(ctx context.Context, client *admin.Client) (*waitGraph, Coverage) {
	results := queryNodes(ctx, client, client.ListLocks)
	coverage := Coverage{nodeError: joinNodeErrors(results)}
	var pages []shard.LockPage
	for _, result := range results {
		pages = append(pages, result.value...)
	}
	coverage.hasReadShard = len(pages) > 0
	isRead := map[model.ShardID]bool{}
	for _, page := range pages {
		isRead[page.Shard] = true
	}
	for id := range model.ShardID(client.GetCluster().ShardCount) {
		if !isRead[id] {
			coverage.UnreadShards = append(coverage.UnreadShards, id)
		}
	}
	return buildWaitGraph(pages), coverage
}

// buildWaitGraph keeps the latest wait of each transaction and the last reported holders of each lock.
func buildWaitGraph(pages []shard.LockPage) *waitGraph {
	lockCount, waitCount := countEntries(pages)
	g := &waitGraph{
		locks: make([]*lockVertex, 0, lockCount), waits: make(map[model.TxnID]waitEdge, waitCount),
		rootLocks: map[model.TxnID][]*lockVertex{},
	}
	slices.SortFunc(pages, func(left, right shard.LockPage) int {
		return cmp.Or(cmp.Compare(left.Shard, right.Shard), cmp.Compare(left.ReadAt, right.ReadAt))
	})
	locksByKey := map[string]*lockVertex{} // of one shard
	for index := range pages {
		if index > 0 && pages[index].Shard != pages[index-1].Shard {
			clear(locksByKey)
		}
		g.addPage(&pages[index], locksByKey)
	}
	for _, wait := range g.waits {
		wait.lock.addWaiter(wait.LockEntry)
	}
	g.locks = slices.DeleteFunc(g.locks, func(lock *lockVertex) bool { return lock.waiterCount == 0 })
	for _, lock := range g.locks {
		for _, holder := range lock.Holders {
			if wait, isWaiting := g.waits[holder.Txn]; isWaiting {
				wait.lock.blockedLocks = append(wait.lock.blockedLocks, lock)
			} else {
				g.rootLocks[holder.Txn] = append(g.rootLocks[holder.Txn], lock)
			}
		}
	}
	return g
}

func countEntries(pages []shard.LockPage) (lockCount, waitCount int) {
	for _, page := range pages {
		lockCount += len(page.Locks)
		for index := range page.Locks {
			waitCount += len(page.Locks[index].Waiters)
		}
	}
	return lockCount, waitCount
}

func (g *waitGraph) addPage(page *shard.LockPage, locksByKey map[string]*lockVertex) {
	for lockIndex := range page.Locks {
		reported := &page.Locks[lockIndex]
		lock := locksByKey[reported.Key]
		if lock == nil {
			lock = new(lockVertex)
			locksByKey[reported.Key] = lock
			g.locks = append(g.locks, lock)
		}
		lock.ContendedLock, lock.page = reported, page
		for index := range reported.Waiters {
			waiter := &reported.Waiters[index]
			if earlier, isListed := g.waits[waiter.Txn]; !isListed || waiter.Since >= earlier.Since {
				g.waits[waiter.Txn] = waitEdge{waiter, lock}
			}
		}
	}
}

func (l *lockVertex) addWaiter(waiter *shard.LockEntry) {
	if l.waiterCount == 0 || waiter.Since < l.oldestWaiter.Since {
		l.oldestWaiter = waiter
	}
	if l.waiterCount == 0 || waiter.Since > l.newestWaiter.Since {
		l.newestWaiter = waiter
	}
	l.waiterCount++
}

func (l *lockVertex) getBlockedLocks() []*lockVertex { return l.blockedLocks }

func (l *lockVertex) getAgeSeconds(entry *shard.LockEntry) float64 {
	return time.Duration(l.page.ReadAt - entry.Since).Seconds()
}

// listBlockingLocks returns the locks that the holders of lock wait for.
func (g *waitGraph) listBlockingLocks(lock *lockVertex) (locks []*lockVertex) {
	for _, holder := range lock.Holders {
		if wait, isWaiting := g.waits[holder.Txn]; isWaiting {
			locks = append(locks, wait.lock)
		}
	}
	return locks
}

// traverseLocks yields each lock that is reachable from start once, breadth first, with its depth from 1.
// Traversals of one graph must not overlap.
func (g *waitGraph) traverseLocks(
	getNeighbors func(*lockVertex) []*lockVertex, start ...*lockVertex,
) iter.Seq2[*lockVertex, int] {
	return func(yield func(*lockVertex, int) bool) {
		g.traversalCount++
		var nextLevel []*lockVertex
		for level, depth := slices.Clone(start), 1; len(level) > 0; depth++ {
			for _, lock := range level {
				if lock.lastTraversal == g.traversalCount {
					continue
				}
				lock.lastTraversal = g.traversalCount
				if !yield(lock, depth) {
					return
				}
				nextLevel = append(nextLevel, getNeighbors(lock)...)
			}
			level, nextLevel = nextLevel, level[:0]
		}
	}
}

// findRoots returns the transactions that block start, directly or not, and do not wait. The oldest is first.
func (g *waitGraph) findRoots(start *lockVertex) []model.TxnID {
	var roots []model.TxnID
	for lock := range g.traverseLocks(g.listBlockingLocks, start) {
		for _, holder := range lock.Holders {
			if _, isWaiting := g.waits[holder.Txn]; !isWaiting {
				roots = append(roots, holder.Txn)
			}
		}
	}
	slices.SortFunc(roots, model.TxnID.Compare)
	return slices.Compact(roots)
}
