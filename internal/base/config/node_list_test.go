package config

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSaveNodeListKeepsOtherSettings(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	require.NoError(t, os.WriteFile(path, []byte(`cluster_id: example
shards: 16
nodes:
  - {id: 1, peer_address: ":7400", client_address: ":7401", admin_address: ":7402"}
limits:
  row_cache_mib: 64 # small machine
`), 0o600))
	original, err := Load(path)
	require.NoError(t, err)
	require.True(t, original.HasInitialNodeList())

	duplicate := original.ReviseNodes([]Node{original.Nodes[0], original.Nodes[0]})
	require.ErrorContains(t, SaveNodeList(path, duplicate.GetNodeList()), "used twice")

	grown := original.ReviseNodes([]Node{original.Nodes[0], NewNode(2, LoopbackHost, 7403)})
	for _, expected := range []*Cluster{grown, grown.ReviseNodes(original.Nodes)} {
		require.NoError(t, SaveNodeList(path, expected.GetNodeList()))
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, expected, loaded)
		require.False(t, loaded.HasInitialNodeList())
		require.EqualValues(t, 2, loaded.GetHighestNodeID())
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), "# small machine")
}

func TestOneOfConcurrentNodeListsOfARevisionIsSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	current := New([]Node{NewNode(1, LoopbackHost, 7400)}, 4)
	require.NoError(t, current.Save(path))
	for round := range 20 {
		var writers sync.WaitGroup
		savedLists := make(chan NodeList, 8)
		for index := range cap(savedLists) {
			writers.Go(func() {
				list := current.ReviseNodes([]Node{NewNode(1, LoopbackHost, 7500+100*round+10*index)}).GetNodeList()
				if err := SaveNodeList(path, list); err == nil {
					savedLists <- list
				} else {
					assert.ErrorContains(t, err, "already has other nodes")
				}
			})
		}
		writers.Wait()
		require.Len(t, savedLists, 1)
		var err error
		current, err = Load(path)
		require.NoError(t, err)
		require.Equal(t, <-savedLists, current.GetNodeList())
	}
}
