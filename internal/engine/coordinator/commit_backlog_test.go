package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestBacklogOfCommitsBlocksOnlyItsSessionsUntilItShrinks(t *testing.T) {
	c := newTestCoordinator()
	txns := startLargeCommits(c, memorybudget.CommitValues.GetBytes()/model.MaxValueBytes-1)
	require.False(t, txns[0].client.session.IsBlocked())
	txns = append(txns, startLargeCommits(c, 2)...)
	flooding, notifiedCount := txns[len(txns)-1].client.session, 0
	require.True(t, flooding.IsBlocked())
	require.False(t, c.OpenSession(func(*pb.Reply) {}).IsBlocked())

	flooding.NotifyWhenUnblocked(func() { notifiedCount++ })
	c.commits.abandonCommit(txns[0], makeUnavailable(0))
	require.Zero(t, notifiedCount)
	for _, txn := range txns[1:] {
		c.commits.abandonCommit(txn, makeUnavailable(0))
	}
	require.Equal(t, 1, notifiedCount)
	require.Zero(t, c.commitBacklogBytes)
}

func TestBacklogOfBulkCommitsBlocksOnlyTheBulkInput(t *testing.T) {
	c := newTestCoordinator()
	var txn *transaction
	for range memorybudget.CommitValues.GetBytes()/model.MaxValueBytes + 1 {
		txn = beginTestTxn(c, makeBeginCall("{0}a"))
		grantRequest(c, txn)
		writes := []*pb.Write{{Key: []byte("{0}a"), Value: make([]byte, model.MaxValueBytes)}}
		txn.client.session.Bulk.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_COMMIT, Writes: writes})
	}
	require.True(t, txn.client.session.Bulk.IsBlocked())
	require.False(t, txn.client.session.IsBlocked())
	require.False(t, startTestCommit(c, "{0}b", minBlockedSessionBytes).client.session.IsBlocked())
}
