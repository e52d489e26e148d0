package sim

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// useFiveReplicas puts shard 0 on nodes 1 to 5.
func useFiveReplicas(w *world) {
	w.plan.replicaCount, w.cluster.Replicas, w.cluster.InitialReplicaCount = 5, 5, 5
}

func (s *script) commitTokenRow() {
	writer := s.beginHolding(0, exclusive, tokenRow)
	writer.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, writer)
}

func TestShardServesAfterAnEmptyDiskBesideADeadNode(t *testing.T) {
	runScript(t, func(s *script) {
		startNode1 := s.commitWithoutNode3()
		s.runFor(15 * time.Second)
		for _, id := range []model.NodeID{2, 3} {
			s.startFault((*faultInjector).crashNode, id)()
			s.runFor(2 * time.Second)
			s.commitTokenRow()
		}
		s.startFault((*faultInjector).emptyDisk, 2)()
		s.runFor(2 * time.Second)
		s.commitTokenRow()
		startNode1()
	})
}

func TestFiveReplicasServeAfterTwoFailures(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitTokenRow()
		startNode1, startNode2 := s.startFault((*faultInjector).emptyDisk, 1), s.startFault((*faultInjector).emptyDisk, 2)
		s.requireOutcome(model.OutcomeCommitted, s.beginWaiting(tokenRow))
		startNode2()
		s.runFor(2 * time.Second)
		startNode3 := s.startFault((*faultInjector).crashNode, 3)
		s.requireOutcome(model.OutcomeCommitted, s.beginWaiting(tokenRow))
		startNode1()
		startNode3()
	}, useFiveReplicas)
}

// Leader 1 holds an acknowledgment that node 2 then loses. Node 2 rejoins without node 1, which reaches only node 3 afterwards.
func runRestartBesideCutOffLeader(s *script) {
	cutLeaderFrom := func(id model.NodeID) (reconnect func()) {
		return s.startFault(func(f *faultInjector, other *node) ([]*node, func()) {
			healOutbound, healInbound := f.network.cutLink(s.getNode(1), other), f.network.cutLink(other, s.getNode(1))
			return []*node{s.getNode(1), other}, func() { healOutbound(); healInbound() }
		}, id)
	}
	restarted, writer := s.getNode(2), s.beginHolding(0, exclusive, tokenRow)
	backup := restarted.disk.Clone()
	reconnect3, reconnect4, reconnect5 := cutLeaderFrom(3), cutLeaderFrom(4), cutLeaderFrom(5)
	writer.commitAfter(0)
	s.runFor(20 * time.Millisecond)
	reconnect2, startNode2 := cutLeaderFrom(2), s.startFault((*faultInjector).crashNode, 2)
	restarted.disk = backup
	startNode2()
	s.runFor(350 * time.Millisecond)
	reconnect3()
	s.runFor(100 * time.Millisecond)
	startNode1, startNode3 := s.startFault((*faultInjector).crashNode, 1), s.startFault((*faultInjector).crashNode, 3)
	s.runFor(2 * time.Second)
	s.requireOutcome(model.OutcomeCommitted, s.beginWaiting(tokenRow))
	for _, heal := range []func(){reconnect2, reconnect4, reconnect5, startNode1, startNode3} {
		heal()
	}
}

func TestLeaderThatMissesARestartCountsNoLostAcknowledgment(t *testing.T) {
	runScript(t, runRestartBesideCutOffLeader, useFiveReplicas)
}
