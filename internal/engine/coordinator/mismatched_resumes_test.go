package coordinator

import (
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
	var grants grantLog
	grants.appendGrant(loggedGrant{key: []byte("{0}key"), mode: model.Exclusive, token: 1, epoch: 1})
	return &resumeHarness{Coordinator: newTestCoordinator(), state: grants.encoded}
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
	require.Equal(t, pb.Outcome_OUTCOME_LOCK_LOST, h.replies[0].GetOutcome())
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
