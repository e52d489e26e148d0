package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

// Rebalance spreads replicas evenly over the nodes that are not drained, and gives each shard the configured number. The nodes then spread the leaders.
func (o *Operator) Rebalance(ctx context.Context) (*View, error) {
	return o.rebalanceOnto(ctx, o.cluster.Nodes)
}

// rebalanceOnto makes nodes the node list, if that is safe, and moves the shards to match it.
func (o *Operator) rebalanceOnto(ctx context.Context, nodes []config.Node) (*View, error) {
	revised := o.cluster.ReviseNodes(nodes)
	activeNodes := listActiveNodes(revised)
	view, err := o.requirePrecondition(ctx,
		func(view *View) error { return cmp.Or(view.checkNodesRun(activeNodes), view.checkLeaders()) })
	if err != nil {
		return nil, err
	}
	if err := view.checkShards("would lose a replica", func(shard *shardView) bool {
		return len(activeNodes) < min(len(shard.Desired), revised.GetReplicationFactor())
	}); err != nil {
		return nil, fmt.Errorf("%w: with %d active nodes, %w; add a node first", ErrInvalidRequest, len(activeNodes), err)
	}
	if err := revised.CheckNodesSuffice(); err != nil {
		return nil, fmt.Errorf("%w: %w; add a node first", ErrInvalidRequest, err)
	}
	current := view.getDesiredAssignment() // keeps the moves of an interrupted run
	planned, list := Plan(current, revised), revised.GetNodeList()
	// Nodes refuse an operator's moves under the initial node list, and take another number of replicas only with a new revision.
	isRefused := revised.HasInitialNodeList() && !slices.EqualFunc(planned, current, slices.Equal)
	if isRefused || view.hasOtherReplicationFactor(revised) {
		list.Revision = o.cluster.Revision + 1
	}
	if err := o.publishList(ctx, view, list); err != nil {
		return nil, err
	}
	o.printPlan(view, planned)
	if err := o.runMoves(ctx, planned); err != nil {
		return nil, err
	}
	return o.WaitUntilHealthy(ctx)
}

// runMoves returns once all shards are placed as planned. It fails if a target keeps a sealed replica for preconditionTimeout.
// It does not fail earlier, because the contact with a recovered shard can end a seal.
func (o *Operator) runMoves(ctx context.Context, planned Assignment) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isFinished, unsealedTime := make([]bool, len(planned)), time.Now()
	_, err := o.pollCluster(ctx, func(view *View) error {
		sealErr := view.checkNoSealedReplica(planned)
		if sealErr == nil {
			unsealedTime = time.Now()
		} else if time.Since(unsealedTime) > preconditionTimeout {
			cancel(fmt.Errorf("the moves were stopped after %v with a sealed replica", preconditionTimeout))
		}
		return cmp.Or(sealErr, o.advanceMoves(ctx, view, planned, isFinished))
	})
	return err
}

// hasOtherReplicationFactor reports whether a node or a shard has another number of replicas than cluster.
func (v *View) hasOtherReplicationFactor(cluster *config.Cluster) bool {
	return slices.ContainsFunc(v.shards, func(shard shardView) bool { return len(shard.Desired) != cluster.GetReplicaCount() }) ||
		slices.ContainsFunc(v.nodes, func(node nodeView) bool {
			return node.err == nil && node.placement.ReplicationFactor != cluster.GetReplicationFactor()
		})
}

func (v *View) getDesiredAssignment() Assignment {
	assignment := make(Assignment, len(v.shards))
	for shard := range v.shards {
		assignment[shard] = v.shards[shard].Desired
	}
	return assignment
}

func (o *Operator) printPlan(view *View, planned Assignment) {
	copyCount, reducedCount := 0, 0
	for shard, replicas := range planned {
		copyCount += len(subtractNodes(replicas, view.shards[shard].Voters))
		if len(replicas) < len(view.shards[shard].Desired) {
			reducedCount++
		}
	}
	o.printProgress("plan: copy %d replicas", copyCount)
	if reducedCount > 0 {
		o.printProgress("plan: reduce %d shards to %d replicas", reducedCount, o.cluster.GetReplicaCount())
	}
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
		isDue := unfinishedCount <= o.options.MaxConcurrentMoves && shard.Leader != 0 && !slices.Equal(shard.Desired, desired)
		if isDue && view.checkNodesRun(desired) == nil { // a move to a dead node would undo the leader's rebuild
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
