package client

import (
	"context"
	"fmt"
	"sync"
)

// Client runs transactions on one cluster.
type Client struct {
	snapshots  snapshotOpener
	scanBudget scanBudget
	uploads    uploadWindows
	// rowSize is for each key of Snapshot.GetMany, and pageSize for a page of Snapshot.ScanPage.
	rowSize, pageSize sizeEstimate
	options           Options
	pool              *pool
	retryBudget       *RetryBudget
	unresolved        unresolvedCommits
	failedAttempts    failedAttempts
	contendedKeys     contendedKeys
	histories         historyRanges
	cancel            context.CancelCauseFunc
	goroutines        sync.WaitGroup
}

// Connect returns a client once a node has answered. It fails with ErrUnavailable
// if none does within Options.NodeTimeout. ctx applies to this call only.
func Connect(ctx context.Context, options Options) (*Client, error) {
	if err := options.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	options.setDefaults()
	lifetime, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	client := &Client{options: options, cancel: cancel, retryBudget: newRetryBudget()}
	client.pool = newPool(lifetime, &client.options, &client.goroutines)
	client.goroutines.Go(client.pool.run)
	if err := client.pool.waitUntilConnected(ctx); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

// ConnectConfig connects to the cluster that the cluster.yaml at path describes.
// The client follows later changes to the node list of that file, but not to an
// older list or another cluster.
func ConnectConfig(ctx context.Context, path string) (*Client, error) {
	cluster, options, err := loadConfig(path)
	if err != nil {
		return nil, err
	}
	client, err := Connect(ctx, options)
	if err == nil {
		client.goroutines.Go(func() { client.reloadAddresses(client.pool.ctx, path, cluster) })
	}
	return client, err
}

// Close closes all connections, which rolls back the open transactions. Their
// calls return ErrClosed; a commit in progress returns an *UnknownOutcomeError.
func (c *Client) Close() {
	c.cancel(ErrClosed)
	c.goroutines.Wait()
}
