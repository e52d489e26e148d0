package pki

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefreshIgnoresInvalidFiles(t *testing.T) {
	other := newTestCluster(t).CertificateDirectory
	for expectedError, sources := range map[string]map[string]string{
		"does not match":   {"node1.key": "node2.key"},
		"failed to find":   {"node1.crt": os.DevNull},
		`is "CN=node2`:     {"node1.key": "node2.key", "node1.crt": "node2.crt"},
		"issuer is not in": {"node1.key": other + "/node1.key", "node1.crt": other + "/node1.crt", "ca.crt": other + "/ca.crt"},
	} {
		cluster := newTestCluster(t)
		t.Chdir(cluster.CertificateDirectory)
		now := time.Now()
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now.Round(0)))
			loaded := loadTestTLS(t, cluster, "node1", RoleNode)
			time.Sleep(ReloadInterval)
			require.Same(t, loaded, Refresh(loaded))
			for target, source := range sources {
				content, err := os.ReadFile(source)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(target, content, 0o600))
			}
			time.Sleep(ReloadInterval)
			require.Same(t, loaded, Refresh(loaded))
			require.Contains(t, GetStatus(loaded).ReloadError, expectedError)
		})
	}
}
