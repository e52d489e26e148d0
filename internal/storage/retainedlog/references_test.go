package retainedlog

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

const testShard = model.ShardID(3)

// referringLog is a testLog with a Raft log, whose segments have 1 MiB.
type referringLog struct {
	*testLog
	raftDirectory string
	raftLog       *wal.Log
	handle        storage.Log
}

func openReferringLog(t *testing.T) *referringLog {
	raftDirectory := t.TempDir()
	l := &referringLog{testLog: openTestLog(t), raftDirectory: raftDirectory}
	l.restart(func() {})
	t.Cleanup(func() { require.NoError(t, l.raftLog.Close()) })
	return l
}

func (l *referringLog) restart(changeFiles func()) {
	if l.raftLog != nil {
		require.NoError(l.t, l.raftLog.Close())
	}
	l.reopen(changeFiles)
	var err error
	l.raftLog, err = wal.Open(wal.Options{Directory: l.raftDirectory, MaxBytes: 32 << 20, Fatal: func(err error) { l.t.Error(err) }})
	require.NoError(l.t, err)
	l.handle = l.raftLog.NewHandle(l.loop.Post)
	l.store.UseRaftLog(l.raftLog)
	l.AllowReferences(true)
}

// syncEntries returns once the Raft log has recorded the locations, which it does before its next batch.
func (l *referringLog) syncEntries(shard model.ShardID, entries ...raftpb.Entry) {
	l.handle.Append(shard, nil, entries)
	l.loop.AwaitCallback(l.handle.Sync)
	l.loop.AwaitCallback(l.handle.Sync)
}

// writeEntries adds the entries after baseIndex through lastIndex to the Raft log, and then moves them to the retained log.
func (l *referringLog) writeEntries(baseIndex, lastIndex uint64) {
	for ; baseIndex < lastIndex; baseIndex += 2 {
		l.syncEntries(testShard, makeEntry(baseIndex+1), makeEntry(baseIndex+2))
		require.NoError(l.t, l.appendEntries(baseIndex, baseIndex+2))
		l.handle.Truncate(testShard, baseIndex+2)
	}
}

func (l *referringLog) findFiles(pattern string) (paths []string, sizeBytes int64) {
	paths, err := filepath.Glob(filepath.Join(l.directory, pattern))
	require.NoError(l.t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			sizeBytes += info.Size()
		}
	}
	return paths, sizeBytes
}

func (l *referringLog) countCopiedEntries() int64 {
	_, sizeBytes := l.findFiles("*.log1")
	return sizeBytes / testEntryBytes
}

func (l *referringLog) waitForSegmentBytes(maxBytes int64) {
	require.Eventually(l.t, func() bool {
		_, sizeBytes := l.findFiles("*.segment")
		return sizeBytes <= maxBytes
	}, time.Minute, 10*time.Millisecond)
}

func TestReferencesOutliveTheRaftLogAndRestarts(t *testing.T) {
	l := openReferringLog(t)
	l.writeEntries(0, 100)
	l.restart(func() {})
	l.writeEntries(100, 200)
	require.Zero(t, l.countCopiedEntries())
	require.EqualValues(t, 0, l.FindBaseIndex(math.MaxInt64))
	require.Greater(t, l.GetExtent().SizeBytes, int64(200*testEntryBytes))
	require.NoError(t, l.readEntries(0))
	require.NoError(t, l.readEntries(151))

	l.Truncate(200)
	l.waitForSegmentBytes(0)
}

func TestEntriesWithoutAUsableLocationAreCopied(t *testing.T) {
	for name, writeRaftLog := range map[string]func(l *referringLog){
		"not durable": func(*referringLog) {},
		"not allowed": func(l *referringLog) {
			l.syncEntries(testShard, makeEntry(1))
			l.AllowReferences(false)
		},
		"other term": func(l *referringLog) {
			l.syncEntries(testShard, raftpb.Entry{Term: 9, Index: 1, Data: makeEntry(2).Data})
		},
		"reset": func(l *referringLog) {
			l.syncEntries(testShard, raftpb.Entry{Term: 1, Index: 1, Data: makeEntry(2).Data})
			l.handle.Reset(testShard, []byte{1})
			l.syncEntries(testShard)
		},
		"other shards fill the segment": func(l *referringLog) {
			l.syncEntries(testShard+1, makeEntry(1), makeEntry(2))
			l.syncEntries(testShard, makeEntry(1))
		},
		"segment is deleted": func(l *referringLog) {
			l.syncEntries(testShard, makeEntry(1))
			for _, sequence := range []string{"0", "1"} { // The entry fits into the first, or starts the second.
				require.NoError(l.t, os.RemoveAll(filepath.Join(l.raftDirectory, "000000000000000"+sequence+".wal")))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := openReferringLog(t)
			writeRaftLog(l)
			require.NoError(t, l.appendEntries(0, 1))
			require.EqualValues(t, 1, l.countCopiedEntries())
			require.NoError(t, l.readEntries(0))
		})
	}
}

func TestReferenceSelectsTheEntryThatReplacedAnother(t *testing.T) {
	l := openReferringLog(t)
	l.syncEntries(testShard, makeEntry(6), raftpb.Entry{Term: 1, Index: 7, Data: makeEntry(1).Data}, raftpb.Entry{Term: 1, Index: 8, Data: makeEntry(2).Data})
	l.syncEntries(testShard, makeEntry(7))
	require.NoError(t, l.appendEntries(5, 8))
	require.EqualValues(t, 1, l.countCopiedEntries())
	require.NoError(t, l.readEntries(5))
}

func TestDamagedSegmentIsNeverReturned(t *testing.T) {
	for name, injectDamage := range map[string]func(paths []string) error{
		"inverted byte": func(paths []string) error {
			data, err := os.ReadFile(paths[1])
			data[testEntryBytes/2] ^= 0xff
			return errors.Join(err, os.WriteFile(paths[1], data, 0o600))
		},
		"missing file":   func(paths []string) error { return os.Remove(paths[1]) },
		"truncated file": func(paths []string) error { return os.Truncate(paths[1], testEntryBytes/2) },
		"wrong file":     func(paths []string) error { return os.Rename(paths[0], paths[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			l := openReferringLog(t)
			l.writeEntries(0, 100)
			l.restart(func() {
				paths, _ := l.findFiles("*.segment")
				require.NoError(t, injectDamage(paths))
			})
			require.ErrorIs(t, l.readEntries(0), storage.ErrCorrupt)
			require.NoError(t, l.readEntries(90))
		})
	}
}

func TestSegmentsStayWithinTheLimit(t *testing.T) {
	const limitBytes = 6 << 20
	for name, setLimit := range map[string]func(l *referringLog){
		"total":      func(l *referringLog) { l.ComputeShare(limitBytes) },
		"free space": func(l *referringLog) { l.volume.capacityBytes.Store(reserveBytes + 2*limitBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			l := openReferringLog(t)
			l.writeEntries(0, 200)
			setLimit(l)
			l.waitForSegmentBytes(limitBytes) // It needs no truncation by the log.
			baseIndex := l.FindBaseIndex(math.MaxInt64)
			require.InDelta(t, 165, baseIndex, 25)
			require.NoError(t, l.readEntries(baseIndex))
		})
	}
}

func TestBlockHasReferencesIntoSharedFramesBetweenCopies(t *testing.T) {
	l := openReferringLog(t)
	var entries []raftpb.Entry
	for index := range uint64(40) {
		entry := makeEntry(index + 1)
		entry.Data = bytes.Repeat(entry.Data[:[]int{4500, 10, 5000, 4200, 1500}[index%5]], 2)
		entries = append(entries, entry)
	}
	l.syncEntries(testShard, entries...)
	l.loop.AwaitCallback(func(done func()) {
		l.Append(testHistory, storage.LogRange{Base: makePosition(0), Entries: entries}, func(err error) { require.NoError(t, err); done() })
	})
	_, copiedBytes := l.findFiles("*.log1")
	require.InDelta(t, 8*1500, copiedBytes, 4000, "only the small entries are copied, compressed")
	for _, baseIndex := range []uint64{0, 0, 13} { // The later reads use the cache.
		l.loop.AwaitCallback(func(done func()) {
			l.Read(baseIndex, func(result storage.LogRange, err error) {
				require.NoError(t, err)
				require.Equal(t, entries[baseIndex:], result.Entries)
				done()
			})
		})
	}
	l.restart(func() {})
	_, recovered := l.handle.Recover(testShard)
	require.Equal(t, entries, recovered)
}

// A quiet shard appends an entry that has waited in memory together with a recent one.
func TestRecentEntryDoesNotExpireWithTheSegmentOfAnOldOne(t *testing.T) {
	const quietShard = testShard + 1
	l := openReferringLog(t)
	quiet := l.store.NewHandle(l.loop.Post).OpenRetainedLog(quietShard)
	l.ComputeShare(minLimitBytes)
	quiet.AllowReferences(true)
	l.syncEntries(quietShard, makeEntry(1))
	l.writeEntries(0, 100)
	l.syncEntries(quietShard, makeEntry(2))
	l.loop.AwaitCallback(func(done func()) {
		entries := storage.LogRange{Base: makePosition(0), Entries: []raftpb.Entry{makeEntry(1), makeEntry(2)}}
		quiet.Append(testHistory, entries, func(err error) { require.NoError(t, err); done() })
	})

	const limitBytes = 10 << 20
	l.ComputeShare(limitBytes)
	l.waitForSegmentBytes(limitBytes)
	require.Less(t, l.FindBaseIndex(math.MaxInt64), uint64(90), "the busy shard keeps entries that precede entry 2 of the quiet one")
	require.Less(t, quiet.FindBaseIndex(math.MaxInt64), uint64(2))
}
