package sim

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Shard 0, which has tokenRow, is on nodes 1 to 3.
const tokenRow = "{0}row"

// stopCleanly returns a function that starts the node again.
func (s *script) stopCleanly(id model.NodeID) (startNode func()) {
	startNode = s.startFault(func(_ *faultInjector, target *node) ([]*node, func()) {
		target.stopProcess(func() {})
		return []*node{target}, target.startProcess
	}, id)
	s.waitUntil("the process to exit", func() bool { return !s.getNode(id).isRunning() })
	return startNode
}

// commitWithoutNode3 leaves node 1 dead, and node 2 with the only available copy of a commit.
func (s *script) commitWithoutNode3() (startNode1 func()) {
	reconnect := s.startFault(isolateNode, 3)
	writer := s.beginHolding(0, exclusive, tokenRow)
	writer.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, writer)
	startNode1 = s.startFault((*faultInjector).crashNode, 1)
	s.network.resetLink(s.getNode(1), s.getNode(3))
	reconnect()
	return startNode1
}

// readAfterNode1Starts lets the row oracle see a lost commit, if the shard serves before node 1 has started.
func (s *script) readAfterNode1Starts(startNode1 func()) {
	reader := s.beginWaiting(tokenRow)
	s.runFor(3 * time.Second)
	if !s.hasSeededBug {
		s.requireWaiting(reader)
		startNode1()
	}
	s.requireOutcome(model.OutcomeCommitted, reader)
}

func runCleanRestartWithOldDisk(s *script) {
	restarted := s.getNode(2)
	backup := restarted.disk.Clone()
	startNode1 := s.commitWithoutNode3()
	startNode2 := s.stopCleanly(2)
	restarted.disk = backup
	startNode2()
	s.readAfterNode1Starts(startNode1)
}

func runRollbackToCleanStop(s *script) {
	restarted := s.getNode(2)
	reconnect := s.network.cutLink(restarted, s.getNode(1)) // makes node 3 the holder
	startNode2 := s.stopCleanly(2)
	backup := restarted.disk.Clone()
	reconnect()
	startNode2()
	s.runFor(time.Second)
	startNode1 := s.commitWithoutNode3()
	startNode2 = s.startFault((*faultInjector).crashNode, 2)
	restarted.disk = backup
	startNode2()
	s.readAfterNode1Starts(startNode1)
}

func TestShardServesAfterCleanRestartsBesideDeadNode(t *testing.T) {
	runScript(t, func(s *script) {
		startNode1 := s.commitWithoutNode3()
		for _, id := range []model.NodeID{2, 3} {
			s.stopCleanly(id)()
			s.runFor(time.Second)
			s.requireOutcome(model.OutcomeCommitted, s.beginWaiting(tokenRow))
		}
		startNode1()
	})
}

func TestCleanRestartWithOldDiskWaitsForDeadNode(t *testing.T) {
	runScript(t, runCleanRestartWithOldDisk)
}

func TestRollbackToCleanStopWaitsForDeadNode(t *testing.T) { runScript(t, runRollbackToCleanStop) }
