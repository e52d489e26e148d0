package verify

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

func TestUnansweredCallWithLimitNeedsFault(t *testing.T) {
	for faultKind, expected := range map[string][]Promise{"pause": nil, "clock-step": {P9}} {
		for _, call := range []history.LockCall{{NoWait: true}, {Timeout: 100_000}} {
			s := newScenario(nil)
			txn := s.beginTxn(1)
			s.runFault(faultKind, time.Second, 1)
			call.Key, call.Mode, call.StartTime, call.EndTime = "{1}a", model.Shared, txn.StartTime, s.getClientTime()
			txn.Locks = append(txn.Locks, call)
			s.reportOutcome(txn, model.OutcomeUnavailable)
			requireFindings(t, s.checkRecording(t), expected, nil)
		}
	}
}

func TestOperatorCancels(t *testing.T) {
	commitAfterCancel := func(cancelOutcome, reported model.Outcome) func(*scenario) {
		return func(s *scenario) {
			txn := s.callCommit(0, 1, "{0}a")
			s.appendRecord(eventlog.Record{Type: eventlog.Cancel, Txn: txn.Txn, Outcome: cancelOutcome})
			s.runFault("pause", time.Second, 1)
			s.appendOnHeldShards(txn, eventlog.Release, model.OutcomeCommitted)
			s.reportOutcome(txn, reported)
			s.commitTxn(1, 1, "{0}a")
		}
	}
	loseLockAfter := func(recordTypes ...eventlog.Type) func(*scenario) {
		return endWaitAs(model.OutcomeLockLost, func(s *scenario, txn *testTxn) {
			for _, recordType := range recordTypes {
				s.appendRecord(eventlog.Record{Type: recordType, Txn: txn.Txn, Coordinator: model.MakeCoordinatorID(4, 0, 0)})
			}
		})
	}
	runScenarioTests(t, []scenarioTest{
		{name: "commit after a request", build: commitAfterCancel(model.OutcomeOpen, model.OutcomeCommitted)},
		{name: "commit after a success", violated: []Promise{P5}, build: commitAfterCancel(model.OutcomeCanceled, model.OutcomeCommitted)},
		{name: "unacknowledged commit after a success", violated: []Promise{P5}, build: commitAfterCancel(model.OutcomeCanceled, model.OutcomeUnknown)},
		{name: "resume after a cancel", build: loseLockAfter(eventlog.Cancel, eventlog.Resume)},
		{name: "resume after a successful cancel", violated: []Promise{P9}, build: func(s *scenario) {
			loseLockAfter(eventlog.Cancel, eventlog.Resume)(s)
			s.appendRecord(eventlog.Record{Type: eventlog.Cancel, Txn: s.Attempts[0].Txn, Outcome: model.OutcomeCanceled})
		}},
		{name: "torn tail without a resume", violated: []Promise{P9}, build: func(s *scenario) {
			loseLockAfter(eventlog.Cancel)(s)
			s.tearLog(5)
		}},
		{name: "resume in a torn tail", build: func(s *scenario) {
			loseLockAfter(eventlog.Cancel)(s)
			s.Attempts[0].ResumeNode = 4
			s.tearLog(5)
		}},
		{name: "torn tail long after the transaction", violated: []Promise{P9}, build: func(s *scenario) {
			loseLockAfter(eventlog.Cancel)(s)
			s.advanceTime(time.Minute)
			s.commitTxn(1, 1, "{4}a")
			s.tearLog(5)
		}},
		{name: "torn tail before an earlier restart", violated: []Promise{P9}, build: func(s *scenario) {
			s.commitTxn(1, 1, "{4}a")
			s.restartNode(5, 0)
			s.openEpoch(4, 5)
			s.advanceTime(time.Minute)
			loseLockAfter(eventlog.Cancel)(s)
		}},
		{name: "lost lock without a resume", violated: []Promise{P9}, build: loseLockAfter(eventlog.Cancel)},
		{name: "lost lock without a cancel", violated: []Promise{P9}, build: loseLockAfter(eventlog.Resume)},
	})
}

func TestRefusalWithGrantsThatTheClientDidNotSee(t *testing.T) {
	refuseCall := func(grantedKey string, keys ...string) func(*scenario) {
		return func(s *scenario) {
			txn := s.grantLock(s.beginTxn(1), grantedKey, model.Exclusive)
			txn.Locks = nil
			for _, key := range keys {
				txn.Locks = append(txn.Locks, history.LockCall{Key: key, Mode: model.Exclusive, StartTime: txn.StartTime, EndTime: s.getClientTime()})
			}
			s.appendOnHeldShards(txn, eventlog.Release, model.OutcomeOverloaded)
			s.reportOutcome(txn, model.OutcomeOverloaded)
		}
	}
	runScenarioTests(t, []scenarioTest{
		{name: "only key", violated: []Promise{P9}, build: refuseCall("{0}a", "{0}a")},
		{name: "first shard", violated: []Promise{P9}, build: refuseCall("{0}a", "{0}a", "{1}b")},
		{name: "tried shard", build: refuseCall("{1}b", "{0}a", "{1}b")},
	})
}

func TestDeadlockErrorWithOmittedMembers(t *testing.T) {
	const memberCount = 1010
	truncateError := func(firstIndex, listedCount, omittedCount int) func(*scenario) {
		return func(s *scenario) {
			s.breakCycle(s.formRing(memberCount)...)
			victim := &s.Attempts[0]
			victim.Cycle, victim.OmittedMemberCount = victim.Cycle[firstIndex:firstIndex+listedCount], omittedCount
		}
	}
	runScenarioTests(t, []scenarioTest{
		{name: "prefix", build: truncateError(0, memberCount-3, 3)},
		{name: "wrong count", violated: []Promise{P2}, build: truncateError(0, memberCount-3, 2)},
		{name: "no count", violated: []Promise{P2}, build: truncateError(0, memberCount-3, 0)},
		{name: "other members", violated: []Promise{P2}, build: truncateError(1, memberCount-3, 3)},
		{name: "omission of members that fit", violated: []Promise{P2}, build: truncateError(0, 2, memberCount-2)},
	})
}

func TestFailedResumeNeedsFaultOfItsNode(t *testing.T) {
	resumeDuringPartition := func(resumeNode model.NodeID) func(*scenario) {
		return endWaitAs(model.OutcomeUnavailable, func(s *scenario, txn *testTxn) {
			txn.ResumeNode = resumeNode
			s.runFault("partition", time.Second, 5)
		})
	}
	runScenarioTests(t, []scenarioTest{
		{name: "partitioned node", build: resumeDuringPartition(5)},
		{name: "other node", violated: []Promise{P9}, build: resumeDuringPartition(4)},
	})
}
