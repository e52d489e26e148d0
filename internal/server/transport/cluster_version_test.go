package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
)

func newVersionTracker(highest clusterversion.Version) *clusterversion.Tracker {
	return clusterversion.NewTracker(clusterversion.State{Lowest: 8, Highest: highest}, func(clusterversion.State) error { return nil })
}

func TestNodeAdoptsTheClusterVersionBeforeItsFirstFrame(t *testing.T) {
	t.Parallel()
	cluster, finalized, emptied := newTestCluster(t, true), newVersionTracker(9), newVersionTracker(9)
	require.NoError(t, finalized.Raise(clusterversion.Progress{Activated: 9}))
	sender := startNode(t, cluster, 1, func(options *Options) { options.Version = finalized })
	receiver := startNode(t, cluster, 2, func(options *Options) { options.Version = emptied })
	sender.setPeerAddress(2, receiver.address)
	sender.sendFrame(2, 1, 0)
	receiver.waitForEvent(t, 1)
	require.EqualValues(t, 9, emptied.GetState().GetActive())
}

func TestPreparedVersionEndsTheConnectionsOfAnOutdatedBinary(t *testing.T) {
	t.Parallel()
	cluster, version := newTestCluster(t, false), newVersionTracker(9)
	upgraded := startNode(t, cluster, 1, func(options *Options) { options.Version = version })
	outdated := startNode(t, cluster, 2)
	upgraded.setPeerAddress(2, outdated.address)
	upgraded.sendFrame(2, 1, 0)
	outdated.waitForEvent(t, 1)

	require.NoError(t, version.Raise(clusterversion.Progress{Prepared: 9}))
	upgraded.sendFrame(2, 2, 0) // precedes the end of the connection
	waitUntil(t, func() bool { return outdated.GetStats().RefusedHandshakes > 0 })
	require.Equal(t, []uint64{1}, outdated.getEvents())
}

// The sender is a node with an empty disk, which learns the version from a third one after it has connected.
func TestNodeStoresTheVersionOfAFrameOnAnEarlierConnection(t *testing.T) {
	t.Parallel()
	cluster, senderVersion, receiverVersion := newTestCluster(t, false), newVersionTracker(9), newVersionTracker(9)
	sender := startNode(t, cluster, 1, func(options *Options) { options.Version = senderVersion })
	receiver := startNode(t, cluster, 2, func(options *Options) { options.Version = receiverVersion })
	sender.setPeerAddress(2, receiver.address)
	sender.sendFrame(2, 1, 0)
	receiver.waitForEvent(t, 1)

	require.NoError(t, senderVersion.Raise(clusterversion.Progress{Activated: 9}))
	sender.sendFrame(2, 2, 0)
	receiver.waitForEvent(t, 2)
	require.EqualValues(t, 9, receiverVersion.GetState().GetRequired())
}
