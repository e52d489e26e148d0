package placement

import (
	"context"
	"errors"
	"fmt"
)

// CreateCluster creates the shards of a new cluster, or those that an interrupted call has left, and waits until they are healthy.
// It fails if all shards exist, so that it cannot become a step of every deployment.
func (o *Operator) CreateCluster(ctx context.Context) (*View, error) {
	hasRequested := false
	if _, err := o.pollCluster(ctx, func(view *View) error {
		if err := view.checkNodesRun(o.cluster.ListNodeIDs()); err != nil {
			return err
		}
		missingCount, err := o.client.CreateMissingShards(ctx)
		hasRequested = hasRequested || missingCount > 0
		if err == nil && missingCount > 0 {
			return fmt.Errorf("%d of %d shards are being created", missingCount, o.cluster.ShardCount)
		}
		return err
	}); err != nil {
		return nil, err
	}
	if !hasRequested {
		return nil, errors.New("the cluster has already been created; nothing was changed")
	}
	return o.WaitUntilHealthy(ctx)
}
