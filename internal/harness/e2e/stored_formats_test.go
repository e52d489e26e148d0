package e2e

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// testdata/format-1.zip is a cluster directory that commit 01f11a8 wrote before its nodes were killed. It has
// one deadlock, rows 0-299 in checkpoints, and rows 200-399 and a deletion only in the Raft logs. Never regenerate it.
func TestFormat1DirectoryOpensWithAllData(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format-1.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))

	lifetimesPath := filepath.Join(t.TempDir(), "lifetimes.csv")
	report := clustertest.RunCommand(t, "verify", "--data-dir", directory, "--lifetimes", lifetimesPath)
	require.Zero(t, report.ExitStatus, report.Stderr)
	require.Contains(t, report.Stdout, "deadlock aborts: 1,")
	lifetimes, err := os.ReadFile(lifetimesPath)
	require.NoError(t, err)
	require.Regexp(t, `^[a-z_,]+\n\d+,2,[\d.]+\n$`, string(lifetimes))

	configPath := filepath.Join(directory, config.FileName)
	stored, err := config.Load(configPath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(configPath)) // its ports may be in use
	f := startFixtureIn(t, directory, stored.ShardCount, func(cluster *config.Cluster) {
		stored.Nodes, stored.Limits.CertificateRetention = cluster.Nodes, 10*365*24*time.Hour
		*cluster = *stored
	})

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
