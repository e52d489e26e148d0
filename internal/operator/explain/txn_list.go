package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// TxnList is a selection of open transactions.
type TxnList struct {
	Txns []ListedTxn `json:"transactions"`
	Coverage
}

// ListedTxn is an element of a TxnList.
type ListedTxn struct {
	*Txn
	// BlockedCount includes the transactions that wait for it through others. It omits the unread shards.
	BlockedCount int `json:"blocked_count"`
}

// ListTxns returns the transactions that query selects among those of all nodes.
func ListTxns(ctx context.Context, client *admin.Client, query coordinator.TxnQuery) *TxnList {
	client = client.WithFailFast()
	graph, coverage := readWaitGraph(ctx, client)
	results := queryNodes(ctx, client, func(ctx context.Context, node model.NodeID) ([]coordinator.TxnDescription, error) {
		return client.ListTxns(ctx, node, query)
	})
	coverage.coordinatorError = joinNodeErrors(results)
	txns := []ListedTxn{}
	for _, result := range results {
		for index := range result.value {
			txns = append(txns, ListedTxn{Txn: (*Txn)(&result.value[index])})
		}
	}
	slices.SortFunc(txns, func(left, right ListedTxn) int {
		if query.IsIdleOnly {
			return cmp.Compare(right.StateSeconds, left.StateSeconds)
		}
		return cmp.Or(cmp.Compare(left.Begin, right.Begin), left.ID.Compare(right.ID))
	})
	txns = txns[:min(len(txns), query.Limit)]
	graph.countBlocked(txns)
	return &TxnList{txns, coverage}
}

func (g *waitGraph) countBlocked(txns []ListedTxn) {
	heldLocks := map[model.TxnID][]*lockVertex{}
	for _, lock := range g.locks {
		for _, holder := range lock.Holders {
			heldLocks[holder.Txn] = append(heldLocks[holder.Txn], lock)
		}
	}
	for index := range txns {
		txn := &txns[index]
		for lock := range g.traverseLocks((*lockVertex).getBlockedLocks, heldLocks[txn.ID]...) {
			txn.BlockedCount += lock.waiterCount
			if g.waits[txn.ID].lock == lock { // An upgrader does not block itself.
				txn.BlockedCount--
			}
		}
	}
}

// ListBlockingTxns returns the limit root blockers that block the most transactions, among those whose label matches label.
func ListBlockingTxns(ctx context.Context, client *admin.Client, label model.TextSearch, limit int) *TxnList {
	client = client.WithFailFast()
	graph, coverage := readWaitGraph(ctx, client)
	roots, described := graph.listRootBlockers(), txnSet{}
	roots = selectTopRoots(roots, len(roots), described, func(root RootBlocker) int { return root.BlockedCount })
	coverage.coordinatorError = described.describeTxns(ctx, client)
	txns := []ListedTxn{}
	for _, root := range roots {
		if len(txns) < limit && root.Txn.State != coordinator.StateEnded && label.MatchesText(root.Txn.Label) {
			txns = append(txns, ListedTxn{root.Txn, root.BlockedCount})
		}
	}
	return &TxnList{txns, coverage}
}

// formatColumns returns the label, the state, and the times in that state and since the begin.
func (t *Txn) formatColumns() [4]string {
	if !t.IsOpen() {
		return [...]string{unknownValue, string(t.State), unknownValue, unknownValue}
	}
	return [...]string{QuoteText(t.Label), string(t.State), FormatSeconds(t.StateSeconds), FormatSeconds(t.OpenSeconds)}
}

// WriteText writes the list for a terminal.
func (l *TxnList) WriteText(output io.Writer) error {
	t := newTable(output)
	if len(l.Txns) == 0 {
		fmt.Fprintln(t, "No transaction found.")
	} else {
		t.writeRow("TRANSACTION", "LABEL", "STATE", "FOR", "OPEN", "BLOCKS")
	}
	for _, txn := range l.Txns {
		columns := txn.formatColumns()
		t.writeRow(txn.ID, strings.Join(columns[:], "\t"), txn.BlockedCount)
	}
	return t.Flush()
}
