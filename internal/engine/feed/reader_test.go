package feed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// testLog is the log of one shard. The entry at index i has the clock bound i * boundStep.
type testLog struct {
	entries [][]byte
	batch   []byte
}

const boundStep = 100

func (l *testLog) getNextIndex() uint64 { return uint64(len(l.entries)) + 1 }

func (l *testLog) getNextBound() model.Timestamp {
	return model.Timestamp(l.getNextIndex() * boundStep)
}

func (l *testLog) addCommand(kind stored.Kind, txn uint64, body codec.Value) {
	l.batch = stored.AppendCommand(l.batch, new(codec.Codec), kind, model.TxnID{Sequence: txn}, body)
}

func (l *testLog) endEntry() {
	l.addCommand(stored.AdvanceClock, uint64(l.getNextBound()), nil)
	l.entries, l.batch = append(l.entries, l.batch), nil
}

func newTestReader(selection wire.FeedSelection, start wire.FeedPosition) *Reader {
	return prepareBodies{}.newReader(selection, start)
}

// readPage reads up to entryCount entries.
func (l *testLog) readPage(reader *Reader, maxBytes, entryCount int) (changes []*pb.Change, err error) {
	page := Page{MaxBytes: maxBytes}
	for ; err == nil && entryCount > 0 && page.NextBytes == 0 && reader.GetNextIndex() < l.getNextIndex(); entryCount-- {
		err = reader.ReadEntry(l.entries[reader.GetNextIndex()-1], &page)
	}
	var response pb.ReadChangesResponse
	if err == nil {
		err = response.UnmarshalVT(page.Changes)
	}
	return response.Changes, err
}

// randomShard writes a random log with one snapshot, and records the changes that the snapshot lacks.
type randomShard struct {
	testLog
	random   *rand.Rand
	txnCount uint64
	prepares map[uint64]*randomPrepare
	// counter is the value of counterKey in the log. copiedCounter lacks only the changes that are not yet in expected.
	counter, copiedCounter int64
	// includedTxns is nil before the cut, and empty after the seal.
	includedTxns map[uint64]bool
	start        wire.FeedStart
	expected     []*pb.Change
}

type randomPrepare struct {
	writes []stored.Write
	floor  model.Timestamp
}

const counterKey = "a/counter"

func (s *randomShard) drawWrites() (writes []stored.Write) {
	for index := range s.random.IntN(4) {
		key := []string{"a/", "b/", model.RequestRecordPrefix}[s.random.IntN(3)] + strconv.Itoa(index)
		write := stored.Write{Key: []byte(key)}
		if s.random.IntN(4) > 0 {
			write.Value = model.Value{Data: fmt.Append(nil, s.random.Int()), Exists: true}
		}
		writes = append(writes, write)
	}
	if s.random.IntN(2) == 0 {
		writes = append(writes, stored.Write{Key: []byte(counterKey), IsIncrement: true, Delta: s.random.Int64N(100) - 50})
	}
	return writes
}

// commitWrites returns writes with their sums.
func (s *randomShard) commitWrites(txn uint64, writes []stored.Write, timestamp model.Timestamp) []stored.Write {
	writes = slices.Clone(writes)
	for index := range writes {
		write := &writes[index]
		if write.IsIncrement {
			s.counter += write.Delta
			write.Value = model.Value{Data: fmt.Append(nil, s.counter), Exists: true}
		}
		if s.includedTxns == nil || s.includedTxns[txn] {
			s.copiedCounter += write.Delta
			continue
		}
		change := &pb.Change{Key: write.Key, Value: write.Value.Data, Deleted: !write.Value.Exists, TxnId: model.TxnID{Sequence: txn}.String(), CommitTimestamp: uint64(timestamp)}
		if s.expected = append(s.expected, change); write.IsIncrement {
			change.Delta = new(write.Delta)
		}
	}
	delete(s.includedTxns, txn)
	return writes
}

func (s *randomShard) addRandomCommand() {
	txns := slices.Sorted(maps.Keys(s.prepares))
	action := s.random.IntN(8)
	if action < 3 || len(txns) == 0 {
		if s.txnCount++; action%2 == 0 {
			s.prepares[s.txnCount] = &randomPrepare{s.drawWrites(), s.getNextBound()}
			s.addCommand(stored.Prepare, s.txnCount, &stored.PrepareBody{Writes: s.prepares[s.txnCount].writes})
		} else {
			s.addCommand(stored.Commit, s.txnCount, &stored.CommitBody{Writes: s.commitWrites(s.txnCount, s.drawWrites(), s.getNextBound())})
		}
		return
	}
	txn := txns[s.random.IntN(len(txns))]
	switch prepare := s.prepares[txn]; action {
	case 3:
		prepare.floor += model.Timestamp(s.random.IntN(3 * boundStep))
		s.addCommand(stored.RaisePrepare, txn, &stored.TimestampBody{Timestamp: prepare.floor})
	case 4:
		s.addCommand(stored.RestatePrepare, txn, &stored.PrepareBodyPrefix{Writes: prepare.writes})
	default:
		s.endPrepare(txn, action > 5)
	}
}

func (s *randomShard) endPrepare(txn uint64, isCommitted bool) {
	prepare := s.prepares[txn]
	if delete(s.prepares, txn); !isCommitted {
		delete(s.includedTxns, txn)
		s.addCommand(stored.AbortPrepared, txn, nil)
		return
	}
	sums := slices.DeleteFunc(s.commitWrites(txn, prepare.writes, prepare.floor+1), func(write stored.Write) bool { return !write.IsIncrement })
	s.addCommand(stored.CommitPrepared, txn, &stored.CommitPreparedBody{Sums: sums, Timestamp: prepare.floor + 1})
}

func (s *randomShard) addRandomCommands(count int) {
	for range count {
		if s.addRandomCommand(); s.random.IntN(3) == 0 {
			s.endEntry()
		}
	}
}

func newRandomShard(seed uint64) *randomShard {
	const snapshotID, otherSnapshotID = 1 << 40, 1 << 41
	s := &randomShard{random: rand.New(rand.NewPCG(seed, 0)), prepares: map[uint64]*randomPrepare{}}
	s.addRandomCommands(20)
	s.endEntry()
	cut := stored.Cut{}
	s.start.ScanIndex, s.includedTxns = s.getNextIndex(), map[uint64]bool{}
	for _, txn := range slices.Sorted(maps.Keys(s.prepares)) {
		if s.random.IntN(2) == 0 {
			s.includedTxns[txn], cut.IncludedTxns = true, append(cut.IncludedTxns, model.TxnID{Sequence: txn})
			s.endEntry()
		} else {
			s.addCommand(stored.RestatePrepare, txn, &stored.PrepareBodyPrefix{Writes: s.prepares[txn].writes})
		}
	}
	// This transaction fails its condition, and commits under the same ID after the seal.
	const resumedTxn = 1 << 30
	cut.IncludedTxns, s.start.CutIndex, s.start.CutBound = append(cut.IncludedTxns, model.TxnID{Sequence: resumedTxn}), s.getNextIndex(), s.getNextBound()
	s.addCommand(stored.CutSnapshot, snapshotID, &cut)
	s.endEntry()
	s.addCommand(stored.CutSnapshot, otherSnapshotID, &stored.Cut{IncludedTxns: []model.TxnID{{Sequence: s.txnCount + 1}}})
	s.addCommand(stored.SealSnapshot, otherSnapshotID, nil)
	for len(s.includedTxns) > 0 {
		s.addRandomCommands(3)
	}
	s.addCommand(stored.SealSnapshot, snapshotID, nil)
	s.addCommand(stored.Commit, resumedTxn, &stored.CommitBody{Writes: s.commitWrites(resumedTxn, s.drawWrites(), s.getNextBound())})
	s.addRandomCommands(40)
	for _, txn := range slices.Sorted(maps.Keys(s.prepares)) {
		s.endPrepare(txn, true)
	}
	s.endEntry()
	for _, change := range s.expected {
		if change.Delta != nil {
			s.copiedCounter += *change.Delta
			change.Value = fmt.Append(nil, s.copiedCounter)
		}
	}
	return s
}

func describeChanges(changes []*pb.Change) (lines []string) {
	for _, change := range changes {
		lines = append(lines, fmt.Sprint(model.DescribeKey(string(change.Key)), " ", string(change.Value), " ", change.Deleted, change.GetDelta(), " ", change.TxnId, " ", change.CommitTimestamp))
	}
	return lines
}

func TestReaderReturnsEachChangeOnceAcrossRestarts(t *testing.T) {
	for seed := range uint64(2000) {
		shard := newRandomShard(seed)
		selection := []wire.FeedSelection{{}, {Prefix: "a/"}, {IncludeRequestRecords: true}}[seed%3]
		remaining := slices.DeleteFunc(shard.expected, func(change *pb.Change) bool {
			return !strings.HasPrefix(string(change.Key), selection.Prefix) || model.IsRequestRecordKey(change.Key) && !selection.IncludeRequestRecords
		})
		position, resolved := MakeStartPositions([]wire.FeedStart{shard.start})[0], model.Timestamp(0)
		for reader := newTestReader(selection, position); position.Index < shard.getNextIndex(); {
			changes, err := shard.readPage(reader, 1<<shard.random.IntN(12), 1+shard.random.IntN(8))
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, describeChanges(remaining[:min(len(changes), len(remaining))]), describeChanges(changes), "seed %d", seed)
			previous := position
			position, resolved = reader.GetPosition()
			remaining = remaining[len(changes):]
			require.False(t, slices.ContainsFunc(remaining, func(change *pb.Change) bool { return change.CommitTimestamp <= uint64(resolved) }), "seed %d", seed)
			require.GreaterOrEqual(t, position.Index-position.ScanDistance, previous.Index-previous.ScanDistance, "seed %d", seed)
			if position != previous && shard.random.IntN(2) == 0 {
				reader = newTestReader(selection, position)
			}
		}
		require.Empty(t, remaining, "seed %d", seed)
		require.Equal(t, wire.FeedPosition{Index: shard.getNextIndex(), ScanDistance: 1, Fingerprint: uint32(shard.getNextBound() - boundStep)}, position, "seed %d", seed)
		require.Equal(t, shard.getNextBound()-boundStep, resolved, "seed %d", seed)
	}
}

func TestPromiseAdvancesTheResolvedTimestamp(t *testing.T) {
	var log testLog
	log.addCommand(stored.Prepare, 1, new(stored.PrepareBody))
	log.endEntry()
	log.endEntry()
	log.addCommand(stored.RaisePrepare, 1, &stored.TimestampBody{Timestamp: 250})
	log.endEntry()
	log.addCommand(stored.RestatePrepare, 1, new(stored.PrepareBodyPrefix))
	log.endEntry()
	reader := newTestReader(wire.FeedSelection{}, wire.FeedPosition{Index: 1})
	for index, expected := range []struct{ scanDistance, resolved uint64 }{{1, 100}, {2, 100}, {3, 250}, {1, 250}} {
		_, err := log.readPage(reader, maxPageBytes, 1)
		require.NoError(t, err)
		position, resolved := reader.GetPosition()
		require.Equal(t, wire.FeedPosition{Index: uint64(index) + 2, ScanDistance: expected.scanDistance, Fingerprint: uint32(index+1) * boundStep}, position)
		require.EqualValues(t, expected.resolved, resolved)
	}
}

func TestReaderRefusesAGap(t *testing.T) {
	for expectedError, addCommand := range map[string]func(*testLog){
		"precedes the scan": func(log *testLog) { log.addCommand(stored.CommitPrepared, 1, &stored.CommitPreparedBody{Timestamp: 1}) },
		ErrRestored.Error(): func(log *testLog) {
			log.addCommand(stored.Restore, 0, &stored.RestoreStep{Rows: model.RowList{}.AppendRow([]byte("key"), nil)})
		},
	} {
		var log testLog
		addCommand(&log)
		log.endEntry()
		_, err := log.readPage(newTestReader(wire.FeedSelection{}, wire.FeedPosition{Index: 1}), maxPageBytes, 1)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestReaderRefusesTheCursorOfAnUndoneSeal(t *testing.T) {
	for hasSeal, expected := range map[bool]error{true: nil, false: ErrDiverged} {
		var log testLog
		log.addCommand(stored.CutSnapshot, 1, &stored.Cut{})
		start := MakeStartPositions([]wire.FeedStart{{ScanIndex: 1, CutIndex: 1, CutBound: log.getNextBound()}})[0]
		if log.endEntry(); hasSeal {
			log.addCommand(stored.SealSnapshot, 1, nil)
			log.endEntry()
		}
		log.addCommand(stored.Open, 0, &stored.OpenBody{Term: 2})
		log.endEntry()
		_, err := log.readPage(newTestReader(wire.FeedSelection{}, start), maxPageBytes, 2*len(log.entries))
		require.ErrorIs(t, err, expected)
	}
}

// Both logs have the same commands, and entries without a clock bound. From divergedIndex on, their bounds differ.
func TestReaderRefusesExactlyThePositionsAfterADivergence(t *testing.T) {
	const entryCount, divergedIndex = 12, 7
	var logs [2]testLog
	for logIndex := range logs {
		for log := &logs[logIndex]; log.getNextIndex() <= entryCount; {
			write := stored.Write{Key: []byte("key"), Value: model.Value{Exists: true}}
			for txn := range uint64(2) {
				log.addCommand(stored.Commit, txn, &stored.CommitBody{Writes: []stored.Write{write, write}})
			}
			if logIndex == 1 && log.getNextIndex() >= divergedIndex {
				log.addCommand(stored.AdvanceClock, uint64(log.getNextBound())+1, nil)
			}
			log.endEntry()
			log.entries = append(log.entries, nil)
		}
	}
	const oneChangeBytes = 60
	for reader := newTestReader(wire.FeedSelection{}, wire.FeedPosition{Index: 1}); reader.GetNextIndex() <= entryCount; {
		changes, err := logs[0].readPage(reader, oneChangeBytes, 1)
		require.NoError(t, err)
		require.LessOrEqual(t, len(changes), 1)
		position, _ := reader.GetPosition()
		_, err = logs[0].readPage(newTestReader(wire.FeedSelection{}, position), maxPageBytes, entryCount)
		require.NoError(t, err, "%+v", position)
		changes, err = logs[1].readPage(newTestReader(wire.FeedSelection{}, position), maxPageBytes, entryCount)
		if position.Index >= divergedIndex && (position.Index > divergedIndex || isInsideEntry(&position)) {
			require.ErrorIs(t, err, ErrDiverged, "%+v", position)
		} else {
			require.NoError(t, err, "%+v", position)
			require.NotEmpty(t, changes)
		}
	}
}

func TestReadersShareTheBodiesOfOpenPrepares(t *testing.T) {
	var log testLog
	for txn, value := range []string{"a", "b"} {
		write := stored.Write{Key: []byte("key"), Value: model.Value{Data: []byte(strings.Repeat(value, minSharedBodyBytes)), Exists: true}}
		log.addCommand(stored.Prepare, uint64(txn), &stored.PrepareBody{Writes: []stored.Write{write}})
	}
	log.endEntry()
	log.addCommand(stored.CommitPrepared, 1, &stored.CommitPreparedBody{Timestamp: 1})
	log.endEntry()
	bodies, readers := prepareBodies{}, make([]*Reader, 3)
	for index := range readers {
		readers[index] = bodies.newReader(wire.FeedSelection{}, wire.FeedPosition{Index: 1})
		_, err := log.readPage(readers[index], maxPageBytes, 1)
		require.NoError(t, err)
		require.Same(t, &readers[0].prepares[model.TxnID{}].body[0], &readers[index].prepares[model.TxnID{}].body[0])
	}
	for _, reader := range readers {
		changes, err := log.readPage(reader, maxPageBytes, 1)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("b", minSharedBodyBytes), string(changes[0].Value))
		reader.releasePrepares()
	}
	require.Empty(t, bodies)
}

func TestLargestChangeFitsItsLimit(t *testing.T) {
	var log testLog
	log.addCommand(stored.Commit, 1, &stored.CommitBody{Writes: []stored.Write{{
		Key:   []byte(model.RequestRecordPrefix + strings.Repeat("k", model.MaxIdempotencyKeyBytes)),
		Value: model.Value{Data: make([]byte, model.MaxValueBytes), Exists: true},
	}}})
	log.endEntry()
	changes, err := log.readPage(newTestReader(wire.FeedSelection{IncludeRequestRecords: true}, wire.FeedPosition{Index: 1}), maxChangeBytes, 1)
	require.NoError(t, err)
	require.Len(t, changes, 1)
}
