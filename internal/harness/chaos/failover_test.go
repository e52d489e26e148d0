package chaos

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// checkFailoverTime offers enough large rows that kind has an effect from its start.
func checkFailoverTime(t *testing.T, kind Kind) {
	result := clustertest.RunCommand(t, append(strings.Fields("chaos --nodes 3 --shards 9 --seed 2 --json --rate 200 --duration 12s "+
		"--param value_bytes=10000,hold=300ms,mean_wait=20ms,depth=10,cycle_share=0.05 --fault-interval 1s --fault-duration 4s"),
		"--faults", string(kind), "--data-dir", t.TempDir())...)
	require.Zero(t, result.ExitStatus, "%s%s", result.Stderr, result.Stdout)
	var report Report
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))

	require.True(t, slices.ContainsFunc(report.Faults, func(fault FaultResult) bool {
		outlastsLimit := time.Duration(fault.EndTime-fault.StartTime)*time.Microsecond > config.MaxBreakTime
		return outlastsLimit && fault.Failover > 500
	}), "no long fault has hit a leader: %+v", report.Faults)
	require.Less(t, report.Kinds[string(kind)].Failover, roundUpToMilliseconds(config.MaxBreakTime), "%+v", report.Faults)
}

func TestLeadersBehindABlackHoleAreReplacedInTime(t *testing.T) { checkFailoverTime(t, BlackHole) }
