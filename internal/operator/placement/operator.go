package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	pollInterval     = 200 * time.Millisecond
	progressInterval = 2 * time.Second
	// preconditionTimeout lets a node start or an election end before a request is refused.
	preconditionTimeout = 10 * time.Second
)

// ErrInvalidRequest is wrapped by errors that do not depend on the state of the running cluster.
var ErrInvalidRequest = errors.New("invalid request")

// Options configure an Operator.
type Options struct {
	// ConfigPath is the operator's cluster.yaml, whose node list the Operator edits.
	ConfigPath string
	// MaxConcurrentMoves is the number of shards that change at one time.
	MaxConcurrentMoves int
	// Progress receives a line every progressInterval while an operation waits.
	Progress io.Writer
}

// Operator changes the nodes of a running cluster through their admin ports.
type Operator struct {
	options Options
	cluster *config.Cluster // shared with client
	client  *admin.Client
}

// NewOperator loads the configuration and the operator certificate. The caller must call Close.
func NewOperator(options Options) (*Operator, error) {
	cluster, err := config.LoadWithPlacement(options.ConfigPath)
	if err != nil {
		return nil, err
	}
	client, err := admin.NewClient(cluster)
	if err != nil {
		return nil, err
	}
	return &Operator{options: options, cluster: cluster, client: client}, nil
}

// Close closes the connections.
func (o *Operator) Close() { o.client.Close() }

func (o *Operator) printProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(o.options.Progress, format+"\n", arguments...)
}

// pollCluster fetches views until check returns nil. It prints the errors of check as progress.
func (o *Operator) pollCluster(ctx context.Context, check func(*View) error) (*View, error) {
	return o.pollViews(ctx, func() *View { return fetchView(ctx, o.client) }, check)
}

func (o *Operator) pollViews(ctx context.Context, getView func() *View, check func(*View) error) (*View, error) {
	progress := rate.Sometimes{Interval: progressInterval}
	var reason error
	for {
		view := getView()
		if ctx.Err() != nil {
			return nil, errors.Join(reason, context.Cause(ctx))
		}
		if mismatch := o.client.GetConfigMismatch(); mismatch != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, mismatch)
		}
		if err := view.checkCompatibility(); err != nil {
			return nil, err
		}
		reason = check(view)
		if reason == nil {
			return view, nil
		}
		progress.Do(func() { o.printProgress("waiting: %v", reason) })
		time.Sleep(o.client.ScalePollInterval(pollInterval))
	}
}

// requirePrecondition refuses a request unless check succeeds within preconditionTimeout, or for the view that is being fetched then.
// A silent node delays each view by seconds, so the previous one may precede the elections.
func (o *Operator) requirePrecondition(ctx context.Context, check func(*View) error) (*View, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := time.Now().Add(preconditionTimeout)
	return o.pollCluster(ctx, func(view *View) error {
		err := check(view)
		if err != nil && time.Now().After(deadline) {
			cancel(fmt.Errorf("request refused after %v", preconditionTimeout))
		}
		return err
	})
}

// distributeNodeList returns once every node that responds uses the operator's node list.
func (o *Operator) distributeNodeList(ctx context.Context) error {
	_, err := o.pollCluster(ctx, func(view *View) error { return o.updateStaleNodes(ctx, view) })
	return err
}

// updateStaleNodes sends the node list to the responding nodes that use another, or have an older one in their file.
// It returns nil if there are none.
func (o *Operator) updateStaleNodes(ctx context.Context, view *View) error {
	digest := o.cluster.GetNodeList().ComputeDigest()
	omission := view.checkMembersAreListed()
	return view.callNodes(func(node *nodeView) error {
		if node.err != nil || node.placement.NodeListDigest == digest && !node.placement.IsConfigOutdated {
			return nil
		}
		if omission != nil {
			return fmt.Errorf(`the node list of %s is not sent: %w; use "cluster remove-node" to remove a node`, o.options.ConfigPath, omission)
		}
		if err := o.client.SendNodeList(ctx, node.ID); err != nil {
			return fmt.Errorf("copy %s to node %d, which cannot store the node list: %w", o.options.ConfigPath, node.ID, err)
		}
		return fmt.Errorf("node %d has not loaded revision %d of the node list", node.ID, o.cluster.Revision)
	})
}

// WaitUntilHealthy returns once any one node may be stopped: all active nodes run with the current node list,
// and every shard has all its replicas, recovered and caught up, and serves. On idle nodes, it also waits for the leaders to spread.
func (o *Operator) WaitUntilHealthy(ctx context.Context) (*View, error) {
	return o.waitUntilHealthyAnd(ctx, func(*View) error { return nil })
}

// WaitUntilReady is WaitUntilHealthy that also waits for the end of a restore. Changes to the nodes do not, because a restore may need them.
func (o *Operator) WaitUntilReady(ctx context.Context) (*View, error) {
	return o.waitUntilHealthyAnd(ctx, func(view *View) error { return cmp.Or(view.checkNoRestore(), view.checkNoHistoryConflict()) })
}

func (o *Operator) waitUntilHealthyAnd(ctx context.Context, check func(*View) error) (*View, error) {
	activeNodes := listActiveNodes(o.cluster)
	replicaCount := o.cluster.GetReplicaCount()
	// Under load some follower is always a heartbeat behind, so shards need not be caught up in the same view.
	wasCaughtUp := make([]bool, o.cluster.ShardCount)
	return o.pollViews(ctx, func() *View { return fetchView(ctx, o.client.WithFailFast()) }, func(view *View) error {
		if err := cmp.Or(
			o.updateStaleNodes(ctx, view),
			view.checkNodesRun(activeNodes),
			view.checkLeaders(),
			view.checkNoSealedReplica(view.getDesiredAssignment()),
			view.checkShards("have a replica that is down or recovering",
				func(s *shardView) bool { return !containsAll(s.recoveredNodes, s.Voters) }),
			view.checkShards(`have too few replicas; run "cluster rebalance"`,
				func(s *shardView) bool { return len(s.Desired) < replicaCount }),
			view.checkShards("are moving a replica or their leader", (*shardView).isMoving),
			view.checkIdleLeadersAreEven(),
			check(view),
			view.checkShards("have a lagging replica, or one whose disk is full or stalled",
				func(s *shardView) bool { return !containsAll(s.listUsableNodes(), s.Voters) }),
		); err != nil {
			clear(wasCaughtUp)
			return err
		}
		return view.checkShards("have a lagging replica", func(s *shardView) bool {
			wasCaughtUp[s.Shard] = wasCaughtUp[s.Shard] || len(s.LaggingNodes) == 0
			return !wasCaughtUp[s.Shard]
		})
	})
}

// IsFaultTolerant reports whether there are enough active nodes for shards to serve while one is stopped.
func (o *Operator) IsFaultTolerant() bool {
	return len(listActiveNodes(o.cluster)) >= config.ReplicationFactor
}
