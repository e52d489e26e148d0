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

// sweptGraph joins the holders and the waits in a sweep's reports into edges.
// The reports were made at different times, so its cycles are only hints.
type sweptGraph struct {
	// locks is in the order of discovery, and is indexed by acyclic.Vertex.
	locks    []sweptLock
	vertices map[vertexID]acyclic.Vertex
	txns     map[TxnID]*sweptTxn
	// waiters has those of txns whose wait has been reported.
	waiters []*sweptTxn
	// entryCount is the number of reported holders and waits.
	entryCount int
}

type sweptLock struct {
	rankedLock
	shard ShardID
}

// sweptTxn stands for the edges from each of held to awaited.
type sweptTxn struct {
	member
	held         []acyclic.Vertex
	awaited      acyclic.Vertex
	isWaiting    bool
	isCompatible bool
	// isVictim is set once a plan has chosen the transaction, so that later plans leave it out.
	isVictim bool
}

func newSweptGraph() sweptGraph {
	return sweptGraph{vertices: map[vertexID]acyclic.Vertex{}, txns: map[TxnID]*sweptTxn{}}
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
	for _, holder := range report.holders {
		txn := g.findOrAddTxn(holder)
		txn.held = append(txn.held, lock)
	}
	for index := range report.waits {
		wait := &report.waits[index]
		if txn := g.findOrAddTxn(wait.wait.Txn); !txn.isWaiting {
			txn.member, txn.awaited, txn.isWaiting, txn.isCompatible = wait.member, lock, true, wait.isCompatible
			g.waiters = append(g.waiters, txn)
			onNewWaiter(wait)
		}
	}
}

func (g *sweptGraph) findOrAddTxn(id TxnID) *sweptTxn {
	txn := g.txns[id]
	if txn == nil {
		txn = new(sweptTxn)
		g.txns[id] = txn
	}
	return txn
}
