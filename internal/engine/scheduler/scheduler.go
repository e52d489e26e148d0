package scheduler

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// maxInputTime bounds the input of an iteration, so that timers and output do not wait for the end of a backlog.
	// Input gets at least as long as the last timers and flush took, up to maxCatchUpTime, or a long plan would starve it.
	maxInputTime   = 2 * time.Millisecond
	maxCatchUpTime = 20 * time.Millisecond
	// backgroundTime is what a round spends on backgroundClasses if no other class has work, unless they are late. Their Raft entries share its flush.
	backgroundTime = maxInputTime / 2
	// maxOwnMessagesTime bounds runOwnMessages.
	maxOwnMessagesTime = maxInputTime / 2
	// Until maxExtraRoundsTime, another round follows one that sent a message to its own loop. A pipelined
	// hot row passes on once per round, and its commits would otherwise share too few writes.
	maxExtraRoundsTime = 400 * time.Microsecond
	// Beyond these counts in one iteration, urgent output is batched like any other.
	maxUrgentWrites = 32
	maxEarlyFlushes = 4
	// maxTimeAge is the age at which the Context's time is updated between two slices. Safety
	// needs only a reading from after an input's arrival, which TakeInput ensures.
	maxTimeAge = 100 * time.Microsecond
	// Timers that are overdue by pauseThreshold show a pause. They wait for pauseGracePeriod,
	// so that the heartbeats in socket buffers are processed before any timeout.
	pauseThreshold   = 100 * time.Millisecond
	pauseGracePeriod = 10 * time.Millisecond
)

// Machine is what a Scheduler drives.
type Machine interface {
	// Deliver returns an error if envelope is malformed. It must not retain the payload.
	Deliver(from model.NodeID, envelope wire.Envelope) error
	// Prefetch is a hint that envelopes are about to be delivered. It must not retain them.
	Prefetch(envelopes []wire.Envelope)
	// CanDeliverEarly reports whether an urgent message may overtake all undelivered ones.
	CanDeliverEarly(envelope wire.Envelope) bool
	Flush()
}

// Driver connects a Scheduler to real or simulated clocks and links. No method blocks.
type Driver interface {
	// ReadClock returns a cheap monotonic time that advances with the loop's work.
	ReadClock() time.Duration
	// UpdateTime calls the Context's SetTime.
	UpdateTime()
	// CollectInput calls Scheduler.TakeInput. It may do nothing if isUrgentOnly and not Inbox.HasUrgentInput.
	CollectInput(isUrgentOnly bool)
	// SendFrame copies frame. With isUrgent it writes that link at once, and otherwise at the end of the iteration.
	SendFrame(node model.NodeID, lane wire.Lane, frame []byte, isUrgent bool)
	// GetNetworkDelay returns how long this node's packets wait outside the process.
	GetNetworkDelay() time.Duration
}

// Scheduler runs the work of one event loop.
type Scheduler struct {
	context *loop.Context
	machine Machine
	driver  Driver
	backlog backlog
	shares  shares

	// now, timeUpdatedAt and iterationStart are readings of Driver.ReadClock.
	now, timeUpdatedAt, iterationStart time.Duration
	needsTimeUpdate                    bool
	// lastOutputTime is how long the timers and the flush of the last round took.
	lastOutputTime time.Duration
	// timersHeldUntil is the end of the grace period by the Context's time, or 0.
	timersHeldUntil time.Duration

	// isLate means that some message had waited for over lateMessageDelay when the round began.
	isLate bool

	urgentWriteCount, earlyFlushCount int
}

// New returns a Scheduler without work.
func New(context *loop.Context, machine Machine, driver Driver) *Scheduler {
	s := &Scheduler{context: context, machine: machine, driver: driver}
	s.backlog.initialize(context, machine)
	context.DeferStart = func(start func()) {
		s.backlog.addStart(start, s.now)
		context.HasBacklog = true
	}
	return s
}

// TakeInput moves the input out of inbox. It leaves the messages there while it has MaxQueuedBytes of them.
func (s *Scheduler) TakeInput(inbox *Inbox) {
	s.needsTimeUpdate = s.backlog.takeInput(inbox) || s.needsTimeUpdate
}

// HasWork reports whether work is left from the last iteration.
func (s *Scheduler) HasWork() bool {
	return s.backlog.findReadyClasses(math.MaxInt64) != 0 || !s.backlog.starts.isEmpty()
}

// GetNextDeadline returns the Context's time at which timers next need an iteration.
func (s *Scheduler) GetNextDeadline() time.Duration {
	return max(s.context.GetNextDeadline(), s.timersHeldUntil)
}

// GetMalformedCount returns the number of messages that the Machine has refused.
func (s *Scheduler) GetMalformedCount() uint64 { return s.backlog.malformedCount }

// RunIteration runs a bounded amount of work. The driver then writes the frames that it has got.
func (s *Scheduler) RunIteration() {
	s.urgentWriteCount, s.earlyFlushCount, s.needsTimeUpdate = 0, 0, true
	s.collectInput(false)
	start := s.now
	s.iterationStart = start
	inputDeadline := start + min(max(s.lastOutputTime, maxInputTime), maxCatchUpTime)
	for {
		s.measureBacklog()
		roundStart := s.now
		s.runInput(inputDeadline)
		s.startTransactions(roundStart)
		s.finishRound()
		if s.now-start >= maxExtraRoundsTime {
			return
		}
		if s.collectInput(true); s.backlog.queues[ClassLocal].isEmpty() {
			return
		}
		s.collectInput(false)
	}
}

// collectInput also reads the clocks.
func (s *Scheduler) collectInput(isUrgentOnly bool) {
	s.driver.CollectInput(isUrgentOnly)
	if s.now = s.driver.ReadClock(); s.needsTimeUpdate || s.now-s.timeUpdatedAt >= maxTimeAge {
		s.driver.UpdateTime()
		s.timeUpdatedAt, s.needsTimeUpdate = s.now, false
	}
}

func (s *Scheduler) measureBacklog() {
	context, callDelay := s.context, s.backlog.queues[ClassCall].getDelay(s.now)
	context.InputDelay = max(s.backlog.queues[classReplication].getDelay(s.now), s.backlog.queues[ClassMessage].getDelay(s.now))
	context.NetworkDelay = s.driver.GetNetworkDelay()
	detectorDelay := max(s.backlog.probes.getDelay(s.now), s.backlog.bulk.getDelay(s.now))
	context.TypicalDelay += (max(context.InputDelay, callDelay) - context.TypicalDelay) / 16
	context.OtherDelay = max(callDelay, detectorDelay, context.NetworkDelay)
	s.isLate = max(context.InputDelay, detectorDelay) > lateMessageDelay
	context.StartDelay = s.backlog.starts.getDelay(s.now)
	context.HasBacklog = s.isLate || !s.backlog.starts.isEmpty() || max(context.InputDelay, callDelay) > maxInputTime
}

// runInput runs the input from before the round, and urgent input that arrives meanwhile, until deadline.
func (s *Scheduler) runInput(deadline time.Duration) {
	roundStart, usedBackgroundTime := s.now, time.Duration(0)
	for s.now < deadline {
		ready := s.backlog.findReadyClasses(roundStart)
		if ready == 0 || ready&^backgroundClasses == 0 && usedBackgroundTime >= backgroundTime && !s.isLate {
			return
		}
		class, sliceStart := s.shares.selectClass(ready), s.now
		s.backlog.runSlice(class)
		s.sendUrgentOutput()
		s.collectInput(true)
		s.shares.charge(class, s.now-sliceStart, s.isLate)
		if backgroundClasses.has(class) {
			usedBackgroundTime += s.now - sliceStart
		}
	}
}

// startTransactions starts a slice of the deferred transactions if the round has run all its messages and calls, and otherwise
// only one. Each causes tens of times its own cost in messages, so an overload waits here, where it holds no lock.
func (s *Scheduler) startTransactions(roundStart time.Duration) {
	if s.isLate || s.backlog.findReadyClasses(roundStart)&(1<<classReplication|1<<ClassMessage|1<<ClassCall) != 0 {
		s.backlog.runStarts(1)
	} else {
		s.backlog.runStarts(sliceLength)
	}
}

// sendUrgentOutput keeps a hop of a cycle from waiting for the rest of the round.
func (s *Scheduler) sendUrgentOutput() {
	s.context.DrainUrgentFrames(s.sendUrgentFrame)
	if s.context.NeedsEarlyFlush && s.earlyFlushCount < maxEarlyFlushes {
		s.earlyFlushCount++
		s.flushMachine()
	}
}

func (s *Scheduler) flushMachine() {
	s.machine.Flush()
	s.context.NeedsEarlyFlush = false
	s.context.DrainUrgentFrames(s.sendUrgentFrame)
}

func (s *Scheduler) finishRound() {
	start := s.now
	if now := s.context.Now(); s.timersHeldUntil == 0 && s.context.GetNextDeadline() < now-pauseThreshold {
		s.timersHeldUntil = now + pauseGracePeriod
		s.context.Logger.Info("event loop is late", "loop", s.context.LoopIndex, "delay", now-s.context.GetNextDeadline())
	} else if s.timersHeldUntil <= now {
		s.timersHeldUntil = 0
		s.context.RunTimers()
	}
	if s.flushMachine(); s.runOwnMessages() {
		s.flushMachine()
	}
	s.context.DrainFrames(func(node model.NodeID, lane wire.Lane, frame []byte) { s.driver.SendFrame(node, lane, frame, false) })
	s.now = s.driver.ReadClock()
	s.lastOutputTime = s.now - start
}

// runOwnMessages delivers what a flush has sent to its own loop, and reports whether there was any. Those are mostly replies to commits
// and grants from queues. In an iteration of their own, they would cost another write to each socket and smaller Raft entries.
func (s *Scheduler) runOwnMessages() (hasRun bool) {
	s.collectInput(true)
	for deadline := s.now + maxOwnMessagesTime; s.now < deadline && !s.backlog.queues[ClassLocal].isEmpty(); hasRun = true {
		s.backlog.runSlice(ClassLocal)
		s.sendUrgentOutput()
		s.collectInput(true)
	}
	return hasRun
}

func (s *Scheduler) sendUrgentFrame(node model.NodeID, lane wire.Lane, frame []byte) {
	if node != s.context.Node {
		s.urgentWriteCount++
	}
	s.driver.SendFrame(node, lane, frame, s.urgentWriteCount <= maxUrgentWrites)
}
