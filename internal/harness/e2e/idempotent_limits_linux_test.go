//go:build !race

package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/engine"
)

// A decoded step takes over 20 times the size of its encoding.
func TestBlockedIdempotentCallsStayWithinTheMemoryOfANode(t *testing.T) {
	const callsPerConnection = 1000
	t.Setenv("GOMEMLIMIT", "400MiB") // as a container of 512 MiB implies
	f := startFixture(t, 4)
	holder := beginWriter(t, f.store, "0", "hot")
	for _, load := range []struct{ stepCount, connectionCount int }{{1, 20}, {70, 20}, {1500, 6}, {9999, 2}} {
		steps := newAddRequest("", "hot").GetSteps()
		for index := range load.stepCount - 1 {
			steps = append(steps, &pb.Step{Kind: pb.StepKind_STEP_KIND_READ, Key: []byte{byte(index), byte(index >> 8)}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		var callers sync.WaitGroup
		for connectionIndex := range load.connectionCount {
			stub := f.dialStub(t, 1)
			for index := range callsPerConnection {
				callers.Go(func() {
					_, err := stub.RunSteps(ctx, &pb.RunStepsRequest{IdempotencyKey: fmt.Append(nil, connectionIndex, index), Steps: steps})
					assert.Contains(t, []codes.Code{codes.DeadlineExceeded, codes.ResourceExhausted}, status.Code(err), "%v", err)
				})
			}
		}
		callers.Wait()
		cancel()
		f.waitForWaiters(t, 0)
		f.requirePeakMemoryBelow(t, 512)
	}
	require.NoError(t, holder.Commit(t.Context()))
}

// startOnceCalls adds 1 to key in each of callCount concurrent calls.
func startOnceCalls(t *testing.T, store *client.Client, key string, callCount int) (waitForCalls func()) {
	var callers sync.WaitGroup
	for index := range callCount {
		callers.Go(func() {
			_, err := store.RunStepsOnce(t.Context(), fmt.Sprint(key, index), client.TxnOptions{}, client.Add(key, 1))
			assert.NoError(t, err)
		})
	}
	t.Cleanup(callers.Wait)
	return callers.Wait
}

// The large commit and the snapshot each need a new stream of the connection.
func TestHolderCommitsBesideBlockedIdempotentCallsOfItsClient(t *testing.T) {
	t.Parallel()
	const callCount = 1500
	f := startFixture(t, 4)
	store := f.connectTo(t, f.getAddress(1))
	holder := beginWriter(t, store, "0", "hot")
	waitForCalls := startOnceCalls(t, store, "hot", callCount)
	f.waitForStats(t, func(stats *engine.Stats) bool { return stats.Waiters >= 700 })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	time.Sleep(time.Second) // The remaining calls take any free streams.
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{})
	require.NoError(t, err)
	snapshot.Close()
	require.NoError(t, holder.Put(ctx, "large", make([]byte, client.MaxValueBytes)))
	require.NoError(t, holder.Commit(ctx))
	waitForCalls()
	require.Equal(t, []string{fmt.Sprint(callCount)}, f.readValues(t, "hot"))
}

func TestIdempotentCallIsRepeatedAfterALongLockWait(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	options, keys := f.loadOptions(t), []string{"{0}hot", "{1}hot", "{2}hot"} // Each node gets one call.
	options.NodeTimeout = time.Second
	store, holder := connectClient(t, options), beginWriter(t, f.connectTo(t, f.getAddress(2)), "0", keys...)
	var waits []func()
	for _, key := range keys {
		waits = append(waits, startOnceCalls(t, store, key, 1))
	}
	time.Sleep(7 * options.NodeTimeout)
	require.NoError(t, f.StopNodes(1))
	require.NoError(t, holder.Commit(t.Context()))
	for _, waitForCall := range waits {
		waitForCall()
	}
	require.Equal(t, []string{"1", "1", "1"}, f.readValues(t, keys...))
}
