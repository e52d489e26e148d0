package explain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// stateUnknown is the state of a transaction whose coordinator did not respond.
const stateUnknown coordinator.TxnState = "unknown"

// maxSearchedTxns bounds the IDs that a search for resumed transactions sends to all nodes together.
const maxSearchedTxns = 100_000

// Txn is a transaction in a report.
type Txn coordinator.TxnDescription

// IsOpen reports whether a coordinator has described the transaction. Otherwise only ID and State are set.
func (t *Txn) IsOpen() bool { return t.State != coordinator.StateEnded && t.State != stateUnknown }

// String returns the ID, label, state and age of the transaction.
func (t *Txn) String() string {
	if !t.IsOpen() {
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

// describeTxns asks the node that each ID names. A transaction that is not open there may have been
// resumed elsewhere, so it then asks all nodes for the oldest of those.
func (s txnSet) describeTxns(ctx context.Context, client *admin.Client) error {
	idsByNode := map[model.NodeID][]model.TxnID{}
	for id := range s {
		node, _ := model.SplitCoordinatorID(id.Coordinator)
		idsByNode[node] = append(idsByNode[node], id)
		*s[id] = Txn{ID: id, State: stateUnknown}
	}
	results := s.askNodes(ctx, client, func(node model.NodeID) []model.TxnID { return idsByNode[node] })
	missing := slices.DeleteFunc(slices.SortedFunc(maps.Keys(s), model.TxnID.Compare), s.isDescribed)
	searched := missing[:min(len(missing), maxSearchedTxns/len(results))]
	searchErr := joinNodeErrors(s.askNodes(ctx, client, func(model.NodeID) []model.TxnID { return searched }))
	for index := range results {
		result := &results[index]
		notFound := slices.DeleteFunc(idsByNode[result.node], s.isDescribed)
		if len(notFound) == 0 {
			result.err = nil
		}
		for _, id := range notFound {
			if result.err == nil {
				s[id].State = coordinator.StateEnded
			}
		}
	}
	// Without its first node, only the answers of all others show that a transaction has ended.
	unlisted := slices.DeleteFunc(searched, func(id model.TxnID) bool { return s.isDescribed(id) || hasListedOrigin(client, id) })
	if len(unlisted) > 0 && searchErr != nil {
		return searchErr
	}
	for _, id := range unlisted {
		s[id].State = coordinator.StateEnded
	}
	return joinNodeErrors(results)
}

// hasListedOrigin is false if the node on which id began has been removed.
func hasListedOrigin(client *admin.Client, id model.TxnID) bool {
	origin, _ := model.SplitCoordinatorID(id.Coordinator)
	_, isListed := client.GetCluster().FindNode(origin)
	return isListed
}

func (s txnSet) isDescribed(id model.TxnID) bool { return s[id].State != stateUnknown }

// askNodes keeps, for each transaction that is open, the description from its latest coordinator.
func (s txnSet) askNodes(
	ctx context.Context, client *admin.Client, listIDs func(model.NodeID) []model.TxnID,
) []nodeResult[[]coordinator.TxnDescription] {
	results := queryNodes(ctx, client, func(ctx context.Context, node model.NodeID) ([]coordinator.TxnDescription, error) {
		return client.DescribeTxns(ctx, node, listIDs(node))
	})
	for _, result := range results {
		for _, description := range result.value {
			if txn := s.addTxn(description.ID); description.ResumeCount >= txn.ResumeCount {
				*txn = Txn(description)
			}
		}
	}
	return results
}

// CancelTxn finds the current coordinator of id, and cancels the transaction there.
func CancelTxn(ctx context.Context, client *admin.Client, id model.TxnID) (admin.CancelResult, error) {
	txns := txnSet{}
	results := txns.askNodes(ctx, client.WithFailFast(), func(model.NodeID) []model.TxnID { return []model.TxnID{id} })
	if txns.addTxn(id).Node == 0 && !hasListedOrigin(client, id) {
		return admin.CancelResult{}, joinNodeErrors(results)
	}
	origin, _ := model.SplitCoordinatorID(id.Coordinator)
	return client.CancelTxn(ctx, cmp.Or(txns.addTxn(id).Node, origin), id)
}
