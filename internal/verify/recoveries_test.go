package verify

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func TestRecoveringReplicaIsNoPartOfAQuorum(t *testing.T) {
	// Node 3 restarts, and its replica of shard recovers for duration. 10 s later, a cycle on shards 0 and 1 lasts as long as the 5 s fault of faultyNode.
	breakBesideRecovery := func(shard model.ShardID, duration time.Duration, faultyNode model.NodeID) func(*scenario) {
		return func(s *scenario) {
			s.recordVoters(0, 1, 2, 3)
			s.recordVoters(1, 2, 3, 5)
			s.restartNode(3, 0)
			s.appendOnNode(3, eventlog.Record{Type: eventlog.Cancel})
			run := &s.Streams[2].ID
			run.Incarnation = s.Streams[2].Records[0].WallTime
			s.Recoveries = []eventlog.Recovery{{Node: 3, Incarnation: run.Incarnation, Durations: map[model.ShardID]time.Duration{shard: duration}}}
			s.advanceTime(10 * time.Second)
			breakAfterFault("kill", 0, faultyNode)(s)
		}
	}
	breakBesideLaterRecovery := func(startOffset time.Duration, follower model.NodeID) func(*scenario) {
		return func(s *scenario) {
			breakBesideRecovery(1, 2*time.Second, 5)(s)
			later := s.Recoveries[0]
			later.Follower, later.StartOffset, later.Durations = follower, startOffset, map[model.ShardID]time.Duration{1: time.Minute}
			s.Recoveries = append(s.Recoveries, later)
			s.appendOnNode(3, eventlog.Record{Type: eventlog.Cancel})
		}
	}
	violated := []Promise{P3}
	runScenarioTests(t, []scenarioTest{
		{name: "throughout the fault", build: breakBesideRecovery(1, time.Minute, 5), checkReport: requireExcuse("kill of quorum", 5*time.Second)},
		{name: "without an end", build: breakBesideRecovery(1, 0, 5)},
		{name: "that begins in the running node", build: breakBesideLaterRecovery(9*time.Second, 0), checkReport: requireExcuse("kill of quorum", 5*time.Second)},
		{name: "that begins 3 s after the fault", violated: violated, build: breakBesideLaterRecovery(13*time.Second, 0)},
		{name: "of a follower", build: breakBesideLaterRecovery(9*time.Second, 2), checkReport: requireExcuse("kill of quorum", 5*time.Second)},
		{name: "of the faulty follower", violated: violated, build: breakBesideLaterRecovery(9*time.Second, 5)},
		{name: "until 3 s before its end", violated: violated, build: breakBesideRecovery(1, 12*time.Second, 5)},
		{name: "of a shard without the faulty node", violated: violated, build: breakBesideRecovery(0, time.Minute, 5)},
		{name: "beside an unrelated fault", violated: violated, build: breakBesideRecovery(1, time.Minute, 4)},
	})
}

func TestFiveVotersKeepTheirQuorumBesideTwoFaults(t *testing.T) {
	// The leaders, nodes 1 and 2, have no fault.
	breakAfterKills := func(voters []model.NodeID, faultyNodes ...model.NodeID) func(*scenario) {
		return func(s *scenario) {
			s.recordVoters(0, 1, 2, 3, 4, 5)
			s.recordVoters(1, voters...)
			breakAfterFault("kill", 0, faultyNodes...)(s)
		}
	}
	five, violated, isExcused := []model.NodeID{2, 1, 3, 4, 5}, []Promise{P3}, requireExcuse("kill of quorum", 5*time.Second)
	runScenarioTests(t, []scenarioTest{
		{name: "two of five", violated: violated, build: breakAfterKills(five, 4, 5)},
		{name: "three of five", build: breakAfterKills(five, 3, 4, 5), checkReport: isExcused},
		{name: "a demoted voter and one of four", violated: violated, build: breakAfterKills(five[:4], 4, 5)},
		{name: "two of four", build: breakAfterKills(five[:4], 3, 4), checkReport: isExcused},
	})
}
