package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestCertificateIsCheckedAfterTheLossOfItsEventLog(t *testing.T) {
	f := startFixture(t, 3)
	survivor, victim := beginWriter(t, f.store, "survivor", "{0}a"), beginWriter(t, f.store, "victim", "{1}b")
	requireOneVictim(t, []*client.Txn{survivor, victim}, func(index int) string { return []string{"{1}b", "{0}a"}[index] })

	const resolver = 1 // leads shard 0
	require.NoError(t, f.KillNodes(resolver))
	require.NoError(t, os.RemoveAll(f.GetNodeDirectory(resolver)))

	result := clustertest.RunCommand(t, "deadlocks", "check", victim.ID(), "--config", f.ConfigPath)
	require.Zero(t, result.ExitStatus, result.Stderr)
	require.Regexp(t, `node=1 .* shard=0 grant txn=`+survivor.ID()+` request=1 key="\{0\}a"`, result.Stdout)
	require.Regexp(t, `node=2 .* shard=1 wait txn=`+survivor.ID()+` request=2 key="\{1\}b"`, result.Stdout)
	require.Contains(t, result.Stdout, "PASS")

	result = clustertest.RunCommand(t, "deadlocks", "check", survivor.ID(), "--config", f.ConfigPath)
	require.Equal(t, 1, result.ExitStatus)
	require.Contains(t, result.Stderr, "found no deadlock")
}
