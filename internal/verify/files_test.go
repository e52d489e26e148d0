package verify

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
)

// writeLogs writes the streams under a new directory, with segments of about 128 KiB.
// It rotates only after a commit's Release, when the scenario must have no other lock on that node.
func (s *scenario) writeLogs(t *testing.T) (directory string) {
	directory = t.TempDir()
	for _, stream := range s.Streams {
		writer, err := eventlog.OpenWriter(eventlog.WriterOptions{
			Directory: filepath.Join(directory, fmt.Sprint("node", stream.ID.Node)), Node: stream.ID.Node,
			LoopCount: 1, MaxBytes: 1 << 20, Fatal: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		sink := writer.NewSink(0, nil)
		for _, record := range stream.Records {
			if sink.Append(&record); record.Outcome == model.OutcomeCommitted && sink.Flush() {
				record.Type, record.Epoch, record.Carried = eventlog.TableOpen, 1, true
				sink.Append(&record)
			}
		}
		require.NoError(t, writer.Close())
	}
	return directory
}

func removeEndBlock(t *testing.T, segmentPath string) {
	data, err := os.ReadFile(segmentPath)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(segmentPath, int64(len(bytes.TrimRight(data, "\x00")))-1))
}

func writeHistoryFile(t *testing.T, header history.Header, attempts []history.Attempt) (path string) {
	var buffer bytes.Buffer
	header.ShardCount, path = testNodeCount, filepath.Join(t.TempDir(), "history")
	require.NoError(t, source.WriteHistory(&buffer, header, attempts))
	require.NoError(t, os.WriteFile(path, buffer.Bytes(), 0o600))
	return path
}

// newCounterScenario increments two keys count times, with a deadlock after every 100.
func newCounterScenario(count int) *scenario {
	s := newScenario(nil)
	for value := range count {
		if s.commitTxn(value, value+1, "{0}a", "{1}b"); value%100 == 0 {
			members := s.formRing(2)
			s.breakCycle(members...)
			s.endWait(members[1], eventlog.Withdraw, model.OutcomeCanceled)
			s.appendOnHeldShards(members[1], eventlog.Release, model.OutcomeCanceled)
		}
	}
	s.commitTxn(count, count, "{0}a", "{1}b")
	return s
}

func TestReplaySpansWindows(t *testing.T) {
	v := newCounterScenario(140_000).newVerifier(t)
	v.recordsPerWindow /= 16
	result, err := v.runPasses(t.Context())
	require.NoError(t, err)
	requireFindings(t, result, nil, nil)
	require.Greater(t, int(result.Records), 16*v.recordsPerWindow)
	require.Equal(t, 1400, result.CycleLifetimes["2"].Count)
	require.Less(t, result.CycleLifetimes["2"].Max, 1.0)
}

func TestAbortDuringTheCheckIsSkippedOnlyIfALogEndsBeforeIt(t *testing.T) {
	for isLogComplete, expected := range map[bool][]Promise{true: {P1}, false: nil} {
		s := newScenario(nil)
		r := s.pinCycle(s.formRing(3)...)
		s.endWait(r.members[1], eventlog.Withdraw, model.OutcomeCanceled)
		r.abortVictim().finishVictim()
		if isLogComplete {
			s.commitTxn(0, 0, "{4}a")
		}
		directory := s.writeLogs(t)
		// A segment without its end block belongs to a running node.
		segments, err := filepath.Glob(filepath.Join(directory, "node5", "*"))
		require.NoError(t, err)
		removeEndBlock(t, segments[0])

		sources, err := source.OpenFiles([]string{directory}, nil, nil)
		require.NoError(t, err)
		t.Cleanup(sources.Close)
		v := newVerifier(sources, 0)
		sources.StartTime = testStartTime
		result, err := v.runPasses(t.Context())
		require.NoError(t, err)
		require.Equal(t, 1, result.TornTails.Streams)
		requireFindings(t, result, expected, nil)
	}
}

func TestMissingInputIsUnverified(t *testing.T) {
	s := newCounterScenario(12_000)
	flipBit := func(path string, offset int) error {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[offset] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for name, damage := range map[string]func(segments []string) error{
		"rotated":        func(segments []string) error { return os.Remove(segments[0]) },
		"gap":            func(segments []string) error { return os.Remove(segments[1]) },
		"last segment":   func(segments []string) error { return os.Remove(segments[len(segments)-1]) },
		"whole node":     func(segments []string) error { return os.RemoveAll(filepath.Dir(segments[0])) },
		"corrupt block":  func(segments []string) error { return flipBit(segments[1], 60_000) },
		"corrupt header": func(segments []string) error { return flipBit(segments[1], 10) },
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{DataDirectories: []string{s.writeLogs(t)}, HistoryPaths: []string{writeHistoryFile(t, history.Header{}, s.Attempts)}}
			result, err := CheckFiles(t.Context(), options)
			require.NoError(t, err)
			requireFindings(t, result, nil, nil)

			segments, err := filepath.Glob(filepath.Join(options.DataDirectories[0], "node1", "*"))
			require.NoError(t, err)
			require.Greater(t, len(segments), 2)
			require.NoError(t, damage(segments))
			result, err = CheckFiles(t.Context(), options)
			require.NoError(t, err)
			require.Empty(t, result.Violations)
			require.Contains(t, result.UnverifiedCounts, report.AllPromises)
			require.False(t, result.OK)
		})
	}
}

func TestHistoriesFromHostsWithDifferentClocks(t *testing.T) {
	const offset = int64(30 * time.Millisecond / time.Microsecond)
	s := newCounterScenario(2000)
	var attemptsByHost [2][]history.Attempt
	for index, attempt := range s.Attempts {
		shift := int64(index%2) * offset
		attempt.StartTime, attempt.FinishTime, attempt.EndTime = attempt.StartTime+shift, attempt.FinishTime+shift, attempt.EndTime+shift
		for index := range attempt.Locks {
			attempt.Locks[index].StartTime += shift
			attempt.Locks[index].EndTime += shift
		}
		attemptsByHost[index%2] = append(attemptsByHost[index%2], attempt)
	}
	for _, expected := range [][]Promise{nil, {P5}} {
		result, err := CheckFiles(t.Context(), Options{DataDirectories: []string{s.writeLogs(t)}, HistoryPaths: []string{
			writeHistoryFile(t, history.Header{Host: "a"}, attemptsByHost[0]), writeHistoryFile(t, history.Header{Host: "b"}, attemptsByHost[1]),
		}})
		require.NoError(t, err)
		requireFindings(t, result, expected, nil)
		attemptsByHost[1][20].Locks[0].Value = encodeValue(0)
	}
}

func TestUnusableInputIsAnError(t *testing.T) {
	s := newCounterScenario(1)
	directories, historyPath := []string{s.writeLogs(t)}, writeHistoryFile(t, history.Header{}, s.Attempts)
	for expected, options := range map[string]Options{
		"no such file":          {DataDirectories: []string{filepath.Join(t.TempDir(), "absent")}},
		"no readable event log": {DataDirectories: []string{t.TempDir()}},
		"line 1":                {DataDirectories: directories, FaultPaths: []string{historyPath}},
		"same run":              {DataDirectories: directories, HistoryPaths: []string{historyPath, historyPath}},
		"cluster ID":            {DataDirectories: directories, HistoryPaths: []string{writeHistoryFile(t, history.Header{ClusterID: "other"}, nil)}},
	} {
		_, err := CheckFiles(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

// FuzzCheckRecords feeds arbitrary record sequences to the replay, as a faulty node might write them.
func FuzzCheckRecords(f *testing.F) {
	f.Add([]byte("\x03\x00\x00\x03\x05\x01\x02\x04\x01\x02\x01\x00\x07\x04\x01\x09\x04\x01\x05\x00\x00\x00\x10\x02"))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newScenario(nil)
		abortCount := 0
		for ; len(data) >= 3; data = data[3:] {
			getTxn := func(bits byte) model.TxnID { return model.TxnID{Sequence: 1 + uint64(bits%4)} }
			record := eventlog.Record{
				Type: 1 + eventlog.Type(data[0]&15)%eventlog.Promote, Carried: data[0]&16 != 0, Mode: model.Exclusive - model.Mode(data[0]>>5&1),
				Txn: getTxn(data[1]), Holder: getTxn(data[1] ^ 1), Shard: model.ShardID(data[1] >> 2 & 1), Key: fmt.Sprint(data[1] >> 3 & 1),
				Epoch: 1 + uint64(data[1]>>4&3), Request: uint32(data[1] >> 7), Outcome: model.Outcome(data[2] >> 4),
			}
			record.Cycle = []model.WaitID{{Txn: record.Txn}, {Txn: record.Holder}}
			if record.Type == eventlog.Abort {
				abortCount++
			}
			s.advanceTime(time.Duration(data[0]>>6) * time.Second)
			s.appendOnNode(1+model.NodeID(data[2]&3), record)
		}
		require.Equal(t, abortCount, s.checkRecording(t).DeadlockAborts)
	})
}
