package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderIsStalledWhileItsEntriesDoNotCommit(t *testing.T) {
	h := newProtocolHarness(t)
	set := h.replica.set
	timeout := set.options.Cluster.Timers.Unavailable + time.Millisecond
	h.advanceTime(timeout)
	h.deliver(h.makeCommitRequest(h.lockRow(), localShard, "value"))
	require.Zero(t, set.GetStats().StalledShards)
	h.advanceTime(timeout)
	require.EqualValues(t, 1, set.GetStats().StalledShards)
	h.applyProposals()
	require.Zero(t, set.GetStats().StalledShards)
}
