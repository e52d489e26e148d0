package admin

import (
	"context"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const (
	describeTxnsPath = "/api/v1/transactions/describe"
	listTxnsPath     = "/api/v1/transactions/list"
	cancelTxnPath    = "/api/v1/transactions/cancel"

	// maxTxnsPerRequest keeps a request under maxRequestBytes, and maxTxnsPerVisit bounds the work on an event loop.
	maxTxnsPerRequest = 4096
	maxTxnsPerVisit   = 128
)

// CancelResult says how a transaction ended after a request to cancel it.
type CancelResult struct {
	WasOpen bool `json:"was_open"`
	// Outcome is not OutcomeCanceled if a commit, a deadlock or a fault came first.
	Outcome model.Outcome `json:"outcome"`
}

// DescribeTxns returns the state of those of ids that are open on node, in no particular order.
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

// ListTxns returns what query selects on each event loop of node, in no particular order.
func (c *Client) ListTxns(ctx context.Context, node model.NodeID, query coordinator.TxnQuery) ([]coordinator.TxnDescription, error) {
	return postQuery[[]coordinator.TxnDescription](ctx, c, node, listTxnsPath, query)
}

// CancelTxn asks node to cancel a transaction that it coordinates, and waits until that has ended.
func (c *Client) CancelTxn(ctx context.Context, node model.NodeID, id model.TxnID) (CancelResult, error) {
	return postQuery[CancelResult](ctx, c, node, cancelTxnPath, id)
}

func (s *Server) listTxns(ctx context.Context, query coordinator.TxnQuery) ([]coordinator.TxnDescription, error) {
	descriptions := []coordinator.TxnDescription{}
	if err := s.node.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		descriptions = append(descriptions, loopEngine.Coordinator().ListTxns(query)...)
	}); err != nil {
		return nil, err
	}
	return descriptions, nil
}

func (s *Server) describeTxns(ctx context.Context, ids []model.TxnID) ([]coordinator.TxnDescription, error) {
	descriptions := []coordinator.TxnDescription{}
	if err := s.visitOpenTxns(ctx, ids, func(_ uint32, description coordinator.TxnDescription) {
		descriptions = append(descriptions, description)
	}); err != nil {
		return nil, err
	}
	return descriptions, nil
}

// visitOpenTxns searches all event loops, because a resumed transaction is not on the loop that its ID names.
func (s *Server) visitOpenTxns(ctx context.Context, ids []model.TxnID, visit func(loopIndex uint32, txn coordinator.TxnDescription)) error {
	for batch := range slices.Chunk(ids, maxTxnsPerVisit) {
		if err := s.node.VisitEngines(ctx, func(loop *eventloop.Loop, loopEngine *engine.Engine) {
			for _, id := range batch {
				if description := loopEngine.Coordinator().DescribeTxn(id); description.State != coordinator.StateEnded {
					visit(uint32(loop.Context.LoopIndex), description)
				}
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) cancelTxn(ctx context.Context, id model.TxnID) (CancelResult, error) {
	s.logger.Info("operator requested cancel", "txn", id)
	var loopIndex, resumeCount uint32
	if err := s.visitOpenTxns(ctx, []model.TxnID{id}, func(index uint32, txn coordinator.TxnDescription) {
		if txn.ResumeCount >= resumeCount {
			loopIndex, resumeCount = index, txn.ResumeCount
		}
	}); err != nil {
		return CancelResult{}, err
	}
	ended := make(chan model.Outcome, 1)
	err := s.node.VisitEngine(ctx, loopIndex, func(loopEngine *engine.Engine) {
		loopEngine.CancelTxn(id, func(outcome model.Outcome) { ended <- outcome })
	})
	if err != nil {
		return CancelResult{}, err
	}
	select {
	case <-ctx.Done():
		return CancelResult{}, ctx.Err()
	case outcome := <-ended:
		return CancelResult{WasOpen: outcome != model.OutcomeOpen, Outcome: outcome}, nil
	}
}
