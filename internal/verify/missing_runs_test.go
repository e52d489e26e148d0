package verify

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// runLog is the open event log of one run of a node, whose only shard has the node's number.
type runLog struct {
	writer *eventlog.Writer
	sink   eventlog.Sink
	shard  model.ShardID
}

func openRunLog(t *testing.T, directory string, node model.NodeID, epoch uint64) *runLog {
	writer, err := eventlog.OpenWriter(eventlog.WriterOptions{
		Directory: directory, Node: node, LoopCount: 1, MaxBytes: 1 << 20, Fatal: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	log := &runLog{writer, writer.NewSink(0, nil), model.ShardID(node)}
	log.appendRecord(eventlog.Record{Type: eventlog.TableOpen, Epoch: epoch})
	return log
}

func (l *runLog) appendRecord(record eventlog.Record) {
	record.Shard, record.WallTime = l.shard, time.Now().UnixNano()
	record.Timestamp = model.Timestamp(record.WallTime)
	l.sink.Append(&record)
}

func TestMissingRunIsUnverified(t *testing.T) {
	const tolerance = time.Millisecond
	for name, test := range map[string]struct {
		missingRun          int
		isCoordinator       [3]bool
		isTorn, hasNewDisks bool
	}{
		"first":                        {missingRun: 0},
		"middle":                       {missingRun: 1},
		"middle, after a crash":        {missingRun: 1, isTorn: true},
		"middle, before an empty disk": {missingRun: 1, isCoordinator: [3]bool{false, true, true}, hasNewDisks: true},
		"last":                         {missingRun: 2, isCoordinator: [3]bool{2: true}},
		"last, after a crash":          {missingRun: 2, isCoordinator: [3]bool{true, true, true}, isTorn: true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			leader := openRunLog(t, filepath.Join(directory, "leader"), 1, 1)
			var segmentPaths []string
			for run, isCoordinator := range test.isCoordinator {
				runDirectory := filepath.Join(directory, "node2")
				if test.hasNewDisks {
					runDirectory = filepath.Join(runDirectory, string(rune('a'+run)))
				}
				log := openRunLog(t, runDirectory, 2, uint64(run+1))
				time.Sleep(10 * tolerance)
				if isCoordinator {
					txn := model.TxnID{Sequence: uint64(time.Now().UnixNano()), Coordinator: model.MakeCoordinatorID(2, 0, uint32(run+1))}
					leader.appendRecord(eventlog.Record{Type: eventlog.Grant, Txn: txn, Request: 1, Key: "a", Mode: model.Shared})
					leader.appendRecord(eventlog.Record{Type: eventlog.Release, Txn: txn, Outcome: model.OutcomeCommitted})
				}
				time.Sleep(10 * tolerance)
				require.NoError(t, log.writer.Close())
				paths, err := filepath.Glob(filepath.Join(runDirectory, "*"))
				require.NoError(t, err)
				segmentPaths = append(segmentPaths, paths[len(paths)-1])
				if test.isTorn {
					removeEndBlock(t, segmentPaths[run])
				}
			}
			require.NoError(t, leader.writer.Close())
			options := Options{DataDirectories: []string{directory}, ClockTolerance: tolerance}
			result, err := CheckFiles(t.Context(), options)
			require.NoError(t, err)
			requireFindings(t, result, nil, nil)

			require.NoError(t, os.Remove(segmentPaths[test.missingRun]))
			result, err = CheckFiles(t.Context(), options)
			require.NoError(t, err)
			requireFindings(t, result, nil, []Promise{report.AllPromises})
		})
	}
}
