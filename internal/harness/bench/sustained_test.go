package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

func TestSustained(t *testing.T) {
	const duration, interval = 40 * time.Second, 10 * time.Millisecond
	delayBetween := func(start, end, latency time.Duration) func(time.Duration) time.Duration {
		return func(arrival time.Duration) time.Duration {
			if arrival >= start && arrival < end {
				return latency
			}
			return time.Millisecond
		}
	}
	sleep := []trace.Step{{Op: trace.OpSleep}}
	for name, test := range map[string]struct {
		getLatency     func(arrival time.Duration) time.Duration
		steps          []trace.Step
		faultTimes     []time.Duration
		expectedReason string
	}{
		"1% of a window is late":  {getLatency: delayBetween(12*time.Second, 12100*time.Millisecond, time.Second)},
		"2% of a window are late": {getLatency: delayBetween(12*time.Second, 12200*time.Millisecond, time.Second), expectedReason: "from 10 s, 2.0% did not commit within 500ms"},
		"late after a fault":      {getLatency: delayBetween(15*time.Second, 25*time.Second, time.Second), faultTimes: []time.Duration{15 * time.Second}},
		"late for 11 s after a fault": {
			getLatency: delayBetween(15*time.Second, 26*time.Second, time.Second), faultTimes: []time.Duration{15 * time.Second}, expectedReason: "1 of 4 windows",
		},
		"steady waits behind sleeping holders": {getLatency: delayBetween(0, duration, 5*time.Second), steps: sleep},
		"long waits behind sleeping holders":   {getLatency: delayBetween(0, time.Second, 16*time.Second), steps: sleep, expectedReason: "within 15s"},
		"growing backlog": {
			getLatency: func(arrival time.Duration) time.Duration { return arrival / 10 }, steps: sleep, expectedReason: "the backlog grew",
		},
	} {
		t.Run(name, func(t *testing.T) {
			collected, summary := newStatistics(0), Summary{ScheduledSeconds: (duration - interval).Seconds()}
			for arrival := time.Duration(0); arrival < duration; arrival += interval {
				var last record
				last.Label, last.Outcome, last.EndTime = "transfer1", model.OutcomeCommitted, (arrival + test.getLatency(arrival)).Microseconds()
				collected.addTransaction(&last, make([]attemptResult, 1), &trace.Transaction{Start: arrival, Steps: test.steps})
			}
			collected.addToSummary(&summary)
			require.InDelta(t, 36+test.getLatency(36*time.Second).Seconds(), summary.Finish.NinetyPercentSeconds, 0.1)
			result := collected.evaluateSustained(&summary, test.faultTimes)
			require.Equal(t, test.expectedReason == "", result.IsSustained, result.Reasons)
			require.EqualValues(t, windowSeconds*time.Second/interval, result.Windows["transfer"].Arrivals[3])
			if !result.IsSustained {
				require.Len(t, result.Reasons, 1)
				require.Contains(t, result.Reasons[0], test.expectedReason)
			}
			summary.Committed--
			require.Contains(t, collected.evaluateSustained(&summary, test.faultTimes).Reasons, "1 transactions did not commit")
		})
	}
}

func TestBacklogOfALongRunMayTakeItsFirstTenthToBecomeSteady(t *testing.T) {
	const duration, interval = 10 * time.Minute, 100 * time.Millisecond
	checkBacklog := func(latencyGrowth, earlyDelay time.Duration) string {
		var timeline streamTimeline
		for arrival := time.Duration(0); arrival < duration; arrival += interval {
			latency := 12*time.Second + time.Duration(float64(latencyGrowth)*float64(arrival)/float64(duration))
			if arrival/time.Second == 15 {
				latency += earlyDelay
			}
			timeline.addTransaction(&trace.Transaction{Start: arrival}, model.OutcomeCommitted, (arrival + latency).Microseconds())
		}
		return timeline.checkBacklog(int(duration/time.Second), nil)
	}
	require.Empty(t, checkBacklog(0, 0))
	require.Contains(t, checkBacklog(500*time.Millisecond, 0), "the backlog grew")
	require.Contains(t, checkBacklog(500*time.Millisecond, 2*time.Second), "the backlog grew", "an early peak must not hide the growth")
}

func TestBacklogGrowsOnlyByATrendOrALateRise(t *testing.T) {
	const duration, interval, faultTime = 10 * time.Minute, 10 * time.Millisecond, 330 * time.Second
	stepAtFault := func(arrival time.Duration) time.Duration { return min(arrival/faultTime, 1) * time.Second }
	growFrom := func(start, divisor time.Duration) func(time.Duration) time.Duration {
		return func(arrival time.Duration) time.Duration { return max(arrival-start, 0) / divisor }
	}
	for name, test := range map[string]struct {
		getAddedLatency func(arrival time.Duration) time.Duration
		faultTimes      []time.Duration
		isGrowing       bool
	}{
		"step at a fault":         {stepAtFault, []time.Duration{faultTime}, false},
		"step without a fault":    {stepAtFault, nil, true},
		"growth after a fault":    {growFrom(faultTime, 500), []time.Duration{faultTime}, true},
		"growth before a fault":   {growFrom(0, 500), []time.Duration{duration - 40*time.Second}, true},
		"growth in the last 30 s": {growFrom(duration-30*time.Second, 50), nil, true},
		"growth by 10%":           {growFrom(0, 850), nil, true},
		"late growth after a burst at the start": {
			func(arrival time.Duration) time.Duration {
				return max(2*time.Second-arrival, 0) + growFrom(duration-30*time.Second, 50)(arrival)
			}, nil, true,
		},
		"step at a late fault": {
			func(arrival time.Duration) time.Duration { return arrival / (duration - 25*time.Second) * time.Second }, []time.Duration{duration - 25*time.Second}, true,
		},
		"oscillation that ends at its peak": {func(arrival time.Duration) time.Duration { return arrival % (100 * time.Second) / 100 }, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			var timeline streamTimeline
			for arrival := time.Duration(0); arrival < duration; arrival += interval {
				timeline.addTransaction(&trace.Transaction{Start: arrival}, model.OutcomeCommitted, (arrival + 7*time.Second + test.getAddedLatency(arrival)).Microseconds())
			}
			reason := timeline.checkBacklog(int(duration/time.Second), test.faultTimes)
			require.Equal(t, test.isGrowing, reason != "", reason)
		})
	}
}
