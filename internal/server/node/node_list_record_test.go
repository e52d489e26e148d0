package node

import (
	"bytes"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestStartSelectsNewestUndamagedNodeList(t *testing.T) {
	nodes, err := config.ParseHosts([]string{"localhost", "localhost", "localhost"})
	require.NoError(t, err)
	directory, initial := &dataDirectory{path: t.TempDir()}, config.New(nodes[:2], 4)
	requireSelection := func(loaded, expected *config.Cluster) {
		t.Helper()
		selected, err := selectNewestNodeList(directory, loaded, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Equal(t, expected, selected)
	}
	extended := *initial
	extended.Nodes = nodes
	revised := extended.ReviseNodes(nodes[1:])

	requireSelection(initial, initial)
	added := Options{Cluster: initial, Node: 3, DataDirectory: directory.path}
	require.False(t, added.IsListed())
	requireSelection(&extended, &extended)
	require.True(t, added.IsListed())
	requireSelection(initial, &extended)
	requireSelection(revised, revised)
	requireSelection(&extended, revised)

	content, err := os.ReadFile(directory.getPath(nodeListFileName))
	require.NoError(t, err)
	require.NoError(t, directory.writeFile(nodeListFileName, bytes.Replace(content, []byte(`"Revision":1`), []byte(`"Revision":9`), 1)))
	requireSelection(revised, revised)
}

func TestStalledNodeListWriteBlocksNoCallerAndKeepsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writtenRevisions []uint64
		recorder := nodeListRecorder{write: func(cluster *config.Cluster) {
			if cluster.Revision == 2 {
				time.Sleep(time.Hour)
			}
			writtenRevisions = append(writtenRevisions, cluster.Revision)
		}}
		start := time.Now()
		recorder.recordList(&config.Cluster{Revision: 1}, time.Second)
		require.Equal(t, []uint64{1}, writtenRevisions)
		recorder.recordList(&config.Cluster{Revision: 2}, time.Second)
		recorder.recordList(&config.Cluster{Revision: 3}, time.Second)
		require.Equal(t, 2*time.Second, time.Since(start))
		recorder.waitForWrites()
		require.Equal(t, []uint64{1, 2, 3}, writtenRevisions)
	})
}

func TestRestartWithAnOlderFileKeepsAListWhoseWriteHasStalled(t *testing.T) {
	nodes, err := config.ParseHosts([]string{"localhost", "localhost", "localhost"})
	require.NoError(t, err)
	directory, logger, initial := &dataDirectory{path: t.TempDir()}, slog.New(slog.DiscardHandler), config.New(nodes[:2], 4)
	recordNodeList(directory, initial.GetNodeList(), logger)
	stallEnd := make(chan struct{})
	recorder := nodeListRecorder{write: func(cluster *config.Cluster) {
		<-stallEnd
		recordNodeList(directory, cluster.GetNodeList(), logger)
	}}
	defer recorder.waitForWrites()
	defer close(stallEnd)
	applied := initial.ReviseNodes(nodes)
	recorder.recordList(applied, time.Millisecond) // The node uses the list once this call has returned.

	selected, err := selectNewestNodeList(directory, initial, logger)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "A node list that a stalled or full disk has not recorded", func(t require.TestingT) {
		require.Equal(t, applied.Revision, selected.Revision)
	})
}
