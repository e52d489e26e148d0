package admin

import (
	"context"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

const (
	describeTxnsPath = "/api/v1/transactions/describe"
	cancelTxnPath    = "/api/v1/transactions/cancel"

	// maxTxnsPerRequest keeps a request under maxRequestBytes, and maxTxnsPerVisit bounds the work on an event loop.
	maxTxnsPerRequest  = 4096
	maxTxnsPerVisit    = 128
	cancelPollInterval = 2 * time.Millisecond
)

// CancelResult says how a transaction ended after a request to cancel it.
type CancelResult struct {
	WasOpen bool `json:"was_open"`
	// Outcome is not OutcomeCanceled if a commit, a deadlock or a fault came first.
	Outcome model.Outcome `json:"outcome"`
}

// DescribeTxns returns the state of transactions that node coordinates, in no particular order.
func (c *Client) DescribeTxns(
	ctx context.Context, node model.NodeID, ids []model.TxnID,
) (descriptions []coordinator.TxnDescription, err error) {
	for batch := range slices.Chunk(ids, maxTxnsPerRequest) {
		described, err := postQuery[[]coordinator.TxnDescription](ctx, c, node, describeTxnsPath, batch)
		if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, described...)
	}
	return descriptions, nil
}

// CancelTxn asks the coordinator of id to cancel it, and waits until it has ended.
func (c *Client) CancelTxn(ctx context.Context, id model.TxnID) (CancelResult, error) {
	node, _ := model.SplitCoordinatorID(id.Coordinator)
	return postQuery[CancelResult](ctx, c, node, cancelTxnPath, id)
}

func (s *Server) describeTxns(ctx context.Context, ids []model.TxnID) ([]coordinator.TxnDescription, error) {
	idsByLoop := map[uint32][]model.TxnID{}
	for _, id := range ids {
		_, loopIndex := model.SplitCoordinatorID(id.Coordinator)
		idsByLoop[loopIndex] = append(idsByLoop[loopIndex], id)
	}
	descriptions := make([]coordinator.TxnDescription, 0, len(ids))
	for loopIndex, loopIDs := range idsByLoop {
		for batch := range slices.Chunk(loopIDs, maxTxnsPerVisit) {
			err := s.node.VisitEngine(ctx, loopIndex, func(loopEngine *engine.Engine) {
				for _, id := range batch {
					descriptions = append(descriptions, loopEngine.Coordinator().DescribeTxn(id))
				}
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return descriptions, nil
}

// cancelTxn makes the Cancel record durable first, so that no CANCELED outcome lacks its evidence.
func (s *Server) cancelTxn(ctx context.Context, id model.TxnID) (CancelResult, error) {
	s.logger.Info("operator requested cancel", "txn", id)
	_, loopIndex := model.SplitCoordinatorID(id.Coordinator)
	started := make(chan func() model.Outcome, 1)
	err := s.node.VisitEngine(ctx, loopIndex, func(loopEngine *engine.Engine) {
		loopEngine.Shards().RecordCancel(id, func() { started <- loopEngine.Coordinator().CancelTxn(id) })
	})
	if err != nil {
		return CancelResult{}, err
	}
	select {
	case <-ctx.Done():
		return CancelResult{}, ctx.Err()
	case getOutcome := <-started:
		if getOutcome == nil {
			return CancelResult{}, nil
		}
		return s.waitForOutcome(ctx, loopIndex, getOutcome)
	}
}

func (s *Server) waitForOutcome(ctx context.Context, loopIndex uint32, getOutcome func() model.Outcome) (CancelResult, error) {
	for {
		var outcome model.Outcome
		if err := s.node.VisitEngine(ctx, loopIndex, func(*engine.Engine) { outcome = getOutcome() }); err != nil {
			return CancelResult{}, err
		}
		if outcome != model.OutcomeOpen {
			return CancelResult{WasOpen: true, Outcome: outcome}, nil
		}
		time.Sleep(cancelPollInterval)
	}
}
