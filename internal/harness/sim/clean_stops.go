package sim

import (
	"slices"
	"time"
)

var (
	counterIssuedTokens     = declareCounter("restart token: issued")
	counterUsedTokens       = declareCounter("restart token: replaced a voter's report")
	counterTokenMismatches  = declareCounter("restart token: refused for an old log")
	counterInterruptedStops = declareCounter("restart token: the process ended before it had issued all")
)

// stopProcess issues restart tokens, then ends the process and calls onExit. It does nothing more once the process has crashed.
func (n *node) stopProcess(onExit func()) {
	const pollInterval = 5 * time.Millisecond
	n.tracef("node %d stops cleanly", n.id)
	loops, startedCount := n.loops, 0
	for _, l := range loops {
		l.post(func() {
			l.engine.Replication().IssueRestartTokens()
			startedCount++
		})
	}
	isIssuing := func(l *eventLoop) bool { return l.engine.Replication().IsIssuingRestartTokens() }
	var pollLoops func()
	pollLoops = func() {
		switch {
		case loops[0].hasCrashed:
			n.coverage[counterInterruptedStops]++
		case startedCount < len(loops) || slices.ContainsFunc(loops, isIssuing):
			n.schedule(pollInterval, pollLoops)
		default:
			n.crashProcess()
			onExit()
		}
	}
	pollLoops()
}

// restartCleanly stops and starts target repeatedly, usually while another node is dead.
func (f *faultInjector) restartCleanly(target *node) ([]*node, func()) {
	if !f.plan.features.contains(featureCleanStops) || !target.isRunning() {
		return nil, nil
	}
	affected := []*node{target}
	if other := drawElement(f.random, f.nodes); other != target {
		other.crashProcess()
		affected = append(affected, other)
	}
	var stoppingLoop *eventLoop
	isHealed := false
	scheduleStep := func(step func()) {
		f.schedule(f.random.drawLogUniform(10*time.Millisecond, time.Second), func() {
			if !isHealed {
				step()
			}
		})
	}
	var restartTarget func()
	restartTarget = func() {
		if !target.isRunning() {
			return
		}
		stoppingLoop = target.loops[0]
		target.stopProcess(func() {
			f.copyOrRollBackDisk(target)
			scheduleStep(func() {
				target.startProcess()
				scheduleStep(restartTarget)
			})
		})
	}
	restartTarget()
	return affected, func() {
		isHealed = true
		if !stoppingLoop.hasCrashed {
			target.crashProcess()
		}
		for _, n := range affected {
			n.startProcess()
		}
		f.scrubUntilRepaired() // a backup can hold latent damage
	}
}

// copyOrRollBackDisk may make the disk of a stopped node its backup, which matches its restart tokens, or restore an earlier backup.
func (f *faultInjector) copyOrRollBackDisk(stopped *node) {
	switch f.random.IntN(4) {
	case 0:
		f.replaceDisk(stopped, stopped.backup.Clone())
	case 1, 2:
		stopped.backup = stopped.disk.Clone()
	}
}
