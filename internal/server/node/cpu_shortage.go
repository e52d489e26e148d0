package node

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/cputime"
)

// A shortage begins above highUtilization and ends below lowUtilization. The gap is wide because Zstandard,
// which a node uses only without a shortage, raises its CPU time by half. See journal/cost-of-a-commit.md.
const lowUtilization, highUtilization = 0.5, 0.8

// cpuShortageMeter decides whether the node has CPU time to spare. The zero value is ready.
type cpuShortageMeter struct {
	previous     cputime.Times
	previousTime time.Time
	isShort      bool
}

// addSample returns whether CPU time is short. coreLimit is the number of cores that the process may keep busy.
// Time that other processes or a hypervisor take from its cores counts as used.
func (m *cpuShortageMeter) addSample(times cputime.Times, now time.Time, coreLimit int) bool {
	increase := times.Subtract(m.previous)
	if coreSeconds := increase.GetCoreSeconds(); !m.previousTime.IsZero() && coreSeconds > 0 {
		utilization := max(1-(increase.Idle+increase.IOWait)/coreSeconds,
			increase.GetProcessSeconds()/(now.Sub(m.previousTime).Seconds()*float64(coreLimit)))
		m.isShort = utilization > highUtilization || m.isShort && utilization > lowUtilization
	}
	m.previous, m.previousTime = times, now
	return m.isShort
}
