package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/cputime"
)

func TestCPUShortageFollowsTheCoresAndTheProcessLimit(t *testing.T) {
	const coreLimit = 4
	var meter cpuShortageMeter
	total, now := cputime.Times{User: 1000}, time.Unix(1, 0)
	require.False(t, meter.addSample(total, now, coreLimit), "the first sample has no interval")
	for _, second := range []struct {
		name     string
		increase cputime.Times
		expected bool
	}{
		{"waiting for the disk", cputime.Times{ProcessUser: 1, User: 1, IOWait: 7}, false},
		{"between the thresholds", cputime.Times{ProcessUser: 1, User: 6, Idle: 2}, false},
		{"busy with other processes", cputime.Times{ProcessUser: 1, User: 5, Kernel: 2, Idle: 1}, true},
		{"between the thresholds after a shortage", cputime.Times{ProcessUser: 1, User: 5, Idle: 3}, true},
		{"idle", cputime.Times{ProcessUser: 1, User: 1, Idle: 7}, false},
		{"stolen", cputime.Times{ProcessUser: 1, User: 1, Steal: 6, Idle: 1}, true},
		{"idle again", cputime.Times{Idle: 8}, false},
		{"at a container's limit", cputime.Times{ProcessUser: 3, ProcessKernel: 0.9, User: 3, Kernel: 0.9, Idle: 60}, true},
	} {
		total.Add(second.increase)
		now = now.Add(time.Second)
		require.Equal(t, second.expected, meter.addSample(total, now, coreLimit), second.name)
	}
}
