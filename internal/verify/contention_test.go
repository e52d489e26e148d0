package verify

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// loseElection makes node 2 lose shard 1, and one lock, after a silence, as an overloaded leader does.
func (s *scenario) loseElection() {
	txn := s.grantLock(s.beginTxn(1), "{1}a", model.Shared)
	s.advanceTime(3 * time.Second)
	s.appendRecord(eventlog.Record{Type: eventlog.TableClose, Shard: 1, Outcome: model.OutcomeLockLost})
	s.openEpoch(1, 3)
	s.reportOutcome(txn, model.OutcomeLockLost)
}

func TestElectionProvesNoFault(t *testing.T) {
	s := newScenario(nil)
	s.loseElection()
	for _, historyPaths := range [][]string{nil, {writeHistoryFile(t, history.Header{}, s.Attempts)}} {
		result, err := CheckFiles(t.Context(), Options{DataDirectories: []string{s.writeLogs(t)}, HistoryPaths: historyPaths})
		require.NoError(t, err)
		require.Equal(t, map[Promise]int{P9: 1 + len(historyPaths)}, result.ViolationCounts)
	}
	s = newScenario(nil)
	s.runFault("pause", time.Second, 2)
	s.loseElection()
	requireFindings(t, s.checkRecording(t), nil, nil)
}

func TestPauseExplainsTableThatClosesLongAfterTheFailover(t *testing.T) {
	for pausedNode, expected := range map[model.NodeID][]Promise{2: nil, 1: {P9}} {
		s := newScenario(nil)
		s.grantLock(s.beginTxn(1), "{1}a", model.Shared)
		s.advanceTime(time.Minute)
		s.runFault("pause", time.Second, pausedNode)
		s.openEpoch(1, 3)
		s.runFault("pause", 7*time.Second, pausedNode)
		s.leaders[1] = 2
		s.epochs[1]--
		s.appendRecord(eventlog.Record{Type: eventlog.TableClose, Shard: 1, Outcome: model.OutcomeLockLost})
		requireFindings(t, s.checkRecording(t), expected, nil)
	}
}

// BenchmarkDenseGraph has transactions share some rows and wait for one more. Their waits then end in random order.
func BenchmarkDenseGraph(b *testing.B) {
	for _, size := range []struct{ txnCount, rowCount int }{{10_000, 1000}, {60_000, 1000}, {40_000, 1}} {
		b.Run(fmt.Sprintf("%d-on-%d", size.txnCount, size.rowCount), func(b *testing.B) {
			s, random := newScenario(nil), rand.New(rand.NewPCG(1, 0))
			s.step = time.Microsecond // keeps every cycle within the limit of P3
			drawKey := func() string { return fmt.Sprint("row", random.IntN(size.rowCount)) }
			transactions := make([]*testTxn, size.txnCount)
			for index := range transactions {
				transactions[index] = s.beginTxn(1)
				for range min(5, size.rowCount) {
					s.grantLock(transactions[index], drawKey(), model.Shared)
				}
			}
			for _, txn := range transactions {
				s.enqueueWait(txn, drawKey(), model.Exclusive)
			}
			for _, index := range random.Perm(size.txnCount) {
				s.endWait(transactions[index], eventlog.Withdraw, model.OutcomeCanceled)
				s.appendOnHeldShards(transactions[index], eventlog.Release, model.OutcomeCanceled)
			}
			for b.Loop() {
				result, err := CheckRecords(b.Context(), s.Recording)
				require.NoError(b, err)
				require.NoError(b, result.Err())
			}
		})
	}
}
