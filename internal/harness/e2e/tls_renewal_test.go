package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// shortValidity leaves time for a restart and two reloads before the expiry.
const shortValidity = 15 * pki.ReloadInterval

// replaceCertificates issues new files for nodes and roles, waits until the nodes use theirs, and returns their expiry.
func (f *fixture) replaceCertificates(t *testing.T, validity time.Duration, nodes []config.Node, roles ...pki.Role) time.Time {
	authority, err := pki.LoadAuthority(f.Config.CertificateDirectory)
	require.NoError(t, err)
	authority.OutputDirectory, authority.Validity = t.TempDir(), validity
	installFiles := func(paths []string, err error) {
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Rename(path, filepath.Join(f.Config.CertificateDirectory, filepath.Base(path))))
		}
	}
	for _, role := range roles {
		installFiles(authority.IssueUserCertificate(role, "renewed"))
	}
	for _, node := range nodes {
		installFiles(authority.IssueNodeCertificate(node))
	}
	expiry := time.Now().Add(validity)
	for _, node := range nodes {
		f.waitForNodeStatus(t, node.ID, func(status *admin.NodeStatus) bool { return status.TLS.Expiry.Sub(expiry).Abs() < time.Minute })
	}
	return expiry
}

// restartWithShortValidity makes all connections of nodes and roles use certificates that expire at the returned time.
func (f *fixture) restartWithShortValidity(t *testing.T, nodes []config.Node, roles ...pki.Role) time.Time {
	f.store.Close()
	expiry := f.replaceCertificates(t, shortValidity, nodes, roles...)
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	require.NoError(t, f.StartAllNodes(t.Context()))
	return expiry
}

func (f *fixture) waitForNodeStatus(t *testing.T, node model.NodeID, isExpected func(*admin.NodeStatus) bool) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		status, err := f.admin.GetNodeStatus(t.Context(), node)
		require.NoError(attempt, err)
		require.True(attempt, isExpected(&status), "%+v", status)
	}, testTimeout, 10*pollInterval)
}

func TestRenewalEndsNoTransaction(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	expiry := f.restartWithShortValidity(t, f.Config.Nodes, pki.RoleClient, pki.RoleOperator)
	store := connectClient(t, f.loadOptions(t))
	operator, err := admin.NewClient(f.Config)
	require.NoError(t, err)
	_, err = operator.GetNodeStatus(t.Context(), 1)
	require.NoError(t, err)
	openTxn := beginWriter(t, store, "open", "open")

	f.replaceCertificates(t, time.Hour, f.Config.Nodes, pki.RoleClient, pki.RoleOperator)
	commitUntil := func(end time.Time) {
		for ; time.Now().Before(end); time.Sleep(pollInterval) {
			require.NoError(t, beginWriter(t, store, "new", "{0}row", "{1}row", "{2}row").Commit(t.Context()))
		}
	}
	commitUntil(time.Now().Add(2 * pki.ReloadInterval))
	require.NoError(t, openTxn.Commit(t.Context()))
	commitUntil(expiry.Add(time.Second))
	status, err := operator.GetNodeStatus(t.Context(), 1)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), status.ClientExpiry, time.Minute)
}

func TestExpiryEndsAccessOnEveryPort(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	expiry := f.restartWithShortValidity(t, f.Config.Nodes[2:], pki.RoleClient, pki.RoleMonitor)
	txn := beginWriter(t, f.connectTo(t, f.getAddress(1)), "expired", "{0}row")
	monitorTLS, err := pki.LoadClientTLS(f.Config, pki.RoleMonitor)
	require.NoError(t, err)
	monitor := http.Client{Transport: &http.Transport{TLSClientConfig: monitorTLS}}
	getMetricsStatus := func() int {
		response, err := monitor.Head("https://" + f.Config.Nodes[0].AdminAddress + "/metrics")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, getMetricsStatus())

	time.Sleep(time.Until(expiry))
	require.Equal(t, http.StatusForbidden, getMetricsStatus())
	f.waitForNodeStatus(t, 1, func(status *admin.NodeStatus) bool {
		return status.Stats.OpenTransactions == 0 && status.ClientExpiry.IsZero() && status.Links.RefusedHandshakes > 0
	})
	require.ErrorIs(t, txn.Put(t.Context(), "{0}other", nil), client.ErrLockLost)
}
