package recoveryplan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// Errors that end a Run. Its shards may then stay sealed until another run.
var (
	ErrOvertaken = errors.New("another recovery has overtaken this one")
	ErrChanged   = errors.New("the replicas have changed since the plan was made")
)

// Run applies a Plan. The caller repeats ListRequests and HandleReport, in any order and with any losses, until no request is left.
type Run struct {
	printed *Plan
	survey  Survey
	// unsealed has the seals that each node has yet to confirm.
	unsealed map[model.NodeID][]Seal
	// orders is nil until all survivors are sealed. It then has those that each source has yet to confirm.
	orders map[model.NodeID][]Order
	final  *Plan
}

// NewRun requires that the operator has accepted the loss of plan.
func NewRun(plan *Plan) *Run {
	r := &Run{printed: plan, survey: plan.survey, unsealed: map[model.NodeID][]Seal{}}
	r.survey.Reports = maps.Clone(r.survey.Reports)
	for _, planned := range plan.Shards {
		for _, node := range plan.ListSurvivors() {
			if node == planned.Source || !seededbug.IsActive(seededbug.SealOnlySource) {
				r.unsealed[node] = append(r.unsealed[node], Seal{planned.Shard, planned.candidates})
			}
		}
	}
	return r
}

// ListRequests returns the pending request of each node.
func (r *Run) ListRequests() map[model.NodeID]*Request {
	requests := map[model.NodeID]*Request{}
	for node, seals := range r.unsealed {
		requests[node] = &Request{Generation: r.printed.Generation, Seals: slices.Clone(seals)}
	}
	for node, orders := range r.orders {
		requests[node] = &Request{Generation: r.printed.Generation, Orders: slices.Clone(orders)}
	}
	return requests
}

// GetFinalPlan returns the plan from the logs of the sealed replicas, or nil before all are sealed.
func (r *Run) GetFinalPlan() *Plan { return r.final }

// HandleReport takes the reply of node to a request that followed the previous reply of that node.
func (r *Run) HandleReport(node model.NodeID, report *NodeReport) (err error) {
	number, byShard := r.printed.Generation, map[model.ShardID]ShardReport{}
	for _, stored := range report.Shards {
		byShard[stored.Shard] = stored
	}
	if seals := r.unsealed[node]; seals != nil {
		for _, seal := range seals {
			if stored := byShard[seal.Shard]; max(stored.Seal, stored.Generation.Number) > number {
				return fmt.Errorf("shard %d on node %d: %w", seal.Shard, node, ErrOvertaken)
			}
		}
		if slices.ContainsFunc(seals, func(seal Seal) bool { return byShard[seal.Shard].Seal != number }) {
			return nil
		}
		r.survey.Reports[node] = report
		if delete(r.unsealed, node); len(r.unsealed) == 0 {
			return r.makeOrders()
		}
		return nil
	}
	remaining := slices.DeleteFunc(r.orders[node], func(order Order) bool {
		stored := byShard[order.Shard]
		if stored.Seal != number && stored.Generation.Number != number {
			err = fmt.Errorf("shard %d on node %d: %w", order.Shard, node, ErrOvertaken)
		}
		return stored.Generation.Number == number
	})
	if len(remaining) == 0 {
		delete(r.orders, node)
	} else {
		r.orders[node] = remaining
	}
	return err
}

// makeOrders repeats the choice of each source, because a replica may have received entries before its seal.
func (r *Run) makeOrders() error {
	number, shards := r.printed.Generation, r.survey.groupByShard()
	final, orders := &Plan{Generation: number, survey: r.survey}, map[model.NodeID][]Order{}
	for _, printed := range r.printed.Shards {
		planned, err := shards[printed.Shard].buildPlan(number, printed.History.Cluster)
		if err != nil {
			return err
		}
		// The possible loss that the operator has accepted includes any that a later watermark proves.
		isWorse := planned.Loss > printed.Loss && (printed.Loss < LossPossible || planned.Loss == LossTotal)
		if isWorse || !slices.Contains(printed.candidates, planned.Source) {
			return fmt.Errorf("shard %d: %w", printed.Shard, ErrChanged)
		}
		final.Shards = append(final.Shards, planned)
	}
	final.addOtherShards(shards)
	for _, planned := range final.Shards {
		orders[planned.Source] = append(orders[planned.Source], planned.Order)
	}
	r.final, r.orders = final, orders
	return nil
}
