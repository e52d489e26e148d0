package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// rotatingSink starts a new segment at its first flush.
type rotatingSink struct {
	discardingSink
	records    []eventlog.Record
	flushCount int
}

func (s *rotatingSink) Append(record *eventlog.Record) { s.records = append(s.records, *record) }

func (s *rotatingSink) Flush() bool {
	s.flushCount++
	return s.flushCount == 1
}

func TestEventLogRotationRestatesALargeTableInSeveralIterations(t *testing.T) {
	const txnCount, rowsPerTxn = 20, 10_000
	lockTable, sink := openTestTable(), new(rotatingSink)
	var expected []eventlog.Record
	var lastTxn model.TxnID
	for range txnCount {
		lastTxn = lockRows(lockTable, rowsPerTxn)
		for _, grant := range lockTable.txns.find(lastTxn).Grants {
			record := makeRequestRecord(eventlog.Grant, grant)
			record.Carried, record.Since = true, grant.Since
			expected = append(expected, record)
		}
	}
	set, isSynced := lockTable.replica.set, false
	set.events.Sink = sink
	set.FlushEvents()
	require.NotEmpty(t, sink.records)
	require.Less(t, len(sink.records), txnCount*rowsPerTxn)

	lockTable.txns.find(lastTxn).Grants[0].Mode = model.Shared
	lockTable.env.recorder.recordRelease(lastTxn, model.OutcomeCommitted)
	expected = append(expected, eventlog.Record{Type: eventlog.Release, Txn: lastTxn, Outcome: model.OutcomeCommitted})
	set.options.Events.Sync(lockTable.env.recorder.lastRecord.Timestamp, func() { isSynced = true })
	for sink.flushCount == 1 {
		require.False(t, isSynced)
		earlierCount := len(sink.records)
		set.FlushEvents()
		require.LessOrEqual(t, len(sink.records)-earlierCount, maxDirectGrants)
	}
	require.True(t, isSynced)
	require.Len(t, sink.records, 1+len(expected))
	for index, record := range sink.records[1:] {
		require.Greater(t, record.Timestamp, sink.records[index].Timestamp)
		record.Timestamp, record.WallTime, record.Monotonic = 0, 0, 0
		require.Equal(t, expected[index], record)
	}
}

func TestExitDuringARestatementLosesNoRecord(t *testing.T) {
	const txnCount, rowsPerTxn = 5, 10_000
	lockTable, sink := openTestTable(), new(rotatingSink)
	var lastTxn model.TxnID
	for range txnCount {
		lastTxn = lockRows(lockTable, rowsPerTxn)
	}
	set := lockTable.replica.set
	set.events.Sink = sink
	set.FlushEvents()
	lockTable.env.recorder.recordRelease(lastTxn, model.OutcomeCommitted)
	require.Less(t, len(sink.records), txnCount*rowsPerTxn)

	set.FinishEvents()
	require.Equal(t, 2+txnCount*rowsPerTxn, len(sink.records))
	require.Equal(t, eventlog.Release, sink.records[len(sink.records)-1].Type)
}
