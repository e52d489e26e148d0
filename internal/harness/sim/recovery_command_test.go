package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

// recoveryPollInterval bounds the wait for a node's report.
const recoveryPollInterval = 100 * time.Millisecond

const (
	counterRecoveries          Counter = "recover: a plan was applied"
	counterAbandonedRecoveries Counter = "recover: a run was abandoned or overtaken"
	counterRefusedRecoveries   Counter = "recover: a plan that can lose commits was refused"
)

// recoveryCommand is one run of "edgechase recover".
type recoveryCommand struct {
	*world
	lostNodes   []*node
	acceptsLoss bool
	// remainingRoundCount ends the run early, as an interrupt does.
	remainingRoundCount int
	// done gets nil unless the run has applied a plan, possibly an empty one.
	done func(*recoveryplan.Plan)
}

// sendRequests passes done the reports that arrive within recoveryPollInterval.
func (c *recoveryCommand) sendRequests(requests map[model.NodeID]*recoveryplan.Request, done func(map[model.NodeID]*recoveryplan.NodeReport)) {
	reports, isOver := map[model.NodeID]*recoveryplan.NodeReport{}, false
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		loops, report := c.getNode(id).loops, new(recoveryplan.NodeReport)
		remainingCount := len(loops)
		for _, l := range loops {
			l.post(func() {
				if err := l.engine.Replication().HandleRecovery(requests[id], report); err != nil {
					c.reportViolation(Internal, "node %d refuses a recovery: %v", id, err)
				}
				if remainingCount--; remainingCount == 0 && !isOver {
					reports[id] = report
				}
			})
		}
	}
	c.schedule(recoveryPollInterval, func() {
		isOver = true
		done(reports)
	})
}

func (c *recoveryCommand) start() {
	requests := map[model.NodeID]*recoveryplan.Request{}
	for _, n := range c.nodes {
		if !slices.Contains(c.lostNodes, n) {
			requests[n.id] = new(recoveryplan.Request)
		}
	}
	c.sendRequests(requests, func(reports map[model.NodeID]*recoveryplan.NodeReport) {
		plan, err := recoveryplan.Build(recoveryplan.Survey{Cluster: c.cluster, Reports: reports, UnixMilliseconds: time.UnixMicro(c.getUnixMicroseconds()).UnixMilli()})
		switch {
		case len(reports) < len(requests) || err != nil:
			c.done(nil)
		case len(plan.Shards) == 0:
			c.done(plan)
		case plan.CanLoseCommits() && !c.acceptsLoss:
			c.tracef("recover refuses %+v", plan.Shards)
			c.coverage[counterRefusedRecoveries]++
			c.done(nil)
		default:
			c.tracef("recover applies %+v", plan.Shards)
			c.runRound(recoveryplan.NewRun(plan))
		}
	})
}

func (c *recoveryCommand) runRound(run *recoveryplan.Run) {
	requests := run.ListRequests()
	if len(requests) == 0 {
		c.coverage[counterRecoveries]++
		c.done(run.GetFinalPlan())
		return
	}
	c.sendRequests(requests, func(reports map[model.NodeID]*recoveryplan.NodeReport) {
		hasFailed := slices.ContainsFunc(slices.Sorted(maps.Keys(reports)), func(id model.NodeID) bool { return run.HandleReport(id, reports[id]) != nil })
		if c.remainingRoundCount--; hasFailed || c.remainingRoundCount == 0 {
			c.coverage[counterAbandonedRecoveries]++
			c.done(nil)
		} else {
			c.runRound(run)
		}
	})
}

// loseNodes takes one or two nodes away, and restarts another, which then waits for them. Overlapping and interrupted runs of
// "edgechase recover" follow, without --accept-data-loss, so every oracle still applies. The lost nodes may only be cut off or paused.
func (f *faultInjector) loseNodes(target *node) ([]*node, func()) {
	const maxRoundCount = 8
	if len(f.nodes) < 3 || !f.areDisksIntactExcept(nil) {
		return nil, nil
	}
	others := deleteElement(slices.Clone(f.nodes), target)
	f.random.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	lostNodes := []*node{target, others[1]}[:f.random.drawInt(1, 2)]
	var heals []func()
	for _, n := range lostNodes {
		_, heal := drawElement(f.random, []func(*node) ([]*node, func()){f.crashNode, f.pauseNode, f.partitionCluster})(n)
		heals = append(heals, heal)
	}
	others[0].crashProcess()
	others[0].startProcess()
	f.areDisksDetached = true // A lost node and an old disk would be two bad disks.
	runningCount := 0
	for range f.random.drawInt(1, 3) {
		runningCount++
		command := &recoveryCommand{
			world: f.world, lostNodes: lostNodes, remainingRoundCount: f.random.drawInt(1, maxRoundCount), done: func(*recoveryplan.Plan) { runningCount-- },
		}
		f.schedule(f.random.drawLogUniform(20*time.Millisecond, 2*time.Second), command.start)
	}
	return f.nodes, func() {
		for _, heal := range heals {
			heal()
		}
		f.finishRecoveries(func() bool { return runningCount == 0 })
	}
}

// finishRecoveries extends the fault until no replica is sealed, and each recovered shard has its voters again.
func (f *faultInjector) finishRecoveries(haveRunsEnded func() bool) {
	const maxRoundCount = 50
	endFault := f.trackFault("unfinished-recovery", f.nodes, func() {})
	repeat := func() { f.schedule(5*recoveryPollInterval, func() { f.finishRecoveries(haveRunsEnded); endFault() }) }
	if !haveRunsEnded() {
		repeat()
		return
	}
	command := &recoveryCommand{world: f.world, remainingRoundCount: maxRoundCount, done: func(plan *recoveryplan.Plan) {
		if plan == nil || len(plan.Shards) > 0 || f.hasReducedShard() {
			repeat()
			return
		}
		f.areDisksDetached = false
		endFault()
	}}
	command.start()
}

func (f *faultInjector) hasReducedShard() bool {
	for l := range f.listLoops {
		if slices.ContainsFunc(l.engine.Replication().GetReplicaStatuses(), func(status replication.ReplicaStatus) bool {
			return status.IsRecovering || status.Generation != 0 && len(status.Learners) > 0
		}) {
			return true
		}
	}
	return false
}
