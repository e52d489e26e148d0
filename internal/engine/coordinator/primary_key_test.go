package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

func makeCallWithPrimary(primaryKey string) *pb.Call {
	return &pb.Call{Handle: 1, Begin: true, Operation: pb.Operation_OPERATION_COMMIT_STEPS, PrimaryKey: []byte(primaryKey), Steps: []*pb.Step{
		{Kind: pb.StepKind_STEP_KIND_ADD, Key: []byte("{0}fee")}, {Kind: pb.StepKind_STEP_KIND_READ_FOR_UPDATE, Key: []byte("{0}read")},
		{Kind: pb.StepKind_STEP_KIND_ADD, Key: []byte("{1}account")},
	}}
}

func TestPrimaryKeySelectsThePrimaryAndKeepsTheLockOrder(t *testing.T) {
	for primaryKey, expected := range map[string]model.ShardID{"": 1, "{0}fee": 0, "{1}account": 1} {
		txn := beginTestTxn(newTestCoordinator(), makeCallWithPrimary(primaryKey))
		require.Equal(t, expected, txn.commit.primary)
		require.Equal(t, "{0}fee", string(txn.call.getPendingKey()))
	}
}

func TestPrimaryKeyMustBeWritten(t *testing.T) {
	for _, primaryKey := range []string{"{0}read", "{0}other"} {
		var outcome pb.Outcome
		var detail string
		newTestCoordinator().OpenSession(func(reply *pb.Reply) { outcome, detail = reply.GetOutcome(), reply.GetDetail() }).HandleCall(makeCallWithPrimary(primaryKey))
		require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, outcome)
		require.Contains(t, detail, "primary_key")
	}
}
