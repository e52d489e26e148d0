package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// recoveryTimeout bounds a node's start, and the cluster's recovery after a round.
const recoveryTimeout = 2 * time.Minute

// injector applies planned faults to a cluster and records them.
type injector struct {
	options     *Options
	cluster     *localcluster.Cluster
	network     *network
	writes      *writeFaults
	adminClient *admin.Client
	// generator is the process of the load, once it has started.
	generator atomic.Pointer[os.Process]

	mutex    sync.Mutex
	schedule io.Writer
	results  []FaultResult
}

// runRounds injects faults until loadContext ends, and then completes the current round.
// Each round ends with every replica recovered, so only its own disks are ever behind.
func (i *injector) runRounds(ctx, loadContext context.Context) error {
	planner := newPlanner(i.options, i.cluster.ListNodeIDs())
	for len(i.options.Kinds) > 0 && sleepFor(loadContext, time.Until(i.options.StartAt)) == nil {
		if err := i.runRound(ctx, loadContext, planner.planRound()); err != nil {
			return err
		}
	}
	return nil
}

func (i *injector) runRound(ctx, loadContext context.Context, round []plannedFault) error {
	firstIndex := len(i.results)
	var group errgroup.Group
	for _, fault := range round {
		group.Go(func() error {
			if sleepFor(loadContext, fault.delay) != nil {
				return nil
			}
			if err := i.injectFault(ctx, fault); err != nil {
				return fmt.Errorf("fault %s of nodes %v: %w", fault.kind, fault.nodes, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || len(i.results) == firstIndex {
		return err
	}
	if err := i.waitUntilRecovered(ctx); err != nil {
		return err
	}
	if kind := round[0].kind; kind == CorruptDisk || kind == LatentDamage {
		if err := i.waitUntilRepaired(ctx); err != nil {
			return err
		}
	}
	last := &i.results[len(i.results)-1]
	last.ReplicaRecovery = roundUpToMilliseconds(time.Since(time.UnixMicro(last.EndTime)))
	return nil
}

func (i *injector) waitUntilRecovered(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return i.cluster.WaitUntilReady(ctx)
}

func (i *injector) injectFault(ctx context.Context, fault plannedFault) error {
	switch {
	case fault.kind == SlowDial:
		return i.runFault(ctx, fault, func() error { i.network.tunnels.closeIdleTunnels(); return nil }, func() error { return nil })
	case fault.kind == CutLink:
		return i.injectCutLink(ctx, fault)
	case fault.kind == BlackHole:
		return i.injectBlackHole(ctx, fault)
	case fault.kind.isNetworkFault():
		return i.injectPartition(ctx, fault)
	case fault.kind.isLinkFault():
		return i.injectLinkFault(ctx, fault)
	case fault.kind == SlowCPU:
		return i.injectRepeatedPauses(ctx, fault, starvedPauseTime, starvedRunTime)
	case fault.kind == UnevenCPU:
		stolenTime := drawDuration(fault.random, minStolenTime, maxStolenTime)
		return i.injectRepeatedPauses(ctx, fault, stolenTime, stealPeriod-stolenTime)
	case fault.kind == Flapping:
		return i.injectRepeatedPauses(ctx, fault, flapTime, flapTime)
	case fault.kind.isDiskFault():
		return i.injectDiskFault(ctx, fault)
	case fault.kind.isWriteFault():
		return i.injectWriteFault(ctx, fault)
	case fault.kind == RestartBesideDead:
		return i.injectRestartBesideDead(ctx, fault)
	case fault.kind == EmptyTwoDisks:
		return i.injectEmptyDisks(ctx, fault)
	case fault.kind == LatentDamage:
		return i.injectLatentDamage(ctx, fault)
	case fault.kind == ClientKill:
		return i.injectClientKill(ctx, fault)
	case fault.kind == ClientPause:
		return i.injectClientPause(ctx, fault)
	case fault.kind == KillZone && len(i.listAvailableShards(fault.nodes)) < i.cluster.Config.ShardCount:
		return errors.New("the zone holds the majority of a shard's replicas")
	case fault.kind == Stop:
		return i.runFault(ctx, fault,
			func() error { return i.cluster.StopNodes(fault.nodes...) },
			func() error { return i.startNodes(ctx, fault.nodes) })
	case fault.kind == Pause:
		return i.runFault(ctx, fault,
			func() error { return i.cluster.PauseNodes(fault.nodes...) },
			func() error { return i.cluster.ResumeNodes(fault.nodes...) })
	default:
		return i.injectRestart(ctx, fault, func() error { return nil })
	}
}

// runFault calls begin, waits for the fault's duration, calls heal and records the fault.
func (i *injector) runFault(ctx context.Context, fault plannedFault, begin, heal func() error) error {
	i.printProgress(fault)
	result := FaultResult{Fault: history.Fault{Kind: string(fault.kind), Nodes: fault.nodes, StartTime: time.Now().UnixMicro()}}
	var measurement sync.WaitGroup
	var isHealed atomic.Bool
	// With overlap, a shard's wait can be due to the other fault. A partial partition deposes no leader.
	if !i.options.Overlap && !slices.Contains([]Kind{PartialPartition, CutLink, SlowDial, ClientKill, ClientPause, UnevenCPU}, fault.kind) {
		measurementContext, cancel := context.WithTimeout(ctx, fault.duration+recoveryTimeout)
		defer cancel()
		measurement.Go(func() { result.Failover = i.measureFailover(measurementContext, fault.nodes, &isHealed) })
	}
	err := begin()
	if fault.kind == Stop {
		result.Exit = roundUpToMilliseconds(time.Since(time.UnixMicro(result.StartTime)))
	}
	if err == nil {
		err = errors.Join(sleepFor(ctx, fault.duration), heal())
	}
	if err == nil {
		result.EndTime = time.Now().UnixMicro()
	}
	isHealed.Store(true)
	measurement.Wait()

	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.results = append(i.results, result)
	if i.mustBeMasked(fault) || fault.kind == Flapping {
		return err // verify gets no entry that would excuse an effect
	}
	if slices.Contains(SlowNodeKinds, fault.kind) {
		result.Kind = history.SlowNodeKind
	}
	return errors.Join(err, history.WriteFaults(i.schedule, result.Fault))
}

// mustBeMasked reports whether fault may neither delay a cycle of the load nor end one of its transactions.
func (i *injector) mustBeMasked(fault plannedFault) bool {
	return fault.kind == ClientKill || fault.kind == ClientPause || fault.kind == SlowDial || fault.kind == UnevenCPU ||
		(fault.kind == CutLink || fault.kind == Stop) && !i.options.Overlap ||
		fault.kind.isWriteFault() && !i.options.Overlap && fault.duration < i.cluster.Config.Timers.DiskStall
}

func (i *injector) printProgress(fault plannedFault) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	fmt.Fprintf(i.options.Progress, "%s fault %s nodes=%v duration=%v\n",
		time.Now().Format("15:04:05.000"), fault.kind, fault.nodes, fault.duration.Round(time.Millisecond))
}

// injectRestart kills the fault's nodes, calls changeDisk, and starts them after the fault's duration.
func (i *injector) injectRestart(ctx context.Context, fault plannedFault, changeDisk func() error) error {
	killNodes := func() error {
		if err := i.cluster.KillNodes(fault.nodes...); err != nil {
			return err
		}
		return changeDisk()
	}
	return i.runFault(ctx, fault, killNodes, func() error { return i.startNodes(ctx, fault.nodes) })
}

// startNodes returns when the nodes accept connections, which is before they have recovered.
func (i *injector) startNodes(ctx context.Context, nodes []model.NodeID) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := i.cluster.StartNodes(nodes...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout,
		fmt.Errorf("no answer within %v of the restart", recoveryTimeout))
	defer cancel()
	return pollUntil(ctx, func() bool {
		return !slices.ContainsFunc(nodes, func(id model.NodeID) bool {
			_, err := i.getServingShards(ctx, id)
			return err != nil
		})
	})
}

func (i *injector) injectPartition(ctx context.Context, fault plannedFault) error {
	inside, outside := fault.nodes, excludeNodes(i.cluster.ListNodeIDs(), fault.nodes)
	if fault.kind == PartialPartition {
		inside, outside = fault.nodes[:1], fault.nodes[1:]
	}
	if fault.random.IntN(2) == 0 {
		inside, outside = outside, inside
	}
	directions := listDirections(inside, outside)
	if fault.kind != OneWayPartition {
		directions = append(directions, listDirections(outside, inside)...)
	}
	return i.injectCut(ctx, fault, directions)
}

func (i *injector) injectCut(ctx context.Context, fault plannedFault, directions []direction) error {
	resetsConnections := fault.random.IntN(2) == 0
	return i.runFault(ctx, fault,
		func() error { i.network.cutDirections(directions); return nil },
		func() error { i.network.healDirections(directions, resetsConnections); return nil })
}
