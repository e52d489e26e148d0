package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

func TestRandomMismatchedResumesAreSafe(t *testing.T) { runRandomMismatches(t, false) }

func TestRandomBasicMismatchesWithoutACancelAreSafe(t *testing.T) { runRandomMismatches(t, true) }

func runRandomMismatches(t *testing.T, hasOnlyBasicMismatches bool) {
	for seed := range 10 * *scriptSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := newRandomSource(seed)
			p := drawPlan(random)
			p.workload.resumePercent, p.workload.earlyResumePercent, p.workload.mismatchPercent = 100, 30, 50
			p.workload.operatorCancelPercent, p.workload.openLookupPercent, p.snapshotInterval = 0, 0, 0
			p.workload.hasOnlyBasicMismatches = hasOnlyBasicMismatches
			options := Options{}
			if *isScriptTraced {
				options.Trace = t.Output()
			}
			w := newWorld(p, random, options)
			w.runAllPhases()
			checkRandomRun(t, new(Result{Seed: seed, Violations: w.violations}).Err())
		})
	}
}

// resumeWithMismatch returns the outcome of the reply. The attempt then looks up an unknown one.
func (s *script) resumeWithMismatch(a *attempt, change mismatch) model.Outcome {
	return s.resumeOnWithMismatch(a, resumeNode, change)
}

func (s *script) resumeOnWithMismatch(a *attempt, target model.NodeID, change mismatch) (outcome model.Outcome) {
	a.resume.scriptedMismatch = change
	a.resume.onOutcome = func(received model.Outcome) { outcome, a.resume.onOutcome = received, nil }
	a.resumeOn(s.getNode(target))
	s.waitUntil("the reply to the resume", func() bool { return outcome != model.OutcomeOpen })
	return outcome
}

// commitWithoutReply lets the old owner complete the pending call of a, whose primary is led by node 4.
func (s *script) commitWithoutReply(startCall func()) {
	reply := s.withholdMessages(4, coordinatorNode, "CommitReply")
	startCall()
	reply.waitForMessages(1)
	s.runFor(4 * settleTime)
	s.schedule(5*time.Second, reply.deliverMessages)
}

func replaceStepKeys(key string) mismatch {
	return func(call *pb.Call) *pb.Call {
		for _, step := range call.GetSteps() {
			step.Key = []byte(key)
		}
		return nil
	}
}

// The primary of the committed call is in neither the resume state nor the resumed call.
func TestResumeDoesNotDenyACommitOnAnotherPrimary(t *testing.T) {
	for name, change := range map[string]mismatch{"other steps": replaceStepKeys("{4}c"), "rollback": replaceWithRollback} {
		for _, operation := range []pb.Operation{shared, exclusive} {
			for failoverCount := range 3 {
				t.Run(fmt.Sprint(name, " ", operation, " ", failoverCount, " failovers"), func(t *testing.T) {
					runScript(t, func(s *script) {
						caller := s.beginHolding(0, operation, "{0}a")
						s.commitWithoutReply(func() { caller.commitSteps("{3}b") })
						for range failoverCount {
							s.failOver(0)()
							s.runFor(time.Second)
						}
						require.Equal(s.t, model.OutcomeUnknown, s.resumeWithMismatch(caller, change))
						s.requireOutcome(model.OutcomeCommitted, caller)
					})
				})
			}
		}
	}
}

// Shard 0 has lost its vote with its leader, and refuses the claim before the primary answers.
func TestRefusedResumeWaitsForAllItsShards(t *testing.T) {
	runScript(t, func(s *script) {
		caller := s.beginHolding(0, shared, "{0}a")
		s.acquireLocks(caller, exclusive, "{3}b")
		s.commitWithoutReply(func() { caller.commitAfter(0) })
		s.failOver(0)()
		s.beginWaiting("{0}a")
		claims := s.withholdMessages(resumeNode, 4, claimText)
		s.schedule(500*time.Millisecond, claims.deliverMessages)
		require.Equal(s.t, model.OutcomeUnknown, s.resumeWithMismatch(caller, replaceWithRollback))
		s.requireOutcome(model.OutcomeCommitted, caller)
	})
}

func TestResumeConfirmsOnlyTheCommittedCall(t *testing.T) {
	changeValues := func(call *pb.Call) *pb.Call {
		call.Writes[len(call.GetWrites())-1].Value = []byte("other")
		return nil
	}
	for expected, change := range map[model.Outcome]mismatch{model.OutcomeUnknown: changeValues, model.OutcomeCommitted: nil} {
		for _, isPipelined := range []bool{false, true} {
			t.Run(fmt.Sprint(expected, " pipelined=", isPipelined), func(t *testing.T) {
				runScript(t, func(s *script) {
					caller := s.beginHolding(0, exclusive, "{3}b", "{0}a")
					s.commitWithoutReply(func() {
						if isPipelined {
							caller.commitSteps("{3}c")
						} else {
							caller.commitAfter(0)
						}
					})
					defer s.failOver(3)()
					require.Equal(s.t, expected, s.resumeWithMismatch(caller, change))
					s.requireOutcome(model.OutcomeCommitted, caller)
				})
			})
		}
	}
}

// The old owner has released the row by a vote or a rollback. The final read fails if the resume overwrites the writer's value.
func TestResumeDoesNotWriteUnderAReleasedLock(t *testing.T) {
	for _, ending := range []pb.Operation{pb.Operation_OPERATION_COMMIT, pb.Operation_OPERATION_ROLLBACK} {
		for _, operation := range []pb.Operation{pb.Operation_OPERATION_COMMIT, pb.Operation_OPERATION_COMMIT_STEPS} {
			t.Run(fmt.Sprint(ending, " then ", operation), func(t *testing.T) {
				runScript(t, func(s *script) {
					caller := s.beginHolding(0, exclusive, "{0}a")
					caller.connection.isClosed = true
					s.withholdMessages(coordinatorNode, anyNode, "RevocationRequest") // Only the ended token then refuses the resume.
					caller.sendCall(&pb.Call{Operation: ending})
					writer := s.beginWaiting("{0}a")
					s.requireOutcome(model.OutcomeCommitted, writer)
					defer s.failOver(0)()
					caller.isBusy = true
					outcome := s.resumeWithMismatch(caller, func(call *pb.Call) *pb.Call {
						call.Operation, call.Writes = operation, []*pb.Write{{Key: []byte("{0}a"), Value: []byte("stale")}}
						call.Steps = []*pb.Step{{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("{3}b"), Value: []byte("stale")}}
						return nil
					})
					require.Equal(s.t, model.OutcomeUnknown, outcome)
				})
			})
		}
	}
}

func TestMismatchedResumeDoesNotAbortAStagedCommit(t *testing.T) {
	for name, change := range map[string]mismatch{"reversed": reverseWrites, "rollback": replaceWithRollback} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				writer, reader, prepare := s.stageCommit()
				reader.commitAfter(0)
				require.Equal(s.t, model.OutcomeUnknown, s.resumeWithMismatch(writer, change))
				prepare.deliverMessages()
				s.requireOutcome(model.OutcomeCommitted, writer, reader)
			})
		})
	}
}

func TestSecondResumeDoesNotAbortAStagedCommit(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][2]model.NodeID{{5, resumeNode}, {5, 5}, {5, coordinatorNode}, {coordinatorNode, resumeNode}, {coordinatorNode, coordinatorNode}} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			runScript(t, func(s *script) {
				writer, reader, prepare := s.stageCommit()
				reader.commitAfter(0)
				repeatedPrepare := s.withholdMessages(nodes[0], 4, "CommitRequest")
				writer.resumeOn(s.getNode(nodes[0]))
				repeatedPrepare.waitForMessages(1)
				prepare.removeInterceptor()
				s.network.deliverMessage(prepare.messages[0]) // The others are copies of repeatedPrepare.
				s.runFor(settleTime)
				require.Equal(s.t, model.OutcomeUnknown, s.resumeOnWithMismatch(writer, nodes[1], reverseWrites))
				repeatedPrepare.deliverMessages()
				s.requireOutcome(model.OutcomeCommitted, writer, reader)
			})
		})
	}
}

// The primary stages the commit of reader by itself, because that waits for the commit of writer.
func TestMismatchedResumeDoesNotAbortACommitThatItsPrimaryHasStaged(t *testing.T) {
	runScript(t, func(s *script) {
		writer, reader, prepare := s.stageCommit()
		nextReader := s.beginWaiting("{0}a")
		reader.commitAfter(0)
		s.waitUntil("the grant of the second staged value", nextReader.isGranted)
		require.Equal(s.t, model.OutcomeUnknown, s.resumeOnWithMismatch(reader, 5, func(call *pb.Call) *pb.Call {
			call.Writes[0].Value = []byte("other")
			return nil
		}))
		prepare.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, writer, reader, nextReader)
	})
}

// The interrupted call waits on shard 3, which the resume does not claim, and then asks shard 0 for its vote. The final read finds its write.
func TestReplacedPipelinedCallDoesNotCommit(t *testing.T) {
	runScript(t, func(s *script) {
		blocker := s.beginHolding(0, exclusive, "{3}b")
		caller := s.beginHolding(0, shared, "{0}a")
		caller.commitSteps("{3}b")
		s.runFor(settleTime)
		s.withholdMessages(resumeNode, coordinatorNode, "StagingCheck") // Its reply would name shard 3.
		caller.Finish = history.FinishRollback
		require.Equal(s.t, model.OutcomeRolledBack, s.resumeWithMismatch(caller, replaceWithRollback))
		blocker.commitAfter(0)
		s.runFor(4 * settleTime)
	})
}

func TestResumeWithASilentShardDoesNotDenyTheCommit(t *testing.T) {
	runScript(t, func(s *script) {
		caller := s.beginHolding(0, exclusive, "{3}b")
		s.commitWithoutReply(func() { caller.commitAfter(0) })
		claims := s.withholdMessages(resumeNode, 4, claimText)
		s.schedule(time.Second, claims.deliverMessages)
		require.Equal(s.t, model.OutcomeUnknown, s.resumeWithMismatch(caller, func(call *pb.Call) *pb.Call {
			call.Operation, call.Writes, call.Keys, call.NoWait = shared, nil, [][]byte{[]byte("{3}c")}, true
			return nil
		}))
		s.requireOutcome(model.OutcomeCommitted, caller)
	})
}

// collectOmittedCallResult makes a victim of a transaction whose resume omits a call that holds "{2}x" and waits on shard 3.
func collectOmittedCallResult(t *testing.T, beforeResume func(*script)) Result {
	return collectScriptResult(t, 0, func(s *script) {
		blocker, survivor := s.beginHolding(0, exclusive, "{3}w"), s.beginHolding(1, exclusive, "{1}b")
		victim := s.beginHolding(0, exclusive, "{0}a")
		previous := victim.connection
		victim.addSteps(step{operation: exclusive, keys: []string{"{2}x", "{3}w"}})
		survivor.lockAndCommit("{0}a")
		s.runFor(settleTime)
		beforeResume(s)
		require.Equal(t, model.OutcomeDeadlock, s.resumeWithMismatch(victim, func(call *pb.Call) *pb.Call {
			call.Keys = [][]byte{[]byte("{1}b")}
			return nil
		}))
		s.requireOutcome(model.OutcomeCommitted, survivor)
		previous.loop.post(previous.session.Close)
		blocker.commitAfter(0)
	})
}

func TestVictimReleasesTheRowsOfAnOmittedCall(t *testing.T) {
	t.Parallel()
	require.Empty(t, collectOmittedCallResult(t, func(*script) {}).Violations)
}

func TestVictimReleasesTheRowsOfAnOmittedCallOfASilentNode(t *testing.T) {
	t.Parallel()
	result := collectOmittedCallResult(t, func(s *script) { s.withholdMessages(anyNode, coordinatorNode, "StagingCheck") })
	knownissue.ExpectFailure(t, "A victim can keep the rows of a call that its resume has omitted", func(t require.TestingT) {
		require.Empty(t, result.Violations)
	})
}

// collectOmittedWaitResult makes a second resume omit the call of the first, whose wait for "{3}w" then closes a cycle.
// Before it learns of the abort, the new owner requests nextKey from leader. The survivor holds both keys.
func collectOmittedWaitResult(t *testing.T, nextKey string, leader model.NodeID) Result {
	return collectScriptResult(t, 0, func(s *script) {
		survivor, victim := s.beginHolding(1, exclusive, slices.Compact([]string{"{3}w", nextKey})...), s.beginHolding(0, exclusive, "{0}a")
		first := victim.connection
		victim.resumeOn(s.getNode(3))
		s.runFor(settleTime)
		second := victim.connection
		victim.addSteps(step{operation: exclusive, keys: []string{"{3}w"}})
		s.runFor(settleTime)
		request := s.withholdMessages(resumeNode, leader, "LockRequest")
		victim.resume.scriptedMismatch = func(call *pb.Call) *pb.Call {
			next := precedeWithResumeOperation(call)
			call.Keys, next.Keys = nil, [][]byte{[]byte(nextKey)}
			return next
		}
		victim.resumeOn(s.getNode(resumeNode))
		request.waitForMessages(1)
		survivor.addSteps(step{operation: exclusive, keys: []string{"{0}a"}})
		s.waitUntil("the abort of the victim", func() bool { return s.locks.victims[victim.Txn] != nil })
		s.runFor(settleTime)
		request.deliverMessages()
		s.runFor(settleTime)
		if nextKey != "{3}w" && !victim.hasEnded() { // The attempt would record a grant under the key of its omitted call.
			victim.cancelCall()
			s.runFor(settleTime)
		}
		s.requireCommitOutcome(model.OutcomeCommitted, survivor)
		victim.commitAfter(0)
		s.waitUntil("the end of the victim", victim.hasEnded)
		require.NotEqual(t, model.OutcomeCommitted, victim.Outcome)
		first.loop.post(first.session.Close)
		second.loop.post(second.session.Close)
	})
}

func TestVictimOfAnOmittedCallDoesNotWaitAgain(t *testing.T) {
	t.Parallel()
	require.Empty(t, collectOmittedWaitResult(t, "{3}w", 4).Violations)
}

func TestVictimOfAnOmittedCallDoesNotWaitOnAnotherShard(t *testing.T) {
	t.Parallel()
	result := collectOmittedWaitResult(t, "{2}x", 3)
	require.Empty(t, slices.DeleteFunc(slices.Clone(result.Violations), func(v Violation) bool { return v.Promise == verify.P4 }))
	knownissue.ExpectFailure(t, "A victim can wait on another shard after its resume has omitted a call", func(t require.TestingT) {
		require.Empty(t, result.Violations)
	})
}
