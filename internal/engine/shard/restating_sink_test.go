package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// rotatingSink starts a new segment at each flush.
type rotatingSink struct {
	discardingSink
	recordCount int
}

func (s *rotatingSink) Append(*eventlog.Record) { s.recordCount++ }

func (*rotatingSink) Flush() bool { return true }

func TestEventLogRotationRestatesALargeTableInSeveralIterations(t *testing.T) {
	const txnCount, rowsPerTxn = 20, 10_000
	lockTable, sink := openTestTable(), new(rotatingSink)
	for range txnCount {
		lockRows(lockTable, rowsPerTxn)
	}
	set := lockTable.replica.set
	set.options.Events, lockTable.env.recorder.sink = sink, sink
	set.FlushEvents()
	require.Positive(t, sink.recordCount)
	knownissue.ExpectFailure(t, "A very large lock table stalls its node", func(t require.TestingT) {
		require.Less(t, sink.recordCount, txnCount*rowsPerTxn)
	})
}
