package chaos

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) {
	// The chaos command configures its own cluster. This gives each node two event loops, whatever the core count.
	if err := os.Setenv("GOMAXPROCS", "3"); err != nil {
		log.Fatal(err)
	}
	clustertest.RunTests(m)
}

func TestPromisesHoldUnderEachFault(t *testing.T) { checkEachFault(t, AllKinds, "") }

func TestPromisesHoldUnderZoneLoss(t *testing.T) {
	checkEachFault(t, []Kind{KillZone, PartitionZone}, "--nodes 6 --zones a,a,b,b,c,c")
}

func TestPromisesHoldUnderDoubleFaultsWithFiveReplicas(t *testing.T) {
	checkEachFault(t, DoubleKinds, "--nodes 5 --replicas 5")
}

func TestPromisesHoldUnderAStop(t *testing.T) { checkEachFault(t, []Kind{Stop}, "--pipeline") }

func TestPromisesHoldUnderABlackHole(t *testing.T) {
	checkEachFault(t, []Kind{BlackHole}, "--param value_bytes=10000 --rate 100 --fault-duration 4s")
}

func checkEachFault(t *testing.T, kinds []Kind, extraFlags string) {
	for _, kind := range kinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			arguments := append(strings.Fields("chaos --nodes 3 --shards 9 --seed 1 --json --rate 300 --duration 2s --snapshot-interval 200ms --listing-rate 10 "+
				"--param hold=300ms,mean_wait=20ms,depth=10,cycle_share=0.05 --fault-interval 400ms --fault-duration 2s "+extraFlags),
				"--faults", string(kind), "--data-dir", directory)
			result := clustertest.RunCommand(t, arguments...)
			require.Zero(t, result.ExitStatus, "%s%s", result.Stderr, result.Stdout)

			var report Report
			require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))
			assert.True(t, report.OK)
			assert.Positive(t, report.Kinds[string(kind)].Count)
			assert.Positive(t, report.DeadlockAborts)
			assert.Positive(t, report.KeysReadBack)
			assert.Positive(t, report.Snapshots)
			assert.Equal(t, 2, clustertest.RunCommand(t, arguments...).ExitStatus, "an existing cluster must be refused")
		})
	}
}

// newStuckRunOptions describes a run with no fault whose only transaction never ends.
func newStuckRunOptions(t *testing.T) Options {
	directory := t.TempDir()
	return Options{
		Cluster:           localcluster.Options{Executable: clustertest.BuildBinary(t), Directory: directory, NodeCount: 3, ShardCount: 3},
		Kinds:             []Kind{Pause},
		FaultInterval:     time.Hour,
		LoadArguments:     []string{"--trace", "-"},
		LoadInput:         strings.NewReader(fmt.Sprintf(lockHolderTrace, "a", "b")),
		HistoryPath:       filepath.Join(directory, "history"),
		CompletionTimeout: time.Second,
		Progress:          io.Discard,
	}
}

func assertRunFails(t *testing.T, options Options, expectedError string) {
	report, err := Run(t.Context(), options)
	if assert.NoError(t, err) {
		assert.False(t, report.OK)
		assert.ErrorContains(t, report.Err(), expectedError)
	}
}

func TestStuckTransactionFailsTheRun(t *testing.T) {
	t.Parallel()
	options := newStuckRunOptions(t)
	options.Duration = time.Second
	assertRunFails(t, options, "did not complete within 1s after its duration\nthe run failed: the run was interrupted")
}

func TestUnplannedNodeExitFailsTheRun(t *testing.T) {
	t.Parallel()
	options := newStuckRunOptions(t)
	var run sync.WaitGroup
	t.Cleanup(run.Wait)
	run.Go(func() { assertRunFails(t, options, "node 2 exited unexpectedly (signal: killed)") })
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, options.HistoryPath) }, time.Minute, pollPeriod)
	clustertest.KillByPIDFile(t, filepath.Join(options.Cluster.Directory, "node2"))
	run.Wait()
}
