package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestRecoverySkipsOnlyTheDataOfTruncatedEntries(t *testing.T) {
	t.Parallel()
	const dataBytes, truncatedIndex, lastIndex = 5000, 10, 100
	options := makeOptions(t)
	log := openTestLog(t, options, writeDurably)
	for index := uint64(1); index <= lastIndex || len(*log.shared.writer.writtenSegments.Load()) < 3; index++ {
		log.appendDurably(index, dataBytes)
		if index == truncatedIndex+1 {
			log.Truncate(0, truncatedIndex)
		}
	}
	require.NoError(t, log.shared.Close())
	truncated := readTruncations(listFiles(t, options.Directory, segmentSuffix))
	require.True(t, truncated.isObsolete(0, &record{kind: kindEntry, Entry: raftpb.Entry{Index: truncatedIndex}}))
	log = openTestLog(t, options, writeDurably)
	_, entries := log.Recover(0)
	require.GreaterOrEqual(t, len(entries), lastIndex-truncatedIndex)
	for offset, entry := range entries {
		require.Equal(t, makeEntryData(truncatedIndex+1+uint64(offset), dataBytes), entry.Data)
	}

	log.Reset(0, nil) // Indexes that the summary has truncated are used again after it.
	log.appendDurably(1, dataBytes)
	require.NoError(t, log.shared.Close())
	log = openTestLog(t, options, writeDurably)
	_, entries = log.Recover(0)
	require.Equal(t, []raftpb.Entry{{Index: 1, Data: makeEntryData(1, dataBytes)}}, entries)
	require.NoError(t, log.shared.Close())
}
