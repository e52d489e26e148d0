package chaos

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestPromisesHoldForConsumersAndRestores(t *testing.T) {
	for name, flags := range map[string]string{
		"documents":  "--nodes 3 --faults kill,partition,empty-disk --param value_bytes=1000,hold=300ms,mean_wait=20ms,depth=10",
		"increments": "--nodes 5 --replicas 5 --tls --faults kill-two,pause --idempotent --workload ledger",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arguments := strings.Fields("chaos --shards 9 --seed 1 --json --rate 300 --duration 8s --changes --fault-interval 400ms --fault-duration 2s " + flags)
			result := clustertest.RunCommand(t, append(arguments, "--data-dir", t.TempDir())...)
			require.Zero(t, result.ExitStatus, "%s%s", result.Stderr, result.Stdout)
			var report Report
			require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))
			assert.Greater(t, report.ChangesChecked, int64(report.Load.Committed))
			assert.Positive(t, report.CopiedRowsChecked)
			assert.EqualValues(t, 3, report.RestoresChecked)
		})
	}
}
