package verify

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// readAfterUnknownCommit changes two keys from 1 to 2 with unknown outcome, then reads first and second from them.
func readAfterUnknownCommit(isLogged bool, first, second int) func(*scenario) {
	return func(s *scenario) {
		s.commitTxn(0, 1, "{0}a", "{1}b")
		txn := s.callCommit(1, 2, "{0}a", "{1}b")
		s.appendOnHeldShards(txn, eventlog.Release, map[bool]model.Outcome{true: model.OutcomeCommitted, false: model.OutcomeLockLost}[isLogged])
		s.runFault("kill", time.Second, 1)
		s.commitTxn(first, first, "{0}a")
		s.commitTxn(second, second, "{1}b")
		s.reportOutcome(txn, model.OutcomeUnknown)
	}
}

func TestSerializability(t *testing.T) {
	runScenarioTests(t, []scenarioTest{
		{name: "data from before the history", build: func(s *scenario) {
			s.commitTxn(41, 42, "{0}a", "{1}b")
			s.commitTxn(42, 42, "{0}a", "{1}b")
		}, checkReport: func(t *testing.T, result *Report) {
			require.EqualValues(t, 2, result.KeysReadBack)
			require.Equal(t, map[string]int64{"COMMITTED": 2}, result.Outcomes)
			require.Empty(t, result.NotChecked)
		}},
		{name: "no history", build: func(*scenario) {},
			checkReport: func(t *testing.T, result *Report) { require.Equal(t, []Promise{P5, P8, P9}, result.NotChecked) }},
		{name: "lost write", violated: []Promise{P5}, build: func(s *scenario) {
			s.commitTxn(0, 1, "{0}a")
			s.commitTxn(0, 0, "{0}a")
		}},
		{name: "no final read", unverified: []Promise{P5}, build: func(s *scenario) { s.commitTxn(0, 1, "{0}a") }},
		{name: "writer outside the history", unverified: []Promise{P5}, build: func(s *scenario) {
			s.commitTxn(0, 1, "{0}a")
			s.appendOnHeldShards(s.callCommit(1, 2, "{0}a"), eventlog.Release, model.OutcomeCommitted)
			s.commitTxn(2, 2, "{0}a")
		}},
		{name: "failed commit takes effect", violated: []Promise{P5}, build: func(s *scenario) {
			txn := s.callCommit(0, 1, "{0}a")
			s.runFault("pause", time.Second, 1)
			s.appendOnHeldShards(txn, eventlog.Release, model.OutcomeCommitted)
			s.reportOutcome(txn, model.OutcomeUnavailable)
		}},
		{name: "reader commits after a writer took its lock", violated: []Promise{P5, P6}, build: func(s *scenario) {
			reader := s.callCommit(0, 0, "{0}a")
			s.openEpoch(0, 2)
			s.commitTxn(0, 1, "{0}a")
			reader.FinishTime = s.getClientTime()
			s.reportOutcome(reader, model.OutcomeCommitted)
		}},
		{name: "unknown outcome that committed", build: readAfterUnknownCommit(false, 2, 2)},
		{name: "unknown outcome that aborted", build: readAfterUnknownCommit(false, 1, 1)},
		{name: "unknown outcome that is not atomic", violated: []Promise{P5}, build: readAfterUnknownCommit(false, 2, 1)},
		{name: "logged commit that is undone", violated: []Promise{P5}, build: readAfterUnknownCommit(true, 1, 1)},
	})
}

func TestKeysAreReplayedInSeveralPasses(t *testing.T) {
	const keyCount = 8192
	s := newScenario(nil)
	for index := range keyCount {
		s.commitTxn(0, 1, strconv.Itoa(index))
		s.commitTxn(min(index%1024, 1), min(index%1024, 1), strconv.Itoa(index))
	}
	v := s.newVerifier(t)
	v.maxKeysPerPass = keyCount / 4
	result, err := v.runPasses(t.Context())
	require.NoError(t, err)
	logs, err := survey.ReadInput(t.Context(), s.newVerifier(t).input, findings.NewCollection())
	require.NoError(t, err)
	require.Greater(t, logs.Clients.EstimateKeyCount(), v.maxKeysPerPass)
	require.Equal(t, map[Promise]int{P5: keyCount / 1024}, result.ViolationCounts)
	require.EqualValues(t, keyCount, result.KeysReadBack)
	require.EqualValues(t, 2*keyCount, result.Attempts)
}

// endWaitAs ends a wait of 1 s on node 2, coordinated by node 1, with outcome. prepare may be nil.
func endWaitAs(outcome model.Outcome, prepare func(*scenario, *testTxn)) func(*scenario) {
	return func(s *scenario) {
		s.grantLock(s.beginTxn(1), "{1}b", model.Exclusive)
		txn := s.enqueueWait(s.grantLock(s.beginTxn(1), "{0}a", model.Shared), "{1}b", model.Shared)
		s.advanceTime(time.Second)
		if prepare != nil {
			prepare(s, txn)
		}
		s.endWait(txn, eventlog.Withdraw, model.OutcomeLockTimeout)
		s.reportOutcome(txn, outcome)
	}
}

func TestOutcomes(t *testing.T) {
	setTimeout := func(timeout time.Duration) func(*scenario, *testTxn) {
		return func(_ *scenario, txn *testTxn) { txn.getLastCall().Timeout = timeout.Microseconds() }
	}
	injectFault := func(kind string, node model.NodeID) func(*scenario, *testTxn) {
		return func(s *scenario, _ *testTxn) { s.runFault(kind, time.Second, node) }
	}
	runScenarioTests(t, []scenarioTest{
		{name: "timeout", build: endWaitAs(model.OutcomeLockTimeout, setTimeout(time.Second))},
		{name: "early timeout", violated: []Promise{P9}, build: endWaitAs(model.OutcomeLockTimeout, setTimeout(2*time.Second))},
		{name: "default timeout", violated: []Promise{P9}, build: endWaitAs(model.OutcomeLockTimeout, nil)},
		{name: "timeout reported as deadlock", violated: []Promise{P8}, build: endWaitAs(model.OutcomeDeadlock, setTimeout(time.Second))},
		{name: "overloaded with a lock", violated: []Promise{P9}, build: endWaitAs(model.OutcomeOverloaded, nil)},
		{name: "unrequested rollback", violated: []Promise{P9}, build: endWaitAs(model.OutcomeRolledBack, nil)},
		{name: "unrequested no-wait", violated: []Promise{P8}, build: endWaitAs(model.OutcomeLockNotAvailable, nil)},
		{name: "cancel", build: endWaitAs(model.OutcomeCanceled, func(_ *scenario, txn *testTxn) { txn.getLastCall().Canceled = true })},
		{name: "operator's cancel", build: endWaitAs(model.OutcomeCanceled, func(s *scenario, txn *testTxn) {
			s.appendRecord(eventlog.Record{Type: eventlog.Cancel, Txn: txn.Txn})
		})},
		{name: "fault reported as cancel", violated: []Promise{P9}, build: endWaitAs(model.OutcomeCanceled, injectFault("pause", 2))},
		{name: "unavailable shard", build: endWaitAs(model.OutcomeUnavailable, injectFault("pause", 2))},
		{name: "unavailable coordinator", build: endWaitAs(model.OutcomeUnavailable, injectFault("pause", 1))},
		{name: "unrelated fault", violated: []Promise{P9}, build: endWaitAs(model.OutcomeUnavailable, injectFault("pause", 4))},
		{name: "lock lost without a fault", violated: []Promise{P9}, build: endWaitAs(model.OutcomeLockLost, nil)},
	})
}
