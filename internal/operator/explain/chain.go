package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/shard"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// shortcutTimeout is how long GetChain waits to learn that it need not read the lock tables.
const shortcutTimeout = 100 * time.Millisecond

// Chain is a transaction and everything that it waits for.
type Chain struct {
	Txn *Txn `json:"txn"`
	// Waits has one entry per row, breadth first. It branches at a row with several holders.
	Waits []ChainWait `json:"waits"`
	// RootBlockers start with the oldest.
	RootBlockers []*Txn `json:"root_blockers"`
	Coverage
}

// ChainWait is a wait of the chain's transaction, at Depth 1, or of a holder at the previous depth.
type ChainWait struct {
	Depth  int         `json:"depth"`
	Waiter model.TxnID `json:"waiter"`
	Row
	WaitMode    string  `json:"wait_mode"`
	WaitSeconds float64 `json:"wait_seconds"`
	WaiterCount int     `json:"waiter_count"`
	// HolderCount exceeds len(Holders) if the list is truncated.
	HolderCount int    `json:"holder_count"`
	HolderMode  string `json:"holder_mode"`
	Holders     []*Txn `json:"holders"`
}

// GetChain follows the waits from transaction id. Unless its coordinator says that it does not wait, it
// reads all lock tables in parallel, so the number of round trips does not depend on the chain's depth.
func GetChain(ctx context.Context, client *admin.Client, id model.TxnID) *Chain {
	client = client.WithFailFast()
	graph, coverage, txns := new(waitGraph), Coverage{}, txnSet{}
	shortcutContext, cancel := context.WithTimeout(ctx, shortcutTimeout)
	defer cancel()
	if txn := txns.addTxn(id); txns.describeTxns(shortcutContext, client) != nil ||
		shortcutContext.Err() != nil || txn.State == coordinator.StateLocking {
		graph, coverage = readWaitGraph(ctx, client)
	}
	chain := graph.followWaits(id, txns)
	coverage.coordinatorError = txns.describeTxns(ctx, client)
	chain.Coverage = coverage
	return chain
}

func (g *waitGraph) followWaits(id model.TxnID, txns txnSet) *Chain {
	chain := &Chain{Txn: txns.addTxn(id), Waits: []ChainWait{}, RootBlockers: []*Txn{}}
	first, isWaiting := g.waits[id]
	if !isWaiting {
		return chain
	}
	// entryWaiters has the waiter through which the traversal first reaches each lock.
	entryWaiters := map[*lockVertex]*shard.LockEntry{first.lock: first.LockEntry}
	for lock, depth := range g.traverseLocks(g.listBlockingLocks, first.lock) {
		waiter := entryWaiters[lock]
		wait := ChainWait{
			Depth: depth, Waiter: waiter.Txn, Row: makeRow(lock.page.Shard, lock.Key), WaitMode: waiter.Mode.String(),
			WaitSeconds: lock.getAgeSeconds(waiter), WaiterCount: lock.waiterCount, HolderCount: lock.HolderCount,
		}
		for _, holder := range lock.Holders {
			if holder.Txn == waiter.Txn {
				wait.HolderCount--
				continue
			}
			wait.HolderMode = holder.Mode.String()
			wait.Holders = append(wait.Holders, txns.addTxn(holder.Txn))
			if next, isWaiting := g.waits[holder.Txn]; isWaiting {
				entryWaiters[next.lock] = cmp.Or(entryWaiters[next.lock], next.LockEntry)
			}
		}
		chain.Waits = append(chain.Waits, wait)
	}
	chain.RootBlockers = txns.addTxns(g.findRoots(first.lock))
	return chain
}

// NewNotOpenError returns the error for a transaction that its coordinator does not know.
func NewNotOpenError(id model.TxnID) error {
	return fmt.Errorf(`transaction %s is not open; if it was a victim, see "edgechase deadlocks show %[1]s"`, id)
}

// Err returns an error if the report is incomplete or the transaction is not open.
func (c *Chain) Err() error {
	if c.Txn.State == coordinator.StateEnded {
		return NewNotOpenError(c.Txn.ID)
	}
	return c.Coverage.Err()
}

// WriteText writes the chain for a terminal. The root blockers come last, so that a deep chain does not hide them.
func (c *Chain) WriteText(output io.Writer) error {
	t := newTable(output)
	fmt.Fprintf(t, "Transaction: %s\n", c.Txn)
	if len(c.Txn.HeldShards) > 0 {
		fmt.Fprintf(t, "Holds locks on shards: %s\n", formatRanges(slices.Sorted(slices.Values(c.Txn.HeldShards))))
	}
	if len(c.Waits) == 0 {
		fmt.Fprintln(t, "No wait found.")
		return t.Flush()
	}
	t.writeRow("\nDEPTH", "WAITER", "SHARD", "KEY", "REQUESTED", "WAITED", "QUEUE", "HOLDER")
	for _, wait := range c.Waits {
		t.writeRow(wait.Depth, wait.Waiter, wait.Shard, QuoteText(wait.Key), wait.WaitMode,
			FormatSeconds(wait.WaitSeconds), wait.WaiterCount, FormatTxns(wait.Holders))
	}
	fmt.Fprintln(t)
	for _, root := range c.RootBlockers {
		fmt.Fprintf(t, "Root blocker: %s\n", root)
	}
	if len(c.RootBlockers) == 0 {
		fmt.Fprintln(t, "No root blocker: the waits form a cycle, or changed while the shards were read.")
	}
	return t.Flush()
}
