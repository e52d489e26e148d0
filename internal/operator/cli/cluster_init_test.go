package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// runInDirectory splits commandLine at spaces, replaces DIR with directory, and checks the exit status.
func runInDirectory(t *testing.T, directory, commandLine string, expectedStatus int) clustertest.CommandResult {
	t.Helper()
	arguments := strings.Fields(commandLine)
	for index := range arguments {
		arguments[index] = strings.Replace(arguments[index], "DIR", directory, 1)
	}
	result := clustertest.RunCommand(t, arguments...)
	require.Equal(t, expectedStatus, result.ExitStatus, "%s\n%s%s", commandLine, result.Stdout, result.Stderr)
	return result
}

func TestClusterInitAndIssueCertificate(t *testing.T) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, config.FileName)
	const initCommand = "cluster init --hosts a.example,b.example:9000,a.example --shards 12 --listen-host 0.0.0.0 --output-dir DIR"
	runInDirectory(t, directory, initCommand, 0)
	assert.Contains(t, runInDirectory(t, directory, initCommand, 2).Stderr, "already exists")
	cluster, err := config.Load(configPath)
	require.NoError(t, err)
	assert.Equal(t, "b.example:9001", cluster.Nodes[1].ClientAddress)
	assert.Equal(t, "0.0.0.0:7403", cluster.Nodes[2].GetListenAddress(cluster.Nodes[2].PeerAddress))

	const issueCommand = "cluster issue-certificate --config DIR/cluster.yaml "
	assert.Contains(t, runInDirectory(t, directory, issueCommand+"--node 4", 2).Stderr, "does not list node 4")
	cluster.Nodes = append(cluster.Nodes, config.NewNode(4, "d.example", config.DefaultBasePort))
	require.NoError(t, cluster.Save(configPath))
	assert.Contains(t, runInDirectory(t, directory, "cluster check --config DIR/cluster.yaml", 0).Stdout, "d.example:7400")
	runInDirectory(t, directory, issueCommand+"--node 4", 0)
	_, err = pki.LoadPeerTLS(cluster, 4)
	require.NoError(t, err)

	assert.Contains(t, runInDirectory(t, directory, issueCommand+"--role client", 2).Stderr, "exists")
	runInDirectory(t, directory, issueCommand+"--role client --name booking --output-dir DIR/booking", 0)
	assert.FileExists(t, filepath.Join(directory, "booking", "client.key"))
}

func TestInsecureClusterInitIssuesNoCertificates(t *testing.T) {
	directory := t.TempDir()
	runInDirectory(t, directory, "cluster init --hosts a.example --insecure --output-dir DIR", 0)
	assert.NoDirExists(t, filepath.Join(directory, pki.DirectoryName))
	assert.Contains(t, runInDirectory(t, directory, "cluster check --config DIR/cluster.yaml", 0).Stdout, "insecure: true")
}

func TestClusterAndChaosRefuseBadUsage(t *testing.T) {
	for commandLine, expectedError := range map[string]string{
		"cluster":                                          "subcommand",
		"cluster down":                                     "unknown command",
		"cluster up":                                       "data-dir",
		"cluster up --data-dir DIR --nodes 0":              "at least 1",
		"cluster up --data-dir DIR --nodes 5000":           "node count is 5000",
		"cluster up --data-dir DIR --shards 5000":          "shards is 5000",
		"cluster init --output-dir DIR --hosts a,,b":       "entry 2",
		"cluster init --output-dir DIR --hosts a,a:7401":   "used twice",
		"cluster check --config DIR/cluster.yaml":          "no such file",
		"chaos --data-dir DIR --faults kill,flood":         `unknown fault "flood"`,
		"chaos --data-dir DIR --faults old-disk --nodes 2": "at least 3 nodes",
		"chaos --data-dir DIR --fault-interval -1s":        "must be positive",
		"chaos --data-dir DIR --workload none":             "none",
	} {
		directory := t.TempDir()
		assert.Contains(t, runInDirectory(t, directory, commandLine, 2).Stderr, expectedError)
		assert.NoFileExists(t, filepath.Join(directory, config.FileName))
	}
}
