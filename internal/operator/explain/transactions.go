package explain

import (
	"context"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// stateUnknown is the state of a transaction whose coordinator did not respond.
const stateUnknown coordinator.TxnState = "unknown"

// Txn is a transaction in a report.
type Txn coordinator.TxnDescription

// String returns the ID, label, state and age of the transaction.
func (t *Txn) String() string {
	if t.State == coordinator.StateEnded || t.State == stateUnknown {
		return fmt.Sprintf("%s (%s)", t.ID, t.State)
	}
	return fmt.Sprintf("%s %s (%s, open %s)", t.ID, QuoteText(t.Label), t.State, FormatSeconds(t.OpenSeconds))
}

// FormatTxns returns the first of txns and the number of others.
func FormatTxns(txns []*Txn) string {
	switch len(txns) {
	case 0:
		return "none"
	case 1:
		return txns[0].String()
	default:
		return fmt.Sprintf("%s and %d more", txns[0], len(txns)-1)
	}
}

// txnSet collects the transactions that a report names, so that each coordinator is asked once.
type txnSet map[model.TxnID]*Txn

// addTxn returns the transaction that describeTxns will fill in.
func (s txnSet) addTxn(id model.TxnID) *Txn {
	if s[id] == nil {
		s[id] = &Txn{ID: id, State: stateUnknown}
	}
	return s[id]
}

func (s txnSet) addTxns(ids []model.TxnID) []*Txn {
	txns := make([]*Txn, len(ids))
	for index, id := range ids {
		txns[index] = s.addTxn(id)
	}
	return txns
}

func (s txnSet) describeTxns(ctx context.Context, client *admin.Client) error {
	idsByNode := map[model.NodeID][]model.TxnID{}
	for id := range s {
		node, _ := model.SplitCoordinatorID(id.Coordinator)
		idsByNode[node] = append(idsByNode[node], id)
	}
	results := queryNodes(ctx, client, func(ctx context.Context, node model.NodeID) ([]coordinator.TxnDescription, error) {
		return client.DescribeTxns(ctx, node, idsByNode[node])
	})
	for _, result := range results {
		for _, description := range result.value {
			*s.addTxn(description.ID) = Txn(description)
		}
	}
	return joinNodeErrors(results)
}
