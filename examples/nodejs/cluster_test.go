//go:build nodejs

// Package nodejs_test runs the TypeScript tests against real clusters. It has a build
// tag because it needs "npm ci && npm run build" first.
package nodejs_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

func TestTypeScriptClient(t *testing.T) {
	for name, hasTLS := range map[string]bool{"plaintext": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 8, TLS: hasTLS}).Config
			address := cluster.Nodes[0].ClientAddress
			runNPM := func(arguments ...string) string {
				command := exec.CommandContext(t.Context(), "npm", arguments...)
				command.Env = append(os.Environ(),
					"EDGECHASE_ADDRESS="+address, "EDGECHASE_CERTIFICATE_DIRECTORY="+cluster.CertificateDirectory)
				output, err := command.CombinedOutput()
				require.NoError(t, err, string(output))
				return string(output)
			}
			runNPM("test")
			require.Contains(t, runNPM("start", "--", address, cluster.CertificateDirectory), `{"payer":-100,"payee":100}`)
		})
	}
}
