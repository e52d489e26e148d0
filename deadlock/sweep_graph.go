package deadlock

import (
	"time"

	"github.com/edgechase/edgechase/deadlock/internal/acyclic"
)

// The timeouts for a large graph grow with its size. Repeating work that is only slow would slow it further.
const (
	expectedDurationPerEntry = 4 * time.Microsecond
	maxExpectedDuration      = time.Second
)

// sweptGraph has the holders and the waits of a sweep's reports. Only a plan joins them, because most sweeps merge first.
// The reports were made at different times, so its cycles are only hints.
type sweptGraph struct {
	// locks is in the order of discovery, and is indexed by acyclic.Vertex.
	locks    []sweptLock
	vertices map[vertexID]acyclic.Vertex
	// waiters has the first reported wait of each transaction, at the index that waiterIndexes gives for its hashTxnID.
	waiters       []sweptWaiter
	waiterIndexes map[uint64]waiterIndex
	// entryCount is the number of reported holders and waits.
	entryCount int
}

type sweptLock struct {
	rankedLock
	shard   ShardID
	holders []TxnID
}

type waiterIndex int32

// sweptWaiter stands for the edges to awaited from each lock that its transaction holds.
type sweptWaiter struct {
	member
	awaited      acyclic.Vertex
	isCompatible bool
	// isVictim is set once a plan has chosen the transaction, so that later plans leave it out.
	isVictim bool
}

func newSweptGraph() sweptGraph {
	return sweptGraph{vertices: map[vertexID]acyclic.Vertex{}, waiterIndexes: map[uint64]waiterIndex{}}
}

func (g *sweptGraph) getExpectedDuration() time.Duration {
	return min(time.Duration(g.entryCount)*expectedDurationPerEntry, maxExpectedDuration)
}

// listShards yields each shard that has reported locks, with those locks.
func (g *sweptGraph) listShards(yield func(ShardID, []rankedLock) bool) {
	var shards []ShardID
	locks := map[ShardID][]rankedLock{}
	for _, lock := range g.locks {
		if locks[lock.shard] == nil {
			shards = append(shards, lock.shard)
		}
		locks[lock.shard] = append(locks[lock.shard], lock.rankedLock)
	}
	for _, shard := range shards {
		if !yield(shard, locks[shard]) {
			return
		}
	}
}

// addLock adds a report of shard, and calls onNewWaiter for the first reported wait of each transaction.
func (g *sweptGraph) addLock(shard ShardID, report *reportedLock, onNewWaiter func(*reportedWait)) {
	id := vertexID{shard: shard, number: report.number}
	lock, isKnown := g.vertices[id]
	if !isKnown {
		lock = acyclic.Vertex(len(g.locks))
		g.vertices[id] = lock
		g.locks = append(g.locks, sweptLock{rankedLock: report.rankedLock, shard: shard})
	}
	g.entryCount += len(report.holders) + len(report.waits)
	g.locks[lock].rank = max(g.locks[lock].rank, report.rank)
	g.locks[lock].holders = append(g.locks[lock].holders, report.holders...)
	for index := range report.waits {
		wait := &report.waits[index]
		if _, exists := g.waiterIndexes[hashTxnID(wait.wait.Txn)]; !exists {
			g.waiterIndexes[hashTxnID(wait.wait.Txn)] = waiterIndex(len(g.waiters))
			g.waiters = append(g.waiters, sweptWaiter{member: wait.member, awaited: lock, isCompatible: wait.isCompatible})
			onNewWaiter(wait)
		}
	}
}

// hashTxnID halves the cost of a lookup. A collision would only make a plan wrong, which its probes detect.
func hashTxnID(id TxnID) uint64 { return id.Sequence + uint64(id.Coordinator)*hashMultiplier }
