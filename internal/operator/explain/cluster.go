// Package explain answers an operator's questions about a running cluster. It collects
// pages from the nodes' admin ports, and merges and analyzes them in the calling process.
package explain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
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
		value, err := query(ctx, nodes[index].ID)
		results[index] = nodeResult[T]{nodes[index].ID, value, err}
	})
	return results
}

func runParallel(taskCount int, runTask func(index int)) {
	var tasks sync.WaitGroup
	for index := range taskCount {
		tasks.Go(func() { runTask(index) })
	}
	tasks.Wait()
}

// joinNodeErrors returns an error with the first failure in results and the IDs of all failed nodes, or nil.
func joinNodeErrors[T any](results []nodeResult[T]) (firstError error) {
	var failedNodes []model.NodeID
	for index := range results {
		if result := &results[index]; result.err != nil {
			failedNodes, firstError = append(failedNodes, result.node), cmp.Or(firstError, result.err)
		}
	}
	if len(failedNodes) <= 1 {
		return firstError
	}
	slices.Sort(failedNodes)
	return fmt.Errorf("no answer from nodes %s; %w", formatRanges(failedNodes), firstError)
}

// newShardsError returns an error that lists the shards with problem, or nil if there are none.
func newShardsError(problem string, shards []model.ShardID) error {
	if len(shards) == 0 {
		return nil
	}
	return fmt.Errorf("%s: %s", problem, formatRanges(shards))
}
