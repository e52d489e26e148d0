package verify

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
)

func deleteFirstSegment(t *testing.T, directory string) {
	segments, err := filepath.Glob(filepath.Join(directory, "node1", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(segments[0]))
}

func TestTimeRangeAfterRotation(t *testing.T) {
	s := newCounterScenario(12_000)
	startPeriod := func() model.Timestamp {
		s.advanceTime(time.Minute)
		return model.Timestamp(s.now)
	}
	deadlockTime := startPeriod()
	s.breakCycle(s.formRing(2)...)
	violationTime := startPeriod()
	s.grantLock(s.beginTxn(1), "{0}k", model.Exclusive)
	s.reportOutcome(s.grantLock(s.beginTxn(1), "{0}k", model.Exclusive), model.OutcomeLockLost)
	endTime := startPeriod()
	options := Options{DataDirectories: []string{s.writeLogs(t)}, HistoryPaths: []string{writeHistoryFile(t, history.Header{}, s.Attempts)}}
	deleteFirstSegment(t, options.DataDirectories[0])

	for _, test := range []struct {
		timeRange            TimeRange
		violated, unverified []Promise
		abortCount           int // -1 if it depends on the segment size
	}{
		{timeRange: TimeRange{Until: violationTime}, unverified: []Promise{P2, report.AllPromises}, abortCount: -1},
		{timeRange: TimeRange{IsSinceRetained: true, Until: violationTime}, abortCount: -1},
		{timeRange: TimeRange{Since: deadlockTime, Until: violationTime}, abortCount: 1},
		{timeRange: TimeRange{Since: violationTime}, violated: []Promise{P6, P9}},
		{timeRange: TimeRange{Since: endTime}},
		{timeRange: TimeRange{Since: model.Timestamp(time.Now().Add(time.Hour).UnixNano())}, unverified: []Promise{report.AllPromises}},
	} {
		options.Range = test.timeRange
		result, err := CheckFiles(t.Context(), options)
		require.NoError(t, err)
		requireFindings(t, result, test.violated, test.unverified)
		require.WithinRange(t, result.RetainedSince, time.Unix(0, testStartTime), time.Unix(0, int64(deadlockTime)))
		if test.abortCount >= 0 {
			require.Equal(t, test.abortCount, result.DeadlockAborts)
			require.Equal(t, test.abortCount, result.CycleLifetimes["all"].Count)
		}
	}
}

func TestSegmentDeletedDuringTheCheckIsStillRead(t *testing.T) {
	directory := newCounterScenario(1).writeLogs(t)
	input, err := source.OpenFiles([]string{directory}, nil, nil)
	require.NoError(t, err)
	defer input.Close()
	deleteFirstSegment(t, directory)
	result, err := newVerifier(input, 0).runPasses(t.Context())
	require.NoError(t, err)
	requireFindings(t, result, nil, nil)
}
