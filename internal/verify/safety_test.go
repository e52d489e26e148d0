package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/report"
)

func TestAborts(t *testing.T) {
	runScenarioTests(t, []scenarioTest{
		{name: "real cycle", build: func(s *scenario) { s.breakCycle(s.formRing(300)...) },
			checkReport: func(t *testing.T, result *Report) {
				require.Equal(t, 1, result.DeadlockAborts)
				require.Equal(t, 300, result.PeakWaiters)
				require.Equal(t, 1, result.CycleLifetimes["100-499"].Count)
				require.Zero(t, result.CycleLifetimes["2-6"].Count)
			}},
		{name: "two upgraders", build: func(s *scenario) {
			a, b := s.grantLock(s.beginTxn(1), "{0}k", model.Shared), s.grantLock(s.beginTxn(2), "{0}k", model.Shared)
			s.breakCycle(s.enqueueWait(a, "{0}k", model.Exclusive), s.enqueueWait(b, "{0}k", model.Exclusive))
		}},
		{name: "member cancels before the decision", violated: []Promise{P1}, build: func(s *scenario) {
			r := s.pinCycle(s.formRing(3)...)
			s.endWait(r.members[1], eventlog.Withdraw, model.OutcomeCanceled)
			r.abortVictim().finishVictim()
		}, checkReport: func(t *testing.T, result *Report) {
			require.Len(t, result.Violations[0].Transactions, 3)
			require.Regexp(t, "withdraw .* outcome=CANCELED.* abort .*client", result.Violations[0].Records)
		}},
		{name: "decision after the pins expired", violated: []Promise{P1}, build: func(s *scenario) {
			r := s.pinCycle(s.formRing(2)...)
			s.advanceTime(2 * testPin)
			r.abortVictim().finishVictim()
		}},
		{name: "skewed timestamps order an expired pin's withdrawal before the decision", build: func(s *scenario) {
			r := s.pinCycle(s.formRing(2)...)
			s.advanceTime(testPin)
			s.endWait(r.members[1], eventlog.Withdraw, model.OutcomeCanceled)
			s.advanceTime(-testPin)
			r.abortVictim().finishVictim()
		}},
		{name: "no pins", violated: []Promise{P1}, build: func(s *scenario) {
			s.breakCycle(s.formRing(2)...)
			s.deleteRecords(func(r eventlog.Record) bool { return r.Type == eventlog.Pin })
		}},
		{name: "edge from an ended epoch", violated: []Promise{P1}, build: func(s *scenario) {
			r := s.pinCycle(s.formRing(3)...)
			s.openEpoch(2, 5)
			s.advanceTime(testPin - time.Millisecond)
			r.abortVictim().finishVictim()
		}},
		{name: "unrecorded wait", violated: []Promise{P2}, build: func(s *scenario) {
			s.breakCycle(s.formRing(2)...)
			s.deleteRecords(func(r eventlog.Record) bool { return r.Type == eventlog.Wait && r.Shard == 0 })
		}},
		{name: "edge that was not synced before a crash", violated: []Promise{P2}, build: func(s *scenario) {
			s.tearLog(3)
			s.breakCycle(s.formRing(3)...)
		}},
		{name: "pin lost in a crash", build: func(s *scenario) {
			members := s.formRing(3)
			s.tearLog(3)
			s.breakCycle(members...)
		}, checkReport: func(t *testing.T, result *Report) {
			require.Equal(t, report.TornTails{Streams: 1, Pins: 1}, result.TornTails)
		}},
		{name: "two victims", violated: []Promise{P4}, build: func(s *scenario) {
			members := s.formRing(2)
			first, second := s.pinCycle(members...), s.pinCycle(members[1], members[0])
			first.abortVictim().finishVictim()
			second.abortVictim().finishVictim()
		}},
		{name: "victim is only queued between members", violated: []Promise{P4}, build: func(s *scenario) {
			members := s.formRing(2)
			queued := s.enqueueWait(s.beginTxn(1), "{0}ring", model.Exclusive)
			s.breakCycle(queued, members[0], members[1])
			s.breakCycle(members...)
		}},
		{name: "victim commits", violated: []Promise{P5}, build: func(s *scenario) {
			s.appendOnHeldShards(s.pinCycle(s.formRing(2)...).abortVictim().members[0], eventlog.Release, model.OutcomeCommitted)
		}},
	})
}

func TestCertificates(t *testing.T) {
	runScenarioTests(t, []scenarioTest{
		{name: "edge differs from the records", violated: []Promise{P2}, build: func(s *scenario) {
			r := s.pinCycle(s.formRing(2)...).abortVictim()
			r.certificate.Edges[1].GrantedAt++
			r.finishVictim()
		}},
		{name: "no certificate", violated: []Promise{P2}, build: func(s *scenario) {
			s.breakCycle(s.formRing(2)...)
			s.deleteRecords(func(r eventlog.Record) bool { return r.Type == eventlog.Certify })
		}},
		{name: "no abort record", violated: []Promise{P2, P8}, build: func(s *scenario) {
			s.breakCycle(s.formRing(2)...)
			s.deleteRecords(func(r eventlog.Record) bool { return r.Type == eventlog.Abort })
		}},
		{name: "abort record lost in a crash", build: func(s *scenario) {
			r := s.pinCycle(s.formRing(2)...)
			s.tearLog(2)
			r.abortVictim().certifyOnNode(3)
			s.appendOnHeldShards(r.members[0], eventlog.Release, model.OutcomeDeadlock)
			s.openEpoch(1, 3)
			s.reportOutcome(r.members[0], model.OutcomeLockLost)
		}, checkReport: func(t *testing.T, result *Report) {
			require.Equal(t, report.TornTails{Streams: 1, Aborts: 1}, result.TornTails)
			require.Equal(t, "crash", result.InferredFaults[0].Kind)
		}},
	})
}

func TestMutualExclusion(t *testing.T) {
	grantKey := func(s *scenario, mode model.Mode) *testTxn { return s.grantLock(s.beginTxn(1), "{0}k", mode) }
	runScenarioTests(t, []scenarioTest{
		{name: "shared holders", build: func(s *scenario) {
			grantKey(s, model.Shared)
			grantKey(s, model.Shared)
		}},
		{name: "shared after exclusive", violated: []Promise{P6}, build: func(s *scenario) {
			grantKey(s, model.Exclusive)
			grantKey(s, model.Shared)
		}},
		{name: "upgrade beside another holder", violated: []Promise{P6}, build: func(s *scenario) {
			first := grantKey(s, model.Shared)
			grantKey(s, model.Shared)
			s.grantLock(first, "{0}k", model.Exclusive)
		}},
		{name: "new epoch ends unprepared locks", build: func(s *scenario) {
			grantKey(s, model.Exclusive)
			s.openEpoch(0, 2)
			grantKey(s, model.Exclusive)
		}},
		{name: "new epoch keeps restated locks", violated: []Promise{P6}, build: func(s *scenario) {
			s.openEpoch(0, 2, grantKey(s, model.Exclusive).grants...)
			grantKey(s, model.Exclusive)
		}},
		{name: "old leader grants", violated: []Promise{P6}, build: func(s *scenario) {
			s.openEpoch(0, 2)
			s.advanceTime(time.Second)
			s.leaders[0] = 1
			grantKey(s, model.Exclusive)
		}},
		{name: "closed table grants", violated: []Promise{P6}, build: func(s *scenario) {
			s.appendRecord(eventlog.Record{Type: eventlog.TableClose, Subtype: eventlog.TableCloseHandedOver})
			grantKey(s, model.Exclusive)
		}},
		{name: "rotation restates the table", build: func(s *scenario) { s.openTable(0, 1, true, grantKey(s, model.Exclusive).grants...) }},
		{name: "rotation reveals an unrecorded release", violated: []Promise{P2}, build: func(s *scenario) {
			grantKey(s, model.Exclusive)
			s.openTable(0, 1, true)
		}},
	})
}

func TestVictimRelease(t *testing.T) {
	// releaseFirstShard aborts a victim with fenced locks on shards 0 and 3, and releases those on shard 0.
	releaseFirstShard := func(s *scenario) *testTxn {
		victim := s.grantLock(s.grantLock(s.beginTxn(1), "{0}a", model.Exclusive), "{3}b", model.Exclusive)
		survivor := s.enqueueWait(s.grantLock(s.beginTxn(1), "{1}c", model.Exclusive), "{0}a", model.Exclusive)
		s.appendOnHeldShards(s.enqueueWait(victim, "{1}c", model.Exclusive), eventlog.Fence, model.OutcomeOpen)
		s.pinCycle(victim, survivor).abortVictim()
		s.appendRecord(eventlog.Record{Type: eventlog.Release, Txn: victim.Txn, Outcome: model.OutcomeDeadlock})
		return victim
	}
	// The survivor still waits for the row, so the reader gets it through the queue.
	regrantRow := func(s *scenario) {
		s.endWait(s.enqueueWait(s.beginTxn(1), "{0}a", model.Shared), eventlog.Grant, model.OutcomeOpen)
	}
	runScenarioTests(t, []scenarioTest{
		{name: "lifetime ends with the last fence", build: func(s *scenario) {
			victim := releaseFirstShard(s)
			s.appendOnHeldShards(victim, eventlog.Release, model.OutcomeDeadlock)
			s.advanceTime(7 * time.Millisecond)
			s.appendOnHeldShards(victim, eventlog.Unfence, model.OutcomeOpen)
			regrantRow(s)
		}, checkReport: func(t *testing.T, result *Report) {
			require.InDelta(t, 7, result.CycleLifetimes["2"].Max, 0.3)
			require.InDelta(t, 7, result.CyclePhases[report.PhaseRelease].Max, 0.3)
		}},
		{name: "fence lifts late", violated: []Promise{P3}, build: func(s *scenario) {
			victim := releaseFirstShard(s)
			s.appendOnHeldShards(victim, eventlog.Release, model.OutcomeDeadlock)
			s.advanceTime(3 * time.Second)
			s.appendOnHeldShards(victim, eventlog.Unfence, model.OutcomeOpen)
		}},
		{name: "early grant", violated: []Promise{P7}, build: func(s *scenario) {
			releaseFirstShard(s)
			regrantRow(s)
		}},
		{name: "early grant by a new leader during a partition", violated: []Promise{P7}, build: func(s *scenario) {
			releaseFirstShard(s)
			s.runFault("partition", time.Second, 4)
			s.openEpoch(0, 2)
			regrantRow(s)
		}},
		{name: "grant after the other shard's next epoch", build: func(s *scenario) {
			victim := releaseFirstShard(s)
			s.openEpoch(3, 5, eventlog.Record{Type: eventlog.Fence, Shard: 3, Txn: victim.Txn})
			regrantRow(s)
		}},
		{name: "release lost in a crash", build: func(s *scenario) {
			releaseFirstShard(s)
			s.tearLog(4)
			regrantRow(s)
		}, checkReport: func(t *testing.T, result *Report) { require.Equal(t, 1, result.TornTails.Releases) }},
	})
}
