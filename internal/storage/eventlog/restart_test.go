package eventlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRecoveredTimestampIsThatOfTheLastEarlierRecord(t *testing.T) {
	directory, records := t.TempDir(), generateRecords(5000)
	log := openTestLog(t, directory, 256<<10, vfs.Default)
	require.Zero(t, log.GetRecoveredTimestamp())
	log.appendRecords(records)
	for range 2 { // the second start follows an incarnation without records
		require.NoError(t, log.Close())
		log = openTestLog(t, directory, 256<<10, vfs.Default)
		require.Equal(t, records[len(records)-1].Timestamp, log.GetRecoveredTimestamp())
	}
}

// BenchmarkRestartAfterLargeSegment measures the start-up cost of one stream whose last segment is nearly full.
func BenchmarkRestartAfterLargeSegment(b *testing.B) {
	directory := b.TempDir()
	log := openTestLog(b, directory, 1<<30, vfs.Default)
	for records := generateRecords(10_000); log.Sink.(*sink).submittedBytes < maxSegmentBytes*9/10; {
		log.appendRecords(records)
	}
	require.NoError(b, log.Close())
	for b.Loop() {
		require.NoError(b, openTestLog(b, directory, 1<<30, vfs.Default).Close())
	}
}
