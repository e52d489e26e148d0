package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// stopFirstNode returns an error unless node 1 exits because it has no work left.
func (f *fixture) stopFirstNode() error {
	if err := f.StopNodes(1); err != nil {
		return err
	}
	log, err := os.ReadFile(f.GetLogPath(1))
	if err == nil && !strings.Contains(string(log), "drain finished") {
		return fmt.Errorf("node 1 did not finish its drain: %s", log)
	}
	return err
}

func TestStoppingNodeKeepsTransactionsThatCannotMove(t *testing.T) {
	f, ctx := startFaultFixture(t), t.Context()
	holder := beginWriter(t, f.store, "holder", "{0}contended")
	pipelined, wide := beginWriter(t, f.store, "pipelined", "{0}own"), beginWriter(t, f.store, "wide", "{0}wide")
	keys := make([]string, 1100)
	for index := range keys {
		keys[index] = fmt.Sprintf("{0}%d%s", index, strings.Repeat("k", 1000))
	}
	_, err := wide.GetMany(ctx, keys)
	require.NoError(t, err)
	waitForSteps := startCall(t, func() error {
		_, err := pipelined.CommitSteps(ctx, []client.Step{client.Put("{0}contended", []byte("pipelined"))})
		return err
	})
	f.waitForWaiters(t, 1)
	waitForStop := startCall(t, f.stopFirstNode)
	time.Sleep(4 * time.Second) // longer than a drain whose transactions all move
	require.NoError(t, holder.Commit(ctx))
	require.NoError(t, waitForSteps())
	require.NoError(t, wide.Commit(ctx))
	require.NoError(t, waitForStop())
	require.Equal(t, []string{"pipelined", "pipelined", "wide"}, f.readValues(t, "{0}contended", "{0}own", "{0}wide"))
}

func TestStreamThatOpensDuringADrainCannotProlongIt(t *testing.T) {
	f := startFaultFixture(t)
	earlier := f.openSession(t)
	sendReads(t, earlier, 1, 1, "{0}row")
	require.Zero(t, receiveReplies(t, earlier, 1)[0].Outcome)
	waitForStop := startCall(t, f.stopFirstNode)
	for isDraining := false; !isDraining; {
		response, err := earlier.Recv()
		require.NoError(t, err)
		isDraining = response.Draining
	}

	later := f.openSession(t)
	sendReads(t, later, 1, 1, "{0}row")
	reply := receiveReplies(t, later, 1)[0]
	require.Equal(t, pb.Outcome_OUTCOME_UNAVAILABLE, reply.Outcome)
	require.Contains(t, reply.Detail, "draining")

	// This first call of the earlier stream may have crossed the announcement.
	sendReads(t, earlier, 2, 1, "{0}row")
	require.Zero(t, receiveReplies(t, earlier, 1)[0].Outcome)
	for _, handle := range []uint64{1, 2} {
		require.NoError(t, earlier.Send(&pb.SessionRequest{Calls: []*pb.Call{{Handle: handle, Operation: pb.Operation_OPERATION_COMMIT}}}))
		require.Equal(t, pb.Outcome_OUTCOME_COMMITTED, receiveReplies(t, earlier, 1)[0].Outcome)
	}
	require.NoError(t, waitForStop())
}
