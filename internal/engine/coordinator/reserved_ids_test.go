package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// renewRange returns the start of a new range of session.
func renewRange(session *Session) uint64 {
	context := session.coordinator.Context
	context.ObserveTimestamp(context.NextTimestamp() + model.Timestamp(maxReservedIDAge))
	return session.ReserveIDs().GetFirstSequence()
}

// sendFirstSteps returns the outcome of a refusal, or OUTCOME_UNSPECIFIED if the call has begun under sequence.
func sendFirstSteps(t *testing.T, session *Session, sequence uint64) (outcome pb.Outcome) {
	session.send = func(reply *pb.Reply) { outcome = reply.GetOutcome() }
	session.HandleCall(&pb.Call{
		Handle: sequence, Begin: true, TxnSequence: sequence,
		Operation: pb.Operation_OPERATION_COMMIT_STEPS, Steps: []*pb.Step{{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("{0}key")}},
	})
	if outcome == pb.Outcome_OUTCOME_UNSPECIFIED {
		require.NotNil(t, session.coordinator.txns.bySequence.Get(sequence))
	}
	return outcome
}

func TestPipelinedCallKeepsItsIDDuringASlowUpload(t *testing.T) {
	const renewalCount = 200
	session := newTestCoordinator().OpenSession(nil)
	first, second := renewRange(session), renewRange(session)
	for range renewalCount {
		renewRange(session)
	}
	require.Equal(t, pb.Outcome_OUTCOME_UNSPECIFIED, sendFirstSteps(t, session, first))
	renewRange(session)
	require.Equal(t, pb.Outcome_OUTCOME_UNSPECIFIED, sendFirstSteps(t, session, first+1))
	require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, sendFirstSteps(t, session, first+reservedIDCount))
	require.Equal(t, pb.Outcome_OUTCOME_UNSPECIFIED, sendFirstSteps(t, session, second))
	require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, sendFirstSteps(t, session, first+2))
}

func TestReservedRangesAreBounded(t *testing.T) {
	session := newTestCoordinator().OpenSession(nil)
	first := renewRange(session)
	for range maxRangeCount {
		renewRange(session)
	}
	require.Len(t, session.reserved.starts, maxRangeCount)
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, sendFirstSteps(t, session, first))
	require.Equal(t, pb.Outcome_OUTCOME_UNSPECIFIED, sendFirstSteps(t, session, renewRange(session)))
	renewRange(session)
	require.Len(t, session.reserved.starts, recentRangeCount)
}
