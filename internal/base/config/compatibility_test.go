package config

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// firstReleaseKeys must not grow: add a new setting to laterSettings, or give it omitempty.
const firstReleaseKeys = `version cluster_id shards initial_nodes nodes id peer_address client_address admin_address
	timers heartbeat election lease pin disk_stall unavailable coordinator session
	limits event_loops max_open_transactions row_cache_mib raft_log_mib event_log_mib certificate_retention outcome_retention
	detector ranks launch_delay repair_interval survivor_first`

func TestSaveWritesLaterSettingsOnlyIfChanged(t *testing.T) {
	cluster, path := New([]Node{NewNode(1, LoopbackHost, DefaultBasePort)}, 4), filepath.Join(t.TempDir(), FileName)
	require.NoError(t, cluster.Save(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var keys []string
	for _, match := range regexp.MustCompile(`(\w+):\s`).FindAllStringSubmatch(string(content), -1) {
		keys = append(keys, match[1])
	}
	require.Equal(t, strings.Fields(strings.Replace(firstReleaseKeys, "row_cache_mib", "", 1)), keys, "earlier releases refuse a row_cache_mib of 0")

	cluster.Timers.Rebuild = 0
	require.NoError(t, cluster.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, cluster, loaded)
}
