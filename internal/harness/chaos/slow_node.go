package chaos

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	// SlowCPU lets a node run for about starvedRunTime after each pause of about starvedPauseTime, as a small CPU quota does.
	starvedRunTime, starvedPauseTime = 10 * time.Millisecond, 90 * time.Millisecond
	// UnevenCPU pauses a node for minStolenTime to maxStolenTime of each stealPeriod, as a hypervisor does.
	stealPeriod, minStolenTime, maxStolenTime = 10 * time.Millisecond, 3 * time.Millisecond, 7 * time.Millisecond
	// flapTime is the mean of both times during Flapping.
	flapTime = 700 * time.Millisecond
)

// SlowNodeOptions set the strength of the faults that slow a node's links.
type SlowNodeOptions struct {
	// Delay is that of SlowSends, and of each direction during SlowRoundTrip.
	Delay time.Duration
	// MbitPerSecond is the bandwidth of each direction during SlowLink.
	MbitPerSecond uint
}

func (i *injector) injectLinkFault(ctx context.Context, fault plannedFault) error {
	var conditions linkConditions
	if fault.kind == SlowLink {
		conditions.mbitPerSecond = i.options.SlowNode.MbitPerSecond
	} else if conditions.sendDelay = i.options.SlowNode.Delay; fault.kind == SlowRoundTrip {
		conditions.receiveDelay = conditions.sendDelay
	}
	active := &i.network.links.faults[fault.nodes[0]]
	return i.runFault(ctx, fault, func() error { active.Store(&conditions); return nil }, func() error { active.Store(nil); return nil })
}

// injectRepeatedPauses draws each time from half to one and a half times its mean, so that it keeps no phase with a timer.
func (i *injector) injectRepeatedPauses(ctx context.Context, fault plannedFault, meanPauseTime, meanRunTime time.Duration) error {
	lifetime, cancel := context.WithCancel(ctx)
	defer cancel()
	repeatPauses := func() (err error) {
		for err == nil && lifetime.Err() == nil {
			err = i.pauseOnce(lifetime, fault, drawDuration(fault.random, meanPauseTime/2, meanPauseTime*3/2))
			_ = sleepFor(lifetime, drawDuration(fault.random, meanRunTime/2, meanRunTime*3/2)) // The loop checks lifetime.
		}
		return err
	}
	var pauses errgroup.Group
	return i.runFault(ctx, fault, func() error { pauses.Go(repeatPauses); return nil }, func() error { cancel(); return pauses.Wait() })
}

// pauseOnce schedules each outage of Flapping by itself, so that verify excuses nothing between them.
func (i *injector) pauseOnce(lifetime context.Context, fault plannedFault, duration time.Duration) error {
	outage := history.Fault{Kind: string(fault.kind), Nodes: fault.nodes, StartTime: time.Now().UnixMicro()}
	if err := i.cluster.PauseNodes(fault.nodes...); err != nil {
		return err
	}
	_ = sleepFor(lifetime, duration) // The node is resumed in either case.
	if err := i.cluster.ResumeNodes(fault.nodes...); err != nil || fault.kind != Flapping {
		return err
	}
	outage.EndTime = time.Now().UnixMicro()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return history.WriteFaults(i.schedule, outage)
}
