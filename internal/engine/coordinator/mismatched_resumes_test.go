package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

var resumedID = model.TxnID{Sequence: 1}

// resumeHarness resumes the transaction resumedID, which holds "{0}key".
type resumeHarness struct {
	*Coordinator
	state   []byte
	replies []*pb.Reply
}

func newResumeHarness() *resumeHarness {
	return &resumeHarness{Coordinator: newTestCoordinator(), state: slices.Concat(makeReplyStates(resumedID, 0, "{0}key")...)}
}

// makeReplyStates returns pb.Reply.ResumeState of one exclusive lock call for each of keys.
func makeReplyStates(id model.TxnID, lockPoint model.Timestamp, keys ...string) (states [][]byte) {
	var grants grantLog
	for _, key := range keys {
		grants.appendGrant(loggedGrant{key: []byte(key), mode: model.Exclusive, token: 1, epoch: 1})
		states = append(states, slices.Clone(grants.takeUnsent(id, 0, lockPoint, 0)))
	}
	return states
}

func TestResumeAcceptsOnlyTheFirstRepliesOfItsTransaction(t *testing.T) {
	replies := makeReplyStates(resumedID, 0, "{0}a", "{1}b", "{1}c")
	invalidStates := [][]byte{
		replies[1], slices.Concat(replies[1:]...), slices.Concat(replies[0], replies[2]), slices.Concat(replies[0], replies[2], replies[1]),
		slices.Concat(replies[0], replies[0]), makeReplyStates(model.TxnID{Sequence: 1, Coordinator: 1}, 0, "{0}a")[0],
	}
	for index := range replies[1] {
		changed := slices.Clone(replies[1])
		changed[index] ^= 1
		invalidStates = append(invalidStates, slices.Concat(replies[0], changed))
		if index > 0 {
			invalidStates = append(invalidStates, slices.Concat(replies[0], replies[1][:index]))
		}
	}
	for _, state := range invalidStates {
		h := newResumeHarness()
		h.state = state
		require.Nil(t, h.startResume(makeCommitCall("{0}a")), "state %x", state)
		require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, h.replies[0].GetOutcome())
	}
	for count := range replies {
		h := newResumeHarness()
		h.state = slices.Concat(replies[:count+1]...)
		require.NotNil(t, h.startResume(makeCommitCall("{0}a")))
	}
}

// startResume makes call in a new session. It returns nil if the coordinator refuses it.
func (h *resumeHarness) startResume(call *pb.Call) *transaction {
	call.Begin, call.Age, call.Resume = true, 1, &pb.Resume{TxnId: resumedID.String(), Generation: 1, State: h.state}
	h.OpenSession(func(reply *pb.Reply) { h.replies = append(h.replies, reply.CloneVT()) }).HandleCall(call)
	return h.txns.find(resumedID)
}

func (h *resumeHarness) answerClaim(txn *transaction, status wire.ClaimStatus) {
	h.handleClaimReply(&wire.ClaimReply{Txn: resumedID, Owner: txn.owner, Epoch: 1, Token: 1, Status: status})
}

func makeCommitCall(key string) *pb.Call {
	return &pb.Call{Operation: pb.Operation_OPERATION_COMMIT, Writes: []*pb.Write{{Key: []byte(key)}}}
}

func TestCoordinatorUsesAGenerationOnce(t *testing.T) {
	h := newResumeHarness()
	h.answerClaim(h.startResume(makeCommitCall("{0}key")), wire.ClaimOutcomeUnknown)
	require.Nil(t, h.startResume(makeCommitCall("{0}key")))
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, h.replies[1].GetOutcome())
}

func TestVoteOfThePrimaryIsAnUnknownOutcome(t *testing.T) {
	h := newResumeHarness()
	txn := h.startResume(makeCommitCall("{0}key"))
	h.answerClaim(txn, wire.ClaimAccepted)
	vote := &wire.CommitReply{Txn: resumedID, Owner: txn.owner, Status: wire.CommitVotedYes}
	require.NotPanics(t, func() { h.commits.handleReply(vote) })
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, h.replies[0].GetOutcome())
}

func TestResumedCommitClaimsTheShardOfItsFirstWrite(t *testing.T) {
	call := makeCommitCall("{1}unlocked")
	call.Steps = []*pb.Step{{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("{0}key")}}
	progress := newResumeHarness().startResume(call).resumption
	require.EqualValues(t, 1, progress.primary)
	require.Contains(t, progress.pendingShards, progress.primary)
}

func TestFailedResumeOperationWithKeysHasNoReply(t *testing.T) {
	h := newResumeHarness()
	txn := h.startResume(&pb.Call{
		Operation: pb.Operation_OPERATION_RESUME, Keys: [][]byte{[]byte("{0}key")}, Steps: []*pb.Step{{Key: []byte("{1}key")}},
	})
	h.answerClaim(txn, wire.ClaimLockLost)
	advanceUntil(h.Coordinator, func() bool { return len(h.replies) > 0 })
	require.Empty(t, h.replies)
	txn.client.session.HandleCall(&pb.Call{Operation: pb.Operation_OPERATION_COMMIT})
	require.Equal(t, pb.Outcome_OUTCOME_LOCK_LOST, h.replies[0].GetPresumedOutcome())
}

// The interrupted call may be a commit that the resume omits, and only shard 0 could tell.
func TestResumeDeniesNoCommitBeforeItsShardsAnswer(t *testing.T) {
	rollback := func() *pb.Call { return &pb.Call{Operation: pb.Operation_OPERATION_ROLLBACK} }
	for name, test := range map[string]struct {
		endResume func(*resumeHarness)
		presumed  pb.Outcome
	}{
		"silent shard": {func(h *resumeHarness) {
			h.startResume(rollback())
			advanceBy(h.Coordinator, 2*h.Cluster.Timers.Unavailable)
		}, pb.Outcome_OUTCOME_UNAVAILABLE},
		"limit": {func(h *resumeHarness) {
			h.startResume(&pb.Call{Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{0}other")}, NoWait: true})
			advanceBy(h.Coordinator, time.Second)
		}, pb.Outcome_OUTCOME_UNAVAILABLE},
		"cancel": {func(h *resumeHarness) {
			h.startResume(rollback()).client.session.HandleCall(&pb.Call{Operation: pb.Operation_OPERATION_CANCEL})
		}, pb.Outcome_OUTCOME_CANCELED},
		"generation of another node": {func(h *resumeHarness) {
			h.answerClaim(h.startResume(rollback()), wire.ClaimNotOwner)
		}, pb.Outcome_OUTCOME_LOCK_LOST},
		"generation of this node": {func(h *resumeHarness) {
			h.startResume(makeCommitCall("{0}key"))
			h.startResume(rollback())
		}, pb.Outcome_OUTCOME_LOCK_LOST},
		"refused RESUME operation": {func(h *resumeHarness) {
			session := h.OpenSession(func(reply *pb.Reply) { h.replies = append(h.replies, reply.CloneVT()) })
			session.HandleCall(&pb.Call{
				Operation: pb.Operation_OPERATION_RESUME, Begin: true, Age: 1, Resume: &pb.Resume{TxnId: resumedID.String(), Generation: 1},
			})
			session.HandleCall(rollback())
		}, pb.Outcome_OUTCOME_LOCK_LOST},
	} {
		t.Run(name, func(t *testing.T) {
			h := newResumeHarness()
			test.endResume(h)
			require.Len(t, h.replies, 1)
			require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, h.replies[0].GetOutcome())
			require.Equal(t, test.presumed, h.replies[0].GetPresumedOutcome())
		})
	}
}

var resumedOperations = []pb.Operation{
	pb.Operation_OPERATION_RESUME, pb.Operation_OPERATION_ROLLBACK, pb.Operation_OPERATION_LOCK_SHARED, pb.Operation_OPERATION_COMMIT,
}

// requireUnknownResume sends a resume with operation on handle 1 of session, and requires that the last of replies denies no commit.
func requireUnknownResume(t *testing.T, session *Session, operation pb.Operation, state []byte, replies *[]*pb.Reply) {
	t.Helper()
	session.HandleCall(&pb.Call{
		Handle: 1, Operation: operation, Begin: true, Age: 1, Keys: [][]byte{[]byte("{0}key")},
		Resume: &pb.Resume{TxnId: resumedID.String(), Generation: 1, State: state},
	})
	if operation == pb.Operation_OPERATION_RESUME {
		session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_ROLLBACK})
	}
	advanceBy(session.coordinator, time.Second)
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, (*replies)[len(*replies)-1].GetOutcome(), operation)
}

func TestResumeWithoutGrantsDeniesNoCommit(t *testing.T) {
	for _, state := range [][]byte{nil, new(grantLog).takeUnsent(resumedID, 0, 1, 0)} {
		for _, operation := range resumedOperations {
			var replies []*pb.Reply
			session := newTestCoordinator().OpenSession(func(reply *pb.Reply) { replies = append(replies, reply.CloneVT()) })
			requireUnknownResume(t, session, operation, state, &replies)
		}
	}
}

func TestResumeOnAUsedHandleDeniesNoCommit(t *testing.T) {
	for name, advanceTxn := range map[string]func(*Coordinator, *transaction){
		"pending call": func(*Coordinator, *transaction) {},
		"idle":         grantRequest,
		"ended": func(c *Coordinator, txn *transaction) {
			grantRequest(c, txn)
			c.locks.abort(txn, model.OutcomeLockLost)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, operation := range resumedOperations {
				h := newResumeHarness()
				txn := beginTestTxn(h.Coordinator, makeBeginCall("{0}other"))
				txn.client.session.send = func(reply *pb.Reply) { h.replies = append(h.replies, reply.CloneVT()) }
				advanceTxn(h.Coordinator, txn)
				requireUnknownResume(t, txn.client.session, operation, h.state, &h.replies)
			}
		})
	}
}

// A shard can only infer that the locks have not ended in a commit, and a revocation misleads it.
func TestRefusedResumeHasOnlyAPresumedOutcome(t *testing.T) {
	h := newResumeHarness()
	h.answerClaim(h.startResume(&pb.Call{Operation: pb.Operation_OPERATION_ROLLBACK}), wire.ClaimLockLost)
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, h.replies[0].GetOutcome())
	require.Equal(t, pb.Outcome_OUTCOME_LOCK_LOST, h.replies[0].GetPresumedOutcome())
}

// The shard has ended the locks for a commit, which may have had writes.
func TestResumedCommitWithoutWritesHasOnlyAPresumedOutcome(t *testing.T) {
	h := newResumeHarness()
	txn := h.startResume(&pb.Call{Operation: pb.Operation_OPERATION_COMMIT})
	h.handleClaimReply(&wire.ClaimReply{Txn: resumedID, Owner: txn.owner, Epoch: 1})
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, h.replies[0].GetOutcome())
	require.Equal(t, pb.Outcome_OUTCOME_COMMITTED, h.replies[0].GetPresumedOutcome())
}

// An earlier owner may have committed. A recorded cancel would deny that to the operator, and to every later resume.
func TestCancelOfAResumeIsNotRecorded(t *testing.T) {
	h := newResumeHarness()
	h.startResume(&pb.Call{Operation: pb.Operation_OPERATION_RESUME})
	var outcome model.Outcome
	h.CancelTxn(resumedID, func(reported model.Outcome) { outcome = reported })
	require.Equal(t, model.OutcomeUnknown, outcome)
	require.Empty(t, h.cancels.pending)
}

func TestResumeStateNamesWhereEachOwnerHasContinuedIt(t *testing.T) {
	var grants grantLog
	var expected []wire.ResumePoint
	state := makeReplyStates(resumedID, 0, "{0}key")[0]
	for _, generation := range []uint8{1, 3} {
		require.True(t, grants.restoreState(resumedID, state, func(loggedGrant) {}))
		expected = append(expected, wire.ResumePoint{Generation: generation, Checksum: grants.checksum})
		for range 2 {
			state = append(state, grants.takeUnsent(resumedID, generation, 1, 0)...)
		}
	}
	require.True(t, grants.restoreState(resumedID, state, func(loggedGrant) {}))
	require.Equal(t, expected, grants.resumePoints)
}

func TestResumeClaimsTheShardsOfRepliesThatItsStateLacks(t *testing.T) {
	c := newTestCoordinator()
	first := beginTestTxn(c, makeBeginCall("{0}key"))
	grantRequest(c, first)
	first.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}key")}})
	grantRequest(c, first)
	c.OpenSession(func(*pb.Reply) {}).HandleCall(&pb.Call{
		Operation: pb.Operation_OPERATION_RESUME, Begin: true, Age: 1,
		Resume: &pb.Resume{TxnId: first.id.String(), Generation: 1, State: makeReplyStates(first.id, 0, "{0}key")[0]},
	})
	require.Equal(t, []model.ShardID{0, 1}, c.txns.find(first.id).resumption.pendingShards)
}
