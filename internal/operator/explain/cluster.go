// Package explain answers an operator's questions about a running cluster. It collects
// pages from the nodes' admin ports, and merges and analyzes them in the calling process.
package explain

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	maxConcurrentNodes = 64
	// nodeTimeout is how long a node may delay a query of all nodes.
	nodeTimeout = 3 * time.Second
)

// nodeResult is one node's answer, or the reason that it has none.
type nodeResult[T any] struct {
	node  model.NodeID
	value T
	err   error
}

// queryNodes calls query for all nodes in parallel, and returns the results in configuration order.
func queryNodes[T any](
	ctx context.Context, client *admin.Client, query func(context.Context, model.NodeID) (T, error),
) []nodeResult[T] {
	nodes := client.GetCluster().Nodes
	results := make([]nodeResult[T], len(nodes))
	runParallel(len(nodes), func(index int) {
		ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
		defer cancel()
		value, err := query(ctx, nodes[index].ID)
		results[index] = nodeResult[T]{nodes[index].ID, value, err}
	})
	return results
}

func runParallel(taskCount int, runTask func(index int)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentNodes)
	for index := range taskCount {
		group.Go(func() error {
			runTask(index)
			return nil
		})
	}
	_ = group.Wait()
}

// newShardsError returns an error that lists the shards with problem, or nil if there are none.
func newShardsError(problem string, shards []model.ShardID) error {
	if len(shards) == 0 {
		return nil
	}
	return fmt.Errorf("%s: %s", problem, formatShards(shards))
}
