package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// excludeResume has a snapshot open while the resume of a, without a call, has reached only shard 1.
func (s *script) excludeResume(a *attempt, prefix string) (claims *interceptor) {
	claims = s.withholdMessages(resumeNode, 1, claimText)
	a.resumeOn(s.getNode(resumeNode))
	s.runFor(settleTime)
	s.requireSnapshot(s.beginSnapshot(s.getNode(5), prefix, snapshotKeys))
	return claims
}

// runForEachFailover runs body without a failover, and with that of each of failedShards.
func runForEachFailover(t *testing.T, failedShards []model.ShardID, body func(s *script, failOver func())) {
	t.Parallel()
	t.Run("no failover", func(t *testing.T) { runScript(t, func(s *script) { body(s, func() {}) }) })
	for _, shard := range failedShards {
		t.Run(fmt.Sprint("failover of shard ", shard), func(t *testing.T) {
			runScript(t, func(s *script) { body(s, func() { s.failOver(shard)() }) })
		})
	}
}

// The snapshot begins after the acknowledgment of the next writer of the row that the first owner has released for its commit.
func TestCommitThatAResumeHasOmittedDoesNotFollowASnapshot(t *testing.T) {
	runForEachFailover(t, []model.ShardID{0, 1}, func(s *script, failOver func()) {
		first, request := s.overwriteReleasedRead()
		s.startFault((*faultInjector).cutClients, coordinatorNode)()
		first.resume.scriptedMismatch = func(call *pb.Call) *pb.Call {
			precedeWithResumeOperation(call)
			return nil
		}
		claims := s.excludeResume(first, "{1}")
		first.resume.scriptedMismatch = nil
		failOver()
		first.resumeOn(s.getNode(5))
		s.requireOutcome(model.OutcomeLockLost, first)
		claims.deliverMessages()
		request.deliverMessages()
	})
}

func TestCommitThatFollowsASnapshotDuringAResumeCanBeResumed(t *testing.T) {
	runForEachFailover(t, []model.ShardID{1}, func(s *script, failOver func()) {
		a := s.beginHolding(0, shared, "{0}a")
		s.acquireLocks(a, exclusive, "{1}b")
		a.resume.isAutomatic = true
		s.excludeResume(a, "").deliverMessages()
		request := s.withholdMessages(resumeNode, anyNode, "route 1 *wire.CommitRequest")
		a.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, s.beginWaiting("{0}a"))
		failOver()
		a.resumeOn(s.getNode(5))
		s.requireOutcome(model.OutcomeCommitted, a)
		request.deliverMessages()
	})
}

// The resumes of the holders overlap, so every hold meets an unfinished one and a change of an owner.
func TestSnapshotsOpenBesideManyMovingHolders(t *testing.T) {
	const holderCount, moveCount, moveInterval = 60, 200, 25 * time.Millisecond
	runScript(t, func(s *script) {
		var holders []*attempt
		for index := range holderCount {
			holders = append(holders, s.beginHolding(0, exclusive, fmt.Sprint("{0}row", index), fmt.Sprint("{1}row", index)))
		}
		for index, holder := range holders {
			holder.resume.isAutomatic = true
			for move := range moveCount {
				s.schedule(time.Duration(move*holderCount+index)*moveInterval/holderCount, func() {
					holder.resumeOn(s.getNode(model.NodeID(4 + move%3)))
				})
			}
		}
		s.runFor(settleTime)
		for _, prefix := range []string{"", "{0}"} {
			reader := s.beginSnapshot(s.getNode(3), prefix, snapshotKeys)
			require.True(s.t, s.runUntil(time.Second, func() bool { return reader.FinishTime != 0 }), "the snapshot has not opened")
			s.requireSnapshot(reader)
		}
		s.runFor(moveCount * moveInterval)
		for _, holder := range holders {
			holder.commitAfter(0)
		}
		s.requireOutcome(model.OutcomeCommitted, holders...)
	})
}

func TestSnapshotsAreSerializableBesideRandomResumes(t *testing.T) {
	for seed := range 10 * *scriptSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := newRandomSource(seed)
			p := drawPlan(random)
			p.workload.resumePercent, p.workload.earlyResumePercent, p.snapshotInterval = 100, 60, 100*time.Millisecond
			w := newWorld(p, random, Options{})
			w.runAllPhases()
			checkRandomRun(t, new(Result{Seed: seed, Violations: w.violations}).Err())
		})
	}
}
