package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// ReadinessTimeout bounds WaitUntilReady.
	ReadinessTimeout = 5 * time.Minute
	readinessPeriod  = 50 * time.Millisecond
)

// ErrRestoreIncomplete means that all shards have a leader, but some refuse clients. The nodes keep running.
var ErrRestoreIncomplete = errors.New("a restore or import has not finished; if it was interrupted, run it again")

// WaitUntilReady waits until every shard is served and no running node has a recovering
// replica. It fails if a node exits unexpectedly meanwhile, or a shard has lost its data. No node may be paused.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return c.pollReadiness(ctx, len(c.ListUnexpectedExits()))
}

func (c *Cluster) pollReadiness(ctx context.Context, exitCount int) error {
	ctx, cancel := context.WithTimeout(ctx, ReadinessTimeout)
	defer cancel()
	client, err := interruptible.RunOperation(ctx, func() (*admin.Client, error) { return admin.NewClient(c.Config) })
	if err != nil {
		return err
	}
	defer client.Close()
	var reason error
	for {
		if err := c.checkNoExitSince(exitCount); err != nil {
			return err
		}
		err := c.checkReadiness(ctx, client)
		if err == nil || errors.Is(err, ErrRestoreIncomplete) || errors.Is(err, replication.ErrDataLost) ||
			errors.Is(err, replication.ErrHistoryConflict) || errors.Is(err, replication.ErrNotCreated) {
			return err
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster is not ready: %w: %w", reason, ctx.Err())
		case <-time.After(readinessPeriod):
		}
	}
}

// checkReadiness returns a reason why the cluster is not ready.
func (c *Cluster) checkReadiness(ctx context.Context, client *admin.Client) error {
	if err := c.continueCreation(ctx, client); err != nil {
		return err
	}
	var recoveryError, restoreError error
	isServed := make([]bool, c.Config.ShardCount)
	for _, id := range c.ListNodeIDs() {
		if !c.IsNodeRunning(id) {
			continue
		}
		status, err := client.GetNodeStatus(ctx, id)
		if err != nil {
			return err
		}
		if stoppedCount := status.Replication.DataLostReplicas; stoppedCount > 0 {
			return fmt.Errorf("node %d has %d stopped shards: %w", id, stoppedCount, status.Replication.GetStopCause())
		}
		if status.Replication.UncreatedReplicas > 0 {
			return fmt.Errorf("node %d: %w", id, replication.ErrNotCreated)
		}
		if status.RecoveringReplicas > 0 {
			recoveryError = fmt.Errorf("node %d has %d recovering replicas", id, status.RecoveringReplicas)
		}
		if status.Stats.RestoringShards > 0 {
			restoreError = ErrRestoreIncomplete
		}
		for _, shard := range status.ServingShards {
			isServed[shard] = true
		}
	}
	if shard := slices.Index(isServed, false); shard >= 0 && recoveryError == nil {
		return fmt.Errorf("no node serves shard %d", shard)
	}
	return cmp.Or(recoveryError, restoreError)
}
