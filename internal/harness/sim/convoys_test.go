package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const tariffKey = "{0}tariff"

// blockTariffWriter returns a slow reader of tariffKey, and a writer that holds {1}b and waits for it.
func (s *script) blockTariffWriter() (holder, writer *attempt) {
	holder, writer = s.beginHolding(0, shared, tariffKey), s.beginHolding(1, exclusive, "{1}b")
	writer.lockAndCommit(tariffKey)
	s.runFor(slowHoldTime + settleTime)
	return holder, writer
}

// beginTariffRead returns a transaction that has requested tariffKey and otherKeys.
func (s *script) beginTariffRead(otherKeys ...string) *attempt {
	reader := s.beginAttempt(s.getNode(coordinatorNode), 0)
	reader.addSteps(step{operation: shared, keys: append(otherKeys, tariffKey)})
	s.runFor(settleTime)
	return reader
}

func TestQueuedReaderPassesAWriterOnceTheHolderIsSlow(t *testing.T) {
	runScript(t, func(s *script) {
		s.discoverRoutes()
		holder, writer := s.beginHolding(0, shared, tariffKey), s.beginAttempt(s.getNode(coordinatorNode), 0)
		writer.lockAndCommit(tariffKey)
		s.waitUntil("the writer's wait", func() bool { return len(s.locks.tables[0].waits) == 1 })
		reader := s.beginAttempt(s.getNode(coordinatorNode), 0)
		reader.addSteps(step{operation: shared, keys: []string{tariffKey}})
		reader.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, reader)
		require.Positive(s.t, s.coverage[counterPassingWaits])
		s.requireWaiting(writer)
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder, writer)
	})
}

// runReaderBehindPassingHolder leaves only a slow holder that has itself passed the writer.
func runReaderBehindPassingHolder(s *script) {
	holder, writer := s.blockTariffWriter()
	passer := s.beginTariffRead()
	require.True(s.t, passer.isGranted())
	holder.commitAfter(0)
	s.runFor(2 * slowHoldTime)
	reader := s.beginTariffRead()
	if !s.hasSeededBug {
		s.requireWaiting(reader)
	}
	passer.commitAfter(0)
	reader.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, holder, passer, writer, reader)
}

func TestReaderThatHasPassedAWriterLetsNoOtherPass(t *testing.T) {
	runScript(t, runReaderBehindPassingHolder)
}

func TestNobodyPassesAnUpgrade(t *testing.T) {
	runScript(t, func(s *script) {
		holder, writer := s.blockTariffWriter()
		upgrader := s.beginTariffRead()
		upgrader.lockAndCommit(tariffKey)
		s.runFor(settleTime)
		reader := s.beginTariffRead()
		s.runFor(2 * slowHoldTime)
		s.requireWaiting(reader)
		holder.commitAfter(0)
		reader.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder, upgrader, writer, reader)
	})
}

// closeCycleThroughPasser has a reader pass the writer, and then wait for the writer's row. The slow holder is in no cycle.
// That row is already contended, so only the reader's floor makes it probe again.
func (s *script) closeCycleThroughPasser(beforeCycle func(), otherKeys ...string) {
	holder, writer := s.blockTariffWriter()
	bystander := s.beginWaiting("{1}b")
	early := s.beginTariffRead()
	s.requireWaiting(early) // Others wait for the writer, so it is passed only after a longer wait.
	early.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, early)
	passer := s.beginTariffRead(otherKeys...)
	require.True(s.t, passer.isGranted())
	beforeCycle()
	passer.lockAndCommit("{1}b")
	if s.hasSeededBug {
		s.runFor(2 * s.cluster.Timers.Coordinator)
		passer.cancelCall()
	}
	s.requireOutcome(model.OutcomeDeadlock, passer)
	holder.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, holder, writer, bystander)
}

func runCycleThroughPasser(s *script) { s.closeCycleThroughPasser(func() {}) }

func TestCycleThroughAPassingReaderIsBroken(t *testing.T) {
	for name, body := range map[string]func(*script){
		"request":  runCycleThroughPasser,
		"try":      func(s *script) { s.closeCycleThroughPasser(func() {}, "{2}c") },
		"failover": func(s *script) { s.closeCycleThroughPasser(func() { s.failOver(0)() }) },
		"move":     func(s *script) { s.closeCycleThroughPasser(func() { s.moveFirstShard() }) },
	} {
		t.Run(name, func(t *testing.T) { runScript(t, body) })
	}
}

func TestReadersStillPassAfterAMove(t *testing.T) {
	runScript(t, func(s *script) {
		holder, writer := s.blockTariffWriter()
		s.moveFirstShard()
		reader := s.beginTariffRead()
		reader.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, reader)
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder, writer)
	})
}
