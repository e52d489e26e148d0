package node_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// networkNamespace is the ID of a process that keeps a private network namespace open.
type networkNamespace string

// createNetworkNamespace skips the test without root or iproute2.
func createNetworkNamespace(t *testing.T) networkNamespace {
	if output, err := exec.Command("unshare", "--net", "tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "1mbit", "burst", "5kb", "limit", "1").
		CombinedOutput(); err != nil {
		t.Skipf("cannot shape traffic in a network namespace: %v: %s", err, output)
	}
	holder := exec.Command("unshare", "--net", "sh", "-c", "ip link set lo up && echo ready && exec sleep 600")
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	startProcess(t, holder)
	require.True(t, bufio.NewScanner(output).Scan())
	return networkNamespace(strconv.Itoa(holder.Process.Pid))
}

func startProcess(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill() // Both calls fail after an earlier Wait.
		_ = command.Wait()
	})
}

func (n networkNamespace) newCommand(arguments ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net", "--target", string(n)}, arguments...)...)
}

func (n networkNamespace) runProgram(t *testing.T, arguments ...string) {
	runProgram(t, "nsenter", n.newCommand(arguments...).Args[1:]...)
}

// The link of node 3 gets a drop-tail queue and an eighth of the rate of its traffic. The simulator's links lose no packets.
func TestTransactionsSurviveADropTailLinkFarBelowItsTraffic(t *testing.T) {
	t.Parallel()
	others, slow := createNetworkNamespace(t), createNetworkNamespace(t)
	// The shaper would count a segment of the kernel's offload as one packet.
	others.runProgram(t, "sh", "-ec", `ip link add eth0 gso_max_segs 1 type veth peer name eth0 gso_max_segs 1 netns "$0"
		ip address add 10.9.0.1/24 dev eth0; ip address add 10.9.0.2/24 dev eth0; ip link set eth0 up`, string(slow))
	slow.runProgram(t, "sh", "-ec", "ip address add 10.9.0.3/24 dev eth0; ip link set eth0 up")

	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	configFlag := "--config=" + filepath.Join(directory, "cluster.yaml")
	runProgram(t, binary, "cluster", "init", "--hosts=10.9.0.1,10.9.0.2,10.9.0.3", "--shards=12", "--output-dir", directory)
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	for index, namespace := range []networkNamespace{others, others, slow} {
		id := strconv.Itoa(index + 1)
		command := namespace.newCommand(binary, "node", configFlag, "--id", id, "--data-dir", filepath.Join(directory, id))
		command.Stderr = logFile
		startProcess(t, command)
	}
	for _, verb := range []string{"create", "wait"} {
		others.runProgram(t, binary, "cluster", verb, configFlag, fmt.Sprint("--timeout=", testTimeout))
	}

	load := others.newCommand(binary, "bench", configFlag, "--workload=uniform", "--param=value_bytes=10000", "--rate=100", "--duration=15s", "--allow-faults")
	var summary bytes.Buffer
	load.Stdout, load.Stderr = &summary, &summary
	startProcess(t, load)
	time.Sleep(3 * time.Second)
	for _, namespace := range []networkNamespace{others, slow} {
		namespace.runProgram(t, "sh", "-c", "tc qdisc add dev eth0 root tbf rate 1mbit burst 5kb latency 100ms")
	}
	time.Sleep(12 * time.Second)
	for _, namespace := range []networkNamespace{others, slow} {
		namespace.runProgram(t, "sh", "-c", "tc qdisc del dev eth0 root")
	}
	require.NoError(t, load.Wait(), "the load or its final read failed: %s", &summary)

	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	knownissue.ExpectIntermittentFailure(t, "A leader's link suddenly carries far less than its traffic", func(t require.TestingT) {
		require.NotRegexp(t, "UNAVAILABLE|LOCK_LOST", summary.String())
		require.Zero(t, bytes.Count(log, []byte("leader stepped down")))
	})
}
