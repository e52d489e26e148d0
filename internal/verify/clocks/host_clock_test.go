package clocks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

func TestSlowCallsDoNotMoveAHostsOffset(t *testing.T) {
	const millisecond, trueOffset = steady.Second / 1000, 7 * steady.Second / 1000
	stream := &source.Stream{Process: new(source.Process)}
	// makeHost has one call per period, whose request and reply take the given times.
	makeHost := func(offset int64, delays ...[2]int64) *HostClock {
		host := &HostClock{samples: map[sampleSlot]*clockSample{}}
		for index, delay := range delays {
			granted := source.Instant{Stream: stream, Time: int64(10+index) * samplePeriod}
			host.samples[sampleSlot{periodIndex: int64(index)}] = &clockSample{
				call: steady.Interval{Start: granted.Time - offset - delay[0], End: granted.Time - offset + delay[1]}, granted: granted,
			}
		}
		return host
	}
	fast, slowRequest, slowReply := [2]int64{millisecond, millisecond}, [2]int64{9 * steady.Second, 0}, [2]int64{0, 9 * steady.Second}
	host := makeHost(trueOffset, slowRequest, fast, slowRequest, slowReply, fast)
	alignment := &Alignment{input: &source.Input{ClockTolerance: 100 * millisecond}, hosts: []*HostClock{makeHost(0, fast, fast, fast, fast, fast), host}}
	require.True(t, alignment.EstimateOffsets())
	for time := 9 * samplePeriod; time < 16*samplePeriod; time += 100 * millisecond {
		require.Equal(t, time+trueOffset, host.ConvertTime(time))
	}
}
