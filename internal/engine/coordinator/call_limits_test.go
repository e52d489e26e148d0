package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestPipelinedCallWithExcessWritesIsRefusedBeforeItLocks(t *testing.T) {
	key := []byte("{0}key")
	for expectedDetail, writes := range map[string][]*pb.Write{
		"more than 10000 writes": slices.Repeat([]*pb.Write{{Key: key}}, model.MaxTxnLocks+1),
		"writes have":            slices.Repeat([]*pb.Write{{Key: key, Value: make([]byte, model.MaxValueBytes)}}, 5),
	} {
		var detail string
		session := newTestCoordinator().OpenSession(func(reply *pb.Reply) {
			require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, reply.GetOutcome())
			detail = reply.GetDetail()
		})
		session.HandleCall(&pb.Call{
			Begin: true, Operation: pb.Operation_OPERATION_COMMIT_STEPS, Writes: writes, Steps: []*pb.Step{{Kind: pb.StepKind_STEP_KIND_READ, Key: key}},
		})
		require.Contains(t, detail, expectedDetail)
	}
}
