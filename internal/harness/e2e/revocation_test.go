package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestRevocationEndsAccessOnEveryPort(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	txn := beginWriter(t, f.connectTo(t, f.getAddress(1)), "revoked", "{0}row")
	nodeTLS, err := pki.LoadPeerTLS(f.Config, 3)
	require.NoError(t, err)
	reader := http.Client{Transport: &http.Transport{TLSClientConfig: nodeTLS}}
	getMetricsStatus := func() (int, error) {
		response, err := reader.Head("https://" + f.Config.Nodes[0].AdminAddress + "/metrics")
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}
	statusCode, err := getMetricsStatus()
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, statusCode)

	require.NoError(t, os.WriteFile(filepath.Join(f.Config.CertificateDirectory, pki.RevokedFileName), []byte("node3\r\n\n client\n"), 0o600))
	f.waitForNodeStatus(t, 1, func(status *admin.NodeStatus) bool {
		return status.Stats.OpenTransactions == 0 && status.ClientExpiry.IsZero() && status.Links.RefusedHandshakes > 0
	})
	statusCode, err = getMetricsStatus()
	require.NoError(t, err)
	require.Equal(t, http.StatusForbidden, statusCode)
	_, err = getMetricsStatus()
	require.ErrorContains(t, err, "bad certificate")
	require.ErrorIs(t, txn.Put(t.Context(), "{0}other", nil), client.ErrLockLost)
}
