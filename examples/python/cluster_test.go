//go:build python

package python_test

import (
	"bufio"
	"flag"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

var interpreter = flag.String("python", "/usr/bin/python3", "an interpreter that has grpcio and protobuf")

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// The example uses one random node until that fails, so each node fails in turn.
func TestPaymentsSurviveNodeFailures(t *testing.T) {
	const faultDuration, recoveryDuration = 6 * time.Second, 3 * time.Second
	type action = func(*localcluster.Cluster, ...model.NodeID) error
	for name, test := range map[string]struct {
		hasTLS       bool
		inject, heal action
	}{
		"kill":           {false, (*localcluster.Cluster).KillNodes, (*localcluster.Cluster).StartNodes},
		"pause with TLS": {true, (*localcluster.Cluster).PauseNodes, (*localcluster.Cluster).ResumeNodes},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 8, TLS: test.hasTLS})
			duration := 3*(faultDuration+recoveryDuration) + time.Second
			arguments := append([]string{"payments.py", "--duration", fmt.Sprint(duration.Seconds())}, cluster.Config.ListClientAddresses()...)
			if test.hasTLS {
				arguments = append(arguments, "--certificate-directory", cluster.Config.CertificateDirectory)
			}
			command := exec.CommandContext(t.Context(), *interpreter, arguments...)
			command.Stderr = t.Output()
			stdout, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			lines := bufio.NewScanner(stdout)
			require.True(t, lines.Scan())
			for _, node := range cluster.ListNodeIDs() {
				time.Sleep(recoveryDuration)
				require.NoError(t, cluster.WaitUntilReady(t.Context()))
				require.NoError(t, test.inject(cluster, node))
				time.Sleep(faultDuration)
				require.NoError(t, test.heal(cluster, node))
			}
			require.True(t, lines.Scan())
			t.Log(lines.Text())
			var paymentCount int
			var slowestSeconds float64
			_, err = fmt.Sscanf(lines.Text(), "the balances match %d payments; the slowest took %f s", &paymentCount, &slowestSeconds)
			require.NoError(t, err)
			require.NoError(t, command.Wait())
			require.Positive(t, paymentCount)
			require.Less(t, slowestSeconds, faultDuration.Seconds(), "a payment waited for the end of a fault")
		})
	}
}
