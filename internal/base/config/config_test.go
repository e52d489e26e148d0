package config

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const minimalConfig = `cluster_id: test
shards: 8
nodes:
  - {id: 1, peer_address: ":7400", client_address: 7401, admin_address: "localhost:7402"}
  - {id: 2, peer_address: ":7403", client_address: 7404, admin_address: "[::1]:7405"}
`

func loadText(t *testing.T, text string) (*Cluster, error) {
	path := filepath.Join(t.TempDir(), FileName)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func editConfig(old, replacement string) string {
	return strings.Replace(minimalConfig, old, replacement, 1)
}

func TestLoadAppliesDefaults(t *testing.T) {
	cluster, err := loadText(t, minimalConfig+"timers: {session: 3s}\nlimits:\ndetector: {survivor_first: false}\n")
	require.NoError(t, err)

	expected := NewDefault()
	expected.ClusterID, expected.ShardCount, expected.InitialNodeCount = "test", 8, 2
	expected.Nodes = []Node{NewNode(1, LoopbackHost, 7400), NewNode(2, LoopbackHost, 7403)}
	expected.Nodes[0].AdminAddress, expected.Nodes[1].AdminAddress = "localhost:7402", "[::1]:7405"
	expected.Timers.Session = 3 * time.Second
	expected.Detector.SurvivorFirst = false
	assert.Equal(t, expected, cluster)
}

func TestLoadNamesInvalidLineOrField(t *testing.T) {
	for expectedError, text := range map[string]string{
		"the file is empty":                      "# comment\n",
		"exceeds the limit":                      strings.Repeat("#", maxFileBytes+1),
		"exactly one YAML document":              minimalConfig + "---\nshards: 9\n",
		"line 6: field shard not found":          minimalConfig + "shard: 9\n",
		`line 6: mapping key "shards" already`:   minimalConfig + "shards: 9\n",
		"line 6: cannot unmarshal !!int `100`":   minimalConfig + "timers: {heartbeat: 100}\n",
		`line 2: "8.5" is not an integer`:        editConfig("8", "8.5"),
		"version is 2":                           minimalConfig + "version: 2\n",
		"cluster_id is":                          editConfig("test", `""`),
		"shards is 0":                            editConfig("8", "0"),
		"shards is 4097":                         editConfig("8", "4097"),
		"the length of nodes is 0":               "cluster_id: a\nshards: 1\n",
		"nodes[1].id: 1 is used twice":           editConfig("id: 2", "id: 1"),
		"nodes[1].id is 4096":                    editConfig("id: 2", "id: 4096"),
		"initial_nodes is 0":                     editConfig("id: 2", "id: 7"),
		`nodes[1].client_address: "127.0.0.1:74`: editConfig("7404", "7400"),
		`nodes[1].client_address: port "70000"`:  editConfig("7404", "70000"),
		`nodes[1].client_address: "a" is not`:    editConfig("7404", "a"),
		`"db.example" is not a loopback address`: editConfig("7404", "db.example:7404"),
		`nodes[1].listen_host: "0.0.0.0" is not`: editConfig("id: 2", "id: 2, listen_host: 0.0.0.0"),
		"timers.heartbeat is -1s":                minimalConfig + "timers: {heartbeat: -1s}\n",
		"timers.election is 150ms":               minimalConfig + "timers: {election: 150ms}\n",
		"2 x timers.election + timers.lease":     minimalConfig + "timers: {election: 900ms, lease: 500ms}\n",
		"timers.lease is 100ms":                  minimalConfig + "timers: {lease: 100ms}\n",
		"timers.pin is 1s":                       minimalConfig + "timers: {pin: 1s}\n",
		"timers.disk_stall is 300ms":             minimalConfig + "timers: {disk_stall: 300ms}\n",
		"timers.unavailable is 500ms":            minimalConfig + "timers: {unavailable: 500ms}\n",
		"timers.coordinator is 100ms":            minimalConfig + "timers: {coordinator: 100ms}\n",
		"limits.event_loops is 33":               minimalConfig + "limits: {event_loops: 33}\n",
		"limits.max_open_transactions is 0":      minimalConfig + "limits: {max_open_transactions: 0}\n",
		`detector.ranks is "oldest"`:             minimalConfig + "detector: {ranks: oldest}\n",
		"detector.launch_delay is 2s":            minimalConfig + "detector: {launch_delay: 2s}\n",
	} {
		_, err := loadText(t, text)
		assert.ErrorContains(t, err, expectedError)
	}
}

func TestLoadAcceptsRemoteAddressWithCertificatesOrInsecure(t *testing.T) {
	for _, setting := range []string{"insecure: true\n", "certificate_directory: certificates\n"} {
		_, err := loadText(t, editConfig("7404", "db.example:7404")+setting)
		assert.NoError(t, err)
	}
}

func TestFindNodeWithGapsInIDs(t *testing.T) {
	cluster, err := loadText(t, editConfig("id: 1", "id: 7")+"initial_nodes: 3\n")
	require.NoError(t, err)
	for id, expectedAddress := range map[model.NodeID]string{0: "", 1: "", 2: "127.0.0.1:7403", 7: "127.0.0.1:7400", 8: ""} {
		node, isFound := cluster.FindNode(id)
		assert.Equal(t, expectedAddress, node.PeerAddress)
		assert.Equal(t, expectedAddress != "", isFound)
	}
}

func TestSavedDirectoryCanBeMoved(t *testing.T) {
	directory, movedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	cluster := New([]Node{NewNode(1, "db.example", DefaultBasePort)}, MaxShardCount)
	cluster.CertificateDirectory = filepath.Join(directory, "certificates")
	require.NoError(t, cluster.Save(filepath.Join(directory, FileName)))
	require.NoError(t, os.Rename(directory, movedDirectory))

	loaded, err := Load(filepath.Join(movedDirectory, FileName))
	require.NoError(t, err)
	cluster.CertificateDirectory = filepath.Join(movedDirectory, "certificates")
	assert.Equal(t, cluster, loaded)
}

func TestParseHosts(t *testing.T) {
	nodes, err := ParseHosts([]string{"a", " b:9000", "a", "b", "::1", "[::1]:8000"})
	require.NoError(t, err)
	assert.Equal(t, []Node{
		NewNode(1, "a", 7400), NewNode(2, "b", 9000), NewNode(3, "a", 7403),
		NewNode(4, "b", 9003), NewNode(5, "::1", 7400), NewNode(6, "::1", 8000),
	}, nodes)

	for _, entry := range []string{"", "a b", "a:0", "a:port", "http://a"} {
		_, err := ParseHosts([]string{"a", entry})
		assert.ErrorContains(t, err, "entry 2", entry)
	}
}

func TestInitialReplicasAreDistinctAndLeadersEven(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 4, 5, 9, 200, 401, 1000} {
		cluster := Cluster{ShardCount: 400, InitialNodeCount: nodeCount}
		leaderCounts := map[model.NodeID]int{}
		for shard := range model.ShardID(cluster.ShardCount) {
			replicas := cluster.GetInitialReplicas(shard)
			leaderCounts[replicas[0]]++
			require.LessOrEqual(t, leaderCounts[replicas[0]], (cluster.ShardCount+nodeCount-1)/nodeCount)
			slices.Sort(replicas)
			require.Len(t, slices.Compact(replicas), min(nodeCount, 3))
		}
	}
}

func FuzzParseCluster(f *testing.F) {
	f.Add([]byte(minimalConfig + "timers: {session: 3s}\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		cluster, err := parseCluster(content)
		if err != nil {
			return
		}
		var written bytes.Buffer
		require.NoError(t, cluster.WriteYAML(&written))
		reparsed, err := parseCluster(written.Bytes())
		require.NoError(t, err)
		assert.Equal(t, cluster, reparsed)
	})
}
