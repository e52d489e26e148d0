package sim

import (
	"errors"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

var errDiskStalled = errors.New("the disk is stalled")

// diskScheduler gives a device one piece of background work, or one diskshare.Probe, at a time.
type diskScheduler struct {
	device *diskDevice
	policy diskshare.Policy
	turns  slotQueue
	// pausedRequests start at the end of the probe.
	isProbing      bool
	pausedRequests []func()
}

func (s *diskScheduler) waitForProbe(start func()) {
	if !s.isProbing {
		start()
		return
	}
	start = sync.OnceFunc(start)
	s.pausedRequests = append(s.pausedRequests, start)
	s.device.node.schedule(diskshare.MaxProbePause, start)
}

func (s *diskScheduler) transferAfterProbe(byteCount, flushCount int64, done func()) {
	s.waitForProbe(func() { s.device.transfer(byteCount, flushCount, done) })
}

func (s *diskScheduler) runProbe(byteCount int, done func(time.Duration)) {
	probe := diskshare.Probe{ByteCount: byteCount}
	var runStep func()
	runStep = func() {
		if s.isProbing = probe.GetStepBytes() > 0; s.isProbing {
			startTime := s.device.node.now
			s.device.transfer(int64(probe.GetStepBytes()), 1, func() {
				probe.AddStep(s.device.node.now - startTime)
				runStep()
			})
			return
		}
		for _, start := range s.pausedRequests {
			start()
		}
		s.pausedRequests = nil
		s.turns.release()
		done(probe.GetResult())
	}
	s.turns.acquire(runStep)
}

func (l *eventLoop) probeDisk(byteCount int, done func(time.Duration, error)) {
	finish := func(result time.Duration) {
		var err error
		if l.isDiskStalled {
			err = errDiskStalled
		}
		l.postCompletion(func() { done(result, err) })
	}
	if l.limits != nil {
		l.resources.disk.scheduler.runProbe(byteCount, finish)
		return
	}
	latency := l.drawDiskLatency()
	l.schedule(latency, func() {
		if byteCount > 0 {
			latency = 0 // The bandwidth is unlimited.
		}
		finish(latency)
	})
}
