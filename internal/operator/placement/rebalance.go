package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Rebalance spreads replicas and leaders evenly over the nodes that are not drained.
func (o *Operator) Rebalance(ctx context.Context) (*View, error) {
	return o.rebalanceOnto(ctx, o.cluster.Nodes)
}

// rebalanceOnto makes nodes the node list, if that is safe, and moves the shards to match it.
func (o *Operator) rebalanceOnto(ctx context.Context, nodes []config.Node) (*View, error) {
	activeNodes := listActiveNodes(o.cluster.ReviseNodes(nodes))
	view, err := o.requirePrecondition(ctx,
		func(view *View) error { return cmp.Or(view.checkNodesRun(activeNodes), view.checkLeaders()) })
	if err != nil {
		return nil, err
	}
	if err := view.checkShards("would lose a replica", func(shard *shardView) bool {
		return len(activeNodes) < min(len(shard.Desired), config.ReplicationFactor)
	}); err != nil {
		return nil, fmt.Errorf("%w: with %d active nodes, %w; add a node first", ErrInvalidRequest, len(activeNodes), err)
	}
	if err := o.publishNodes(ctx, view, nodes); err != nil {
		return nil, err
	}
	planned := o.planMoves(view, activeNodes)
	isFinished := make([]bool, len(planned))
	if _, err := o.pollCluster(ctx,
		func(view *View) error { return o.advanceMoves(ctx, view, planned, isFinished) }); err != nil {
		return nil, err
	}
	return o.WaitUntilHealthy(ctx)
}

// planMoves starts from the desired replicas, so that the moves of an interrupted run are kept.
func (o *Operator) planMoves(view *View, activeNodes []model.NodeID) Assignment {
	planned := make(Assignment, len(view.shards))
	for shard := range view.shards {
		planned[shard] = view.shards[shard].Desired
	}
	if !o.cluster.HasInitialNodeList() {
		planned = Plan(planned, activeNodes)
	}
	copyCount, handoverCount := 0, 0
	for shard, replicas := range planned {
		copyCount += len(subtractNodes(replicas, view.shards[shard].Voters))
		if replicas[0] != view.shards[shard].Leader {
			handoverCount++
		}
	}
	o.printProgress("plan: copy %d replicas and move %d leaders", copyCount, handoverCount)
	return planned
}

// advanceMoves requests the moves of the first unfinished shards. It returns nil once all are finished.
func (o *Operator) advanceMoves(ctx context.Context, view *View, planned Assignment, isFinished []bool) error {
	unfinishedCount := 0
	var lastFailure error
	for index, desired := range planned {
		shard := &view.shards[index]
		isFinished[index] = isFinished[index] || shard.isPlacedOn(desired)
		if isFinished[index] {
			continue
		}
		unfinishedCount++
		if unfinishedCount <= o.options.MaxConcurrentMoves && shard.Leader != 0 && !slices.Equal(shard.Desired, desired) {
			lastFailure = cmp.Or(o.client.MoveShard(ctx, shard.Leader, shard.Shard, desired), lastFailure)
		}
	}
	if unfinishedCount == 0 {
		return nil
	}
	return errors.Join(
		fmt.Errorf("%d shards remain to be moved (first: shard %d)", unfinishedCount, slices.Index(isFinished, false)),
		view.checkNodesRun(listActiveNodes(o.cluster)), lastFailure)
}
