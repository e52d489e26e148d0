package chaos

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	pollPeriod    = 20 * time.Millisecond
	statusTimeout = time.Second
)

// listAvailableShards returns the shards that keep a majority of their replicas without faultyNodes.
func (i *injector) listAvailableShards(faultyNodes []model.NodeID) map[model.ShardID]bool {
	shards := map[model.ShardID]bool{}
	for shard := range model.ShardID(i.cluster.Config.ShardCount) {
		replicas := i.cluster.Config.GetInitialReplicas(shard)
		if 2*len(excludeNodes(replicas, faultyNodes)) > len(replicas) {
			shards[shard] = true
		}
	}
	return shards
}

// measureFailover returns the time until every shard that keeps a majority is served by a node
// other than faultyNodes, or by any node once isHealed. It returns 0 if there is no such shard.
func (i *injector) measureFailover(ctx context.Context, faultyNodes []model.NodeID, isHealed *atomic.Bool) Milliseconds {
	start := time.Now()
	unservedShards := i.listAvailableShards(faultyNodes)
	if len(unservedShards) == 0 {
		return 0
	}
	err := pollUntil(ctx, func() bool {
		if isHealed.Load() {
			faultyNodes = nil
		}
		for _, id := range excludeNodes(i.cluster.ListNodeIDs(), faultyNodes) {
			servingShards, _ := i.getServingShards(ctx, id) // a node that does not answer serves nothing
			for _, shard := range servingShards {
				delete(unservedShards, shard)
			}
		}
		return len(unservedShards) == 0
	})
	if err != nil {
		return 0
	}
	return roundUpToMilliseconds(time.Since(start))
}

func (i *injector) getServingShards(ctx context.Context, id model.NodeID) ([]model.ShardID, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := i.adminClient.GetNodeStatus(ctx, id)
	return status.ServingShards, err
}

func pollUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if err := sleepFor(ctx, pollPeriod); err != nil {
			return err
		}
	}
	return nil
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
