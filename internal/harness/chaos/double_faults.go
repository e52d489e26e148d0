package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/config"
)

const (
	// demotionMargin is how long after timers.demotion a restart beside the dead node must succeed.
	demotionMargin = 5 * time.Second
	// rejoinTimeout bounds the recovery of a node that has restarted beside a dead one.
	rejoinTimeout = 30 * time.Second
)

// injectRestartBesideDead kills one node, and later restarts another with its own, an empty or an old disk.
// All shards must serve, and that node must recover, before the first one returns.
func (i *injector) injectRestartBesideDead(ctx context.Context, fault plannedFault) error {
	nodes, dead, restart := shuffleCopy(fault.random, fault.nodes), fault, fault
	dead.nodes, restart.nodes = nodes[:1], nodes[1:]
	restart.kind = []Kind{Kill, EmptyDisk, OldDisk}[fault.random.IntN(3)]
	if cluster := i.cluster.Config; cluster.GetReplicationFactor() < config.MaxReplicationFactor {
		dead.duration = cluster.Timers.Demotion + demotionMargin
	}
	return i.runFault(ctx, dead, func() error { return i.cluster.KillNodes(dead.nodes...) }, func() error {
		err := i.injectFault(ctx, restart)
		if err == nil {
			rejoinContext, cancel := context.WithTimeout(ctx, rejoinTimeout)
			defer cancel()
			err = i.cluster.WaitUntilReady(rejoinContext)
		}
		if err != nil {
			err = fmt.Errorf("%s of node %d while node %d is dead: %w", restart.kind, nodes[1], nodes[0], err)
		}
		return errors.Join(err, i.startNodes(ctx, dead.nodes))
	})
}

// injectEmptyDisks empties the data directories of the fault's nodes at the same time.
func (i *injector) injectEmptyDisks(ctx context.Context, fault plannedFault) error {
	var group errgroup.Group
	for index := range fault.nodes {
		single := plannedFault{kind: fault.kind, nodes: fault.nodes[index : index+1], duration: fault.duration, random: forkRandom(fault.random)}
		group.Go(func() error { return i.injectDiskFault(ctx, single) })
	}
	return group.Wait()
}
