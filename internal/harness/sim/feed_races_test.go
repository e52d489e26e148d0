package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// consumerNode has no replica of shards 0 and 3.
const consumerNode = model.NodeID(7)

// startConsumer returns a consumer that has its cursor.
func (s *script) startConsumer(prefix string) *feedConsumer {
	s.t.Helper()
	s.waitUntil("the node to accept clients", s.getNode(consumerNode).acceptsClients)
	c := s.beginConsumer(s.getNode(consumerNode), prefix, nil)
	s.waitUntil("a cursor", func() bool { return c.cursor != "" })
	return c
}

func (c *feedConsumer) restart() { c.connect(c.getNode(consumerNode)) }

// requireChangeCount waits until c has resolved the current time.
func (s *script) requireChangeCount(c *feedConsumer, expected int) {
	s.t.Helper()
	now := s.findHighestTimestamp()
	isResolved := s.runUntil(cleanupTimeout, func() bool { return c.resolved >= now || c.failure != nil })
	if !s.hasSeededBug {
		require.True(s.t, isResolved && c.failure == nil, "failure is %+v", c.failure)
		require.Len(s.t, c.changes, expected)
	}
}

// requireRefusal restarts c. The oracle reports the changes that a consumer without the refusal misses or invents.
func (s *script) requireRefusal(c *feedConsumer, expected wire.FeedStatus) {
	s.t.Helper()
	c.expectedStatus = expected
	c.restart()
	isRefused := s.runUntil(cleanupTimeout, func() bool { return c.failure != nil })
	require.True(s.t, s.hasSeededBug || isRefused && c.failure.Status == expected, "failure is %+v", c.failure)
}

// runPrepareAcrossACut has a transaction prepared on shard 0 from before the cut, while it waits for a lock on its primary, shard 3.
func runPrepareAcrossACut(s *script, disturb func()) {
	holder, blocker := s.holdIncrement(7, true)
	tagged := s.startConsumer("{0}")
	s.requireChangeCount(tagged, 0)
	all := s.startConsumer("")
	disturb()
	s.requireChangeCount(all, 0)
	s.runFor(3 * time.Second)
	tagged.restart()
	blocker.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, holder)
	s.requireChangeCount(tagged, 1)
	s.requireChangeCount(all, 3)
}

func TestResolvedTimestampPassesAWaitingPrepare(t *testing.T) {
	runForEachFailover(t, []model.ShardID{0, 3}, runPrepareAcrossACut)
	t.Run("planned move", func(t *testing.T) { runScript(t, func(s *script) { runPrepareAcrossACut(s, s.moveFirstShard) }) })
}

// runLostDecision has the participant, shard 0, ask for promises after the commit. It gets the decision only after causeRepetition.
func runLostDecision(s *script, causeRepetition func()) {
	c := s.startConsumer("")
	writer, decisions := s.beginHolding(0, exclusive, "{3}primary", "{0}participant"), s.withholdMessages(anyNode, anyNode, "wire.Decision ")
	s.requireCommitOutcome(model.OutcomeCommitted, writer)
	endFault := s.faults.trackFault("scripted", nil, func() {})
	s.runFor(3 * time.Second)
	decisions.removeInterceptor()
	causeRepetition()
	endFault()
	s.requireChangeCount(c, 2)
}

func runDecisionAfterLinkReset(s *script) {
	runLostDecision(s, func() { s.network.reportReset(s.getNode(1), s.getNode(4)) })
}

func TestRepeatedDecisionHasTheCommitTimestamp(t *testing.T) {
	t.Parallel()
	t.Run("link reset", func(t *testing.T) { runScript(t, runDecisionAfterLinkReset) })
	t.Run("failover", func(t *testing.T) { runScript(t, func(s *script) { runLostDecision(s, func() { s.failOver(3)() }) }) })
}

// runPromiseDuringCommit has promise queries reach the primary between the proposal of its commit and the application.
func runPromiseDuringCommit(s *script) {
	c := s.startConsumer("{0}")
	blocker := s.beginBlocker("{3}primary")
	holder := s.beginCall(coordinatorNode, makeIncrementCall(7, "{3}primary"))
	s.requireChangeCount(c, 0)
	queries := s.withholdMessages(anyNode, anyNode, "PromiseQuery")
	queries.waitForMessages(1)
	s.setRaftLogsStalled(3, true)
	blocker.commitAfter(0)
	s.runFor(settleTime)
	queries.deliverMessages()
	s.runFor(300 * time.Millisecond)
	s.setRaftLogsStalled(3, false)
	s.requireOutcome(model.OutcomeCommitted, holder)
	s.requireChangeCount(c, 1)
}

func TestPromiseStaysBelowAProposedCommit(t *testing.T) { runScript(t, runPromiseDuringCommit) }

// runExcludedIncrementFirst has an increment that the snapshot excludes precede, in the log, one that it includes.
// Two large writes before both fill a batch, so that the consumer restarts before the seal.
func runExcludedIncrementFirst(s *script) {
	s.commitIncrement(10)
	decisions := s.withholdMessages(anyNode, anyNode, "wire.Decision ")
	s.requireOutcome(model.OutcomeCommitted, s.beginCall(coordinatorNode, makeIncrementCall(5, "{3}primary")))
	c := s.beginConsumer(s.getNode(consumerNode), "", nil)
	c.restartPercent, c.maxPause = 100, settleTime
	s.runFor(2 * settleTime)
	s.writeLargeRows(2, 600<<10)
	s.commitIncrement(2)
	require.Empty(s.t, c.cursor)
	decisions.deliverMessages()
	s.waitUntil("a change", func() bool { return len(c.changes) > 0 })
	c.restartPercent = 0
	s.requireChangeCount(c, 3)
	s.requireBalance(17)
}

func TestSumAfterACutHasTheIncludedDeltas(t *testing.T) { runScript(t, runExcludedIncrementFirst) }

// runLossAfterARead has the consumer read a commit that the recovery then loses. Later entries reuse its index.
func runLossAfterARead(s *script) {
	earlier := s.startConsumer("{0}")
	s.requireChangeCount(earlier, 0)
	earlier.disconnect()
	writer, decisions := s.beginHolding(0, exclusive, "{3}primary", "{0}participant"), s.withholdMessages(anyNode, anyNode, "wire.Decision ")
	s.requireCommitOutcome(model.OutcomeCommitted, writer)
	s.runFor(settleTime)
	reconnect := s.startFault(isolateNode, 3)
	decisions.deliverMessages()
	earlier.restart()
	s.requireChangeCount(earlier, 1)
	earlier.disconnect()
	repeatedDecisions := s.withholdMessages(anyNode, anyNode, "wire.Decision ")
	_, restartNodes := s.recoverFromNode3(reconnect)
	repeatedDecisions.waitForMessages(1)
	// The repeated decision has no timestamp, so this snapshot must include the transaction.
	later := s.beginConsumer(s.getNode(consumerNode), "{0}", nil)
	s.runFor(5 * settleTime)
	repeatedDecisions.deliverMessages()
	s.requireChangeCount(later, 0)
	for range 20 {
		s.overwriteRow("{0}later")
	}
	s.requireRefusal(earlier, wire.FeedRecovered)
	s.requireChangeCount(later, 20)
	restartNodes()
}

func TestRecoveryWithALossRefusesEarlierCursors(t *testing.T) { runScript(t, runLossAfterARead) }

func TestRestoreRefusesEarlierCursors(t *testing.T) {
	t.Parallel()
	w := newWorld(makeLocalNetworkPlan(scriptNodeCount, 3), newRandomSource(0), Options{})
	s := &script{t: t, world: w}
	w.startCluster()
	earlier, run := s.startConsumer(""), &restoreRun{world: w, observedStates: map[model.RestoreState]bool{}}
	earlier.expectedStatus = wire.FeedRestored
	restore := run.addClient(1, 0)
	s.waitUntil("the restore", func() bool { return restore.isFinished })
	require.NoError(t, restore.err)
	s.requireRefusal(earlier, wire.FeedRestored)
	s.requireChangeCount(s.startConsumer(""), 0)
	require.Empty(t, w.violations)
}

func useShortLogs(w *world) { w.plan.maxLogEntries = 8 }

func (s *script) writeRows(count int) {
	for index := range count {
		s.overwriteRow(fmt.Sprint("{0}row", index))
	}
	s.runFor(time.Second)
}

func (s *script) writeLargeRows(count, valueBytes int) {
	for range count {
		writer := s.beginHolding(0, exclusive, "{0}large")
		writer.fixedValueBytes = valueBytes
		s.requireCommitOutcome(model.OutcomeCommitted, writer)
		s.runFor(100 * time.Millisecond)
	}
}

// runRebuiltReplicas replaces the disks of shard 0 one at a time, behind two stopped consumers.
func runRebuiltReplicas(s *script) {
	first, second := s.startConsumer("{0}"), s.startConsumer("{0}")
	s.requireChangeCount(second, 0)
	first.disconnect()
	second.disconnect()
	s.writeRows(30)
	for _, id := range s.cluster.GetInitialReplicas(0) {
		if id == 3 {
			first.restart()
			s.requireChangeCount(first, 30)
		}
		s.startFault((*faultInjector).emptyDisk, id)()
		require.True(s.t, s.pollUntil(completionTimeout, func() bool { return s.faults.areDisksIntactExcept(nil) }))
	}
	s.requireChangeCount(first, 30)
	s.requireRefusal(second, wire.FeedNotRetained)
}

func TestCursorLastsWhileOneReplicaHasItsEntries(t *testing.T) {
	runScript(t, runRebuiltReplicas, useShortLogs)
}

func TestStoppedConsumerContinuesAfterAPowerLoss(t *testing.T) {
	runScript(t, func(s *script) {
		c := s.startConsumer("")
		c.disconnect()
		for range 2 {
			s.writeRows(30)
			s.startFault((*faultInjector).crashAllNodes, 1)()
			s.runFor(3 * time.Second)
		}
		c.restart()
		s.requireChangeCount(c, 60)
	}, useShortLogs)
}

func TestOnlyReadsRenewTheFeed(t *testing.T) {
	runScript(t, func(s *script) {
		stopped, reading := s.startConsumer("{1}"), s.startConsumer("{0}")
		stopped.disconnect()
		s.runFor(2 * s.cluster.Limits.ChangeRetention)
		reading.disconnect()
		for range 30 {
			s.overwriteRow("{1}row")
		}
		s.writeRows(30)
		reading.restart()
		s.requireChangeCount(reading, 30)
		s.requireRefusal(stopped, wire.FeedNotRetained)
	}, useShortLogs, func(w *world) { feedPlan{hasShortRetention: true}.setLimits(&w.cluster.Limits) })
}

// Without restatements, the cursor would need the entry of the prepare.
func TestOpenPrepareOutlastsTheRetainedLog(t *testing.T) {
	runScript(t, func(s *script) {
		c := s.startConsumer("{0}")
		holder, blocker := s.holdIncrement(7, true)
		const writeCount = 100
		s.writeLargeRows(writeCount, 50<<10)
		c.restart()
		blocker.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
		s.requireChangeCount(c, writeCount+1)
	}, useShortLogs, func(w *world) { feedPlan{hasSmallLog: true}.setLimits(&w.cluster.Limits) })
}

// No page fills, and the whole scan takes much longer than the timeout of a read.
func TestSlowScanWithoutChangesReportsItsProgress(t *testing.T) {
	runScript(t, func(s *script) {
		c := s.startConsumer("{0}other")
		c.disconnect()
		s.writeRows(1000)
		s.plan.diskLatency *= 100
		c.restart()
		endFault := s.faults.trackFault("scripted", nil, func() {})
		s.runFor(5 * time.Second)
		require.NotZero(s.t, c.resolved)
		s.plan.diskLatency /= 100
		endFault()
	}, useShortLogs)
}
