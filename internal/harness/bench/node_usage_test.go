package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/cputime"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

func TestUsageOfALongRunEndsNearTheGivenTime(t *testing.T) {
	const busySeconds, totalSeconds = 9000, 10000
	var history usageHistory
	previous := admin.NodeStatus{Node: 7, Loops: make([]eventloop.Stats, 2)}
	for second := 1; second <= totalSeconds; second++ {
		current, busyTime := previous, previous.Loops[0].BusyTime
		current.Uptime += time.Second
		if second <= busySeconds {
			current.CPUTimes.Add(cputime.Times{ProcessUser: 2, ProcessKernel: 1, User: 4, Kernel: 3, IOWait: 2, Steal: 1})
			current.Loops = []eventloop.Stats{{BusyTime: busyTime + time.Second}, {}}
			current.RaftLog.SyncDuration += time.Second / 4
		} else {
			current.CPUTimes.Idle += 10
		}
		history.addInterval(&previous, &current)
		history.addSample(current.Uptime)
		previous = current
	}
	require.LessOrEqual(t, len(history.samples), maxUsageSampleCount)
	usages := history.summarize(busySeconds * time.Second)
	require.Len(t, usages, 1)
	u := usages[0]
	require.InDeltaSlice(t, []float64{0.4, 0.3, 0.2, 0, 0.1, 0.5, 0.25, 1},
		[]float64{u.Computing, u.Kernel, u.Disk, u.Idle, u.Steal, u.LoopBusy, u.LogSync, u.ProcessCores / 3}, 0.02)

	var text strings.Builder
	writeUsageTable(&text, history.summarize(time.Hour*24))
	require.Regexp(t, `node 7 +36% +27% +18% +10% +9% +45% +2[23]% +2.70\nmedian of 1 `, text.String())
}
