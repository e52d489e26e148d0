package e2e

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// extractArchive returns a directory whose files are readable by all users.
func extractArchive(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

func startStoredCluster(t *testing.T, directory string) *fixture {
	return connectFixture(t, clustertest.StartCluster(t, makeStoredClusterOptions(t, directory)))
}

func makeStoredClusterOptions(t *testing.T, directory string) localcluster.Options {
	configPath := filepath.Join(directory, config.FileName)
	stored, err := config.Load(configPath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(configPath)) // its ports may be in use
	return localcluster.Options{
		Executable: clustertest.BuildBinary(t), Directory: directory, NodeCount: len(stored.Nodes), ShardCount: stored.ShardCount, TLS: true,
		Configure: func(cluster *config.Cluster) {
			stored.Nodes, stored.Limits.CertificateRetention = cluster.Nodes, 10*365*24*time.Hour
			*cluster = *stored
		},
	}
}

// testdata/format-1.zip is a cluster directory that commit 01f11a8 wrote before its nodes were killed. It has
// one deadlock, rows 0-299 in checkpoints, and rows 200-399 and a deletion only in the Raft logs. Never regenerate it.
func TestFormat1DirectoryOpensWithAllData(t *testing.T) {
	directory := extractArchive(t, "testdata/format-1.zip")

	lifetimesPath := filepath.Join(t.TempDir(), "lifetimes.csv")
	report := clustertest.RunCommand(t, "verify", "--data-dir", directory, "--lifetimes", lifetimesPath)
	require.Zero(t, report.ExitStatus, report.Stderr)
	require.Contains(t, report.Stdout, "deadlock aborts: 1,")
	lifetimes, err := os.ReadFile(lifetimesPath)
	require.NoError(t, err)
	require.Regexp(t, `^[a-z_,]+\n\d+,2,[\d.]+\n$`, string(lifetimes))

	f := startStoredCluster(t, directory)

	keys, expected := []string{"deleted", "{1}slot", "{2}account"}, []string{missingValue, "a", "a"}
	for index := range 400 {
		prefix := "checkpointed"
		if index >= 200 {
			prefix = "logged"
		}
		keys, expected = append(keys, fmt.Sprint("row", index)), append(expected, fmt.Sprint(prefix, index))
	}
	require.Equal(t, expected, f.readValues(t, keys...))

	certificate := clustertest.RunCommand(t, "deadlocks", "show", "1-18f8bb923a0a6fd5", "--config", f.ConfigPath)
	require.Zero(t, certificate.ExitStatus, certificate.Stderr)
	require.Contains(t, certificate.Stdout, "settlement")
	verdict := clustertest.RunCommand(t, "deadlocks", "check", "1-18f8bb923a0a6fd5", "--config", f.ConfigPath)
	require.Equal(t, 1, verdict.ExitStatus)
	require.Contains(t, verdict.Stdout, "no records are stored")
}

// testdata/unfinished-300e835.zip is a cluster directory that commit 300e835 wrote. Shards 0-2 have their state in
// checkpoints, and shards 3-5 have the same only in the Raft logs. Never regenerate it.
//
// The archive's generator.patch changes no format. It makes the nodes stop before they finish a prepared
// transaction, lift a fence or complete a handover, and adds the client cmd/fixture. That client ran
// against "cluster up --nodes 3 --shards 6", and 2.5 s later all processes got SIGKILL.
func TestUnfinishedWorkOfFormat1DirectoryIsHonored(t *testing.T) {
	t.Parallel()
	f := startStoredCluster(t, extractArchive(t, "testdata/unfinished-300e835.zip"))
	for firstShard, certificateID := range map[int]string{0: "0-18f8d22fdcd06977", 3: "3-18f8d22fe3c04e42"} {
		makeKey := func(offset int, name string) string { return fmt.Sprintf("{%d}%s", firstShard+offset, name) }
		// Both transactions are prepared on the second shard. The first shard has the commit of only one.
		require.Equal(t, []string{"decided", "decided", missingValue, missingValue},
			f.readValues(t, makeKey(0, "decided"), makeKey(1, "decided"), makeKey(0, "undecided"), makeKey(1, "undecided")))
		require.Equal(t, []string{missingValue, missingValue, missingValue},
			f.readValues(t, makeKey(0, "fenced"), makeKey(1, "fenced"), makeKey(2, "held")))

		certificate := clustertest.RunCommand(t, "deadlocks", "show", certificateID, "--config", f.ConfigPath)
		require.Zero(t, certificate.ExitStatus, certificate.Stderr)
		require.Contains(t, certificate.Stdout, makeKey(0, "contended"))
	}

	require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
	requireCarriedLocks(t, f)
	report := clustertest.RunCommand(t, "verify", "--data-dir", f.Directory)
	require.Zero(t, report.ExitStatus, "%s%s", report.Stdout, report.Stderr)
	requirePrivateData(t, f.GetNodeDirectory(1))
}

// requireCarriedLocks requires that the shards have restored the fences and lock tables of an archive with unfinished work.
func requireCarriedLocks(t *testing.T, f *fixture) {
	events := clustertest.RunCommand(t, "events", "dump", f.Directory).Stdout
	for shard := range f.Config.ShardCount {
		patterns := []string{`fence .* carried`, `unfence `}
		if isHandedOver := shard%3 == 2; isHandedOver {
			patterns = []string{`grant .*held.* mode=exclusive carried`, `wait .*held.* carried`}
		}
		for _, pattern := range patterns {
			require.Regexp(t, fmt.Sprintf("shard=%d %s", shard, pattern), events)
		}
	}
}

func requirePrivateData(t *testing.T, nodeDirectory string) {
	for _, name := range []string{"raft", "rows", "events"} {
		require.NoError(t, filepath.Walk(filepath.Join(nodeDirectory, name), func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				assert.Zero(t, info.Mode()&0o077, path)
			}
			return err
		}))
	}
}
