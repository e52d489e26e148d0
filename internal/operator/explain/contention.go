package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// Contention says what the cluster's transactions are waiting for.
type Contention struct {
	WaiterCount      int      `json:"waiter_count"`
	RowCount         int      `json:"row_count"`
	RootBlockerCount int      `json:"root_blocker_count"`
	HotRows          []HotRow `json:"hot_rows"`
	// RootBlockers block the most transactions. DeepestChains are the root blockers with the largest Depth above 1.
	RootBlockers  []RootBlocker `json:"root_blockers"`
	DeepestChains []RootBlocker `json:"deepest_chains"`
	Coverage
}

// HotRow is a row with waiters.
type HotRow struct {
	Row
	WaiterCount        int     `json:"waiter_count"`
	HolderCount        int     `json:"holder_count"`
	LongestWaitSeconds float64 `json:"longest_wait_seconds"`
	// RootBlockers start with the oldest.
	RootBlockers []*Txn `json:"root_blockers"`
}

// RootBlocker is a transaction that blocks others and does not wait.
type RootBlocker struct {
	Txn *Txn `json:"txn"`
	// BlockedCount includes the transactions that wait for it through others.
	BlockedCount int `json:"blocked_count"`
	// Depth is the number of waits from DeepestWaiter to Txn.
	Depth         int         `json:"depth"`
	DeepestWaiter model.TxnID `json:"deepest_waiter"`
}

// GetContention reads all lock tables. Each list in the result has at most limit entries.
func GetContention(ctx context.Context, client *admin.Client, limit int) *Contention {
	return analyzeLocks(ctx, client, func(graph *waitGraph, txns txnSet) *Contention { return graph.summarizeContention(limit, txns) })
}

// FindHotRows is GetContention with only the HotRows whose key matches text.
func FindHotRows(ctx context.Context, client *admin.Client, text model.TextSearch, limit int) *Contention {
	return analyzeLocks(ctx, client, func(graph *waitGraph, txns txnSet) *Contention {
		return &Contention{HotRows: graph.listHotRows(text, limit, txns)}
	})
}

func analyzeLocks(ctx context.Context, client *admin.Client, summarize func(*waitGraph, txnSet) *Contention) *Contention {
	client = client.WithFailFast()
	graph, coverage := readWaitGraph(ctx, client)
	txns := txnSet{}
	contention := summarize(graph, txns)
	coverage.coordinatorError = txns.describeTxns(ctx, client)
	contention.Coverage = coverage
	return contention
}

func (g *waitGraph) summarizeContention(limit int, txns txnSet) *Contention {
	roots := g.listRootBlockers()
	chains := slices.DeleteFunc(slices.Clone(roots), func(root RootBlocker) bool { return root.Depth == 1 })
	return &Contention{
		WaiterCount: len(g.waits), RowCount: len(g.locks), RootBlockerCount: len(roots), HotRows: g.listHotRows(model.TextSearch{}, limit, txns),
		RootBlockers:  selectTopRoots(roots, limit, txns, func(root RootBlocker) int { return root.BlockedCount }),
		DeepestChains: selectTopRoots(chains, limit, txns, func(root RootBlocker) int { return root.Depth }),
	}
}

func (g *waitGraph) listHotRows(text model.TextSearch, limit int, txns txnSet) []HotRow {
	locks := slices.DeleteFunc(slices.Clone(g.locks), func(lock *lockVertex) bool { return !text.MatchesText(lock.Key) })
	slices.SortFunc(locks, func(left, right *lockVertex) int { return cmp.Compare(right.waiterCount, left.waiterCount) })
	if len(locks) > limit { // Most locks have one waiter, and ordering those by age would dominate the cost.
		minWaiterCount := locks[limit-1].waiterCount
		locks = slices.DeleteFunc(locks, func(lock *lockVertex) bool { return lock.waiterCount < minWaiterCount })
	}
	slices.SortFunc(locks, func(left, right *lockVertex) int {
		return cmp.Or(cmp.Compare(right.waiterCount, left.waiterCount),
			cmp.Compare(left.oldestWaiter.Since, right.oldestWaiter.Since))
	})
	rows := []HotRow{}
	for _, lock := range locks[:min(len(locks), limit)] {
		rows = append(rows, HotRow{
			Row: makeRow(lock.page.Shard, lock.Key), WaiterCount: lock.waiterCount, HolderCount: lock.HolderCount,
			LongestWaitSeconds: lock.getAgeSeconds(lock.oldestWaiter), RootBlockers: txns.addTxns(g.findRoots(lock)),
		})
	}
	return rows
}

func (g *waitGraph) listRootBlockers() []RootBlocker {
	roots := []RootBlocker{}
	for id, locks := range g.rootLocks {
		root := RootBlocker{Txn: &Txn{ID: id}}
		for lock, depth := range g.traverseLocks((*lockVertex).getBlockedLocks, locks...) {
			root.BlockedCount += lock.waiterCount
			root.Depth, root.DeepestWaiter = depth, lock.newestWaiter.Txn
		}
		roots = append(roots, root)
	}
	return roots
}

// selectTopRoots sorts roots by descending score, and adds the first limit to txns.
func selectTopRoots(roots []RootBlocker, limit int, txns txnSet, getScore func(RootBlocker) int) []RootBlocker {
	slices.SortFunc(roots, func(left, right RootBlocker) int {
		return cmp.Or(cmp.Compare(getScore(right), getScore(left)), left.Txn.ID.Compare(right.Txn.ID))
	})
	roots = roots[:min(len(roots), limit)]
	for index := range roots {
		roots[index].Txn = txns.addTxn(roots[index].Txn.ID)
	}
	return roots
}

// FormatSummary returns the totals in one line.
func (c *Contention) FormatSummary() string {
	summary := fmt.Sprintf("Waiting transactions: %d. Contended rows: %d. Root blockers: %d.",
		c.WaiterCount, c.RowCount, c.RootBlockerCount)
	switch {
	case len(c.UnreadShards) == 0:
		return summary
	case c.hasReadShard:
		return fmt.Sprintf("%s These totals omit %d shards.", summary, len(c.UnreadShards))
	default:
		return "Waiting transactions: unknown. No shard could be read."
	}
}

// WriteText writes the report for a terminal.
func (c *Contention) WriteText(output io.Writer) error {
	t := newTable(output)
	fmt.Fprintln(t, c.FormatSummary())
	if len(c.HotRows) > 0 {
		fmt.Fprintln(t, "\nHottest rows")
		t.writeRow("WAITERS", "LONGEST WAIT", "SHARD", "KEY", "ROOT BLOCKER")
	}
	for _, row := range c.HotRows {
		t.writeRow(row.WaiterCount, FormatSeconds(row.LongestWaitSeconds),
			row.Shard, QuoteText(row.Key), FormatTxns(row.RootBlockers))
	}
	writeRootBlockers(t, "Root blockers", c.RootBlockers)
	writeRootBlockers(t, "Deepest chains", c.DeepestChains)
	return t.Flush()
}

func writeRootBlockers(t table, title string, roots []RootBlocker) {
	if len(roots) > 0 {
		fmt.Fprintf(t, "\n%s\n", title)
		t.writeRow("BLOCKED", "DEPTH", "DEEPEST WAITER", "ROOT BLOCKER")
	}
	for _, root := range roots {
		t.writeRow(root.BlockedCount, root.Depth, root.DeepestWaiter, root.Txn)
	}
}
