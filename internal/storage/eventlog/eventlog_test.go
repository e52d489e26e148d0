package eventlog

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
)

func TestRecordsRoundTripAcrossSegments(t *testing.T) {
	directory, expected := t.TempDir(), generateRecords(20_000)
	log := openTestLog(t, directory, 1<<20, vfs.Default)
	log.appendRecords(expected)
	require.NoError(t, log.Close())
	records, segments, ending := readLastStream(t, directory)
	require.Equal(t, expected, records)
	require.Greater(t, len(segments), 2)
	require.Equal(t, EndingClosed, ending)
}

func TestRecordsAreWrittenWithoutSync(t *testing.T) {
	directory := t.TempDir()
	openTestLog(t, directory, 1<<20, vfs.Default).appendRecords(generateRecords(10))
	require.Eventually(t, func() bool {
		records, _, ending := readLastStream(t, directory)
		return len(records) == 10 && ending == EndingTorn
	}, time.Minute, time.Millisecond)
}

func TestOldestSegmentsAreDeletedAcrossIncarnations(t *testing.T) {
	const maxBytes = 256 << 10
	directory, expected := t.TempDir(), generateRecords(30_000)
	for range 2 {
		log := openTestLog(t, directory, maxBytes, vfs.Default)
		log.appendRecords(expected)
		require.NoError(t, log.Close())
	}
	records, segments, _ := readLastStream(t, directory)
	require.Equal(t, expected[len(expected)-len(records):], records)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, len(segments))
	var totalBytes int
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		totalBytes += int(info.Size())
	}
	require.LessOrEqual(t, totalBytes, maxBytes)
	require.Greater(t, totalBytes, maxBytes/2)
}

func TestSyncedRecordsSurvivePowerLoss(t *testing.T) {
	fileSystem, expected := vfs.NewCrashableMem(), generateRecords(2000)
	log := openTestLog(t, "/events", 1<<30, fileSystem)
	for end := 100; end <= len(expected); end += 100 {
		log.appendAndSync(expected[end-100 : end])
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		names, err := crashed.List("/events")
		require.NoError(t, err)
		file, err := crashed.Open("/events/" + names[0])
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		reader, err := NewReader(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		require.Equal(t, expected[:end], readRecords(t, reader))
	}
}

func TestTruncatedSegmentYieldsPrefix(t *testing.T) {
	expected := generateRecords(30)
	data := encodeSegment(t, expected)
	for size := range len(data) {
		reader, err := NewReader(bytes.NewReader(data), int64(size))
		if err != nil {
			require.ErrorIs(t, err, ErrNoHeader)
			continue
		}
		records := readRecords(t, reader)
		require.Equal(t, expected[:len(records)], records)
		require.Equal(t, EndingTorn, reader.Ending)
	}
}

func TestDamageToDurableBlockIsCorruption(t *testing.T) {
	data := encodeSegment(t, generateRecords(50))
	data[len(data)/2] ^= 1
	reader, err := NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	require.Less(t, len(readRecords(t, reader)), 50)
	require.Equal(t, EndingCorrupt, reader.Ending)
}

func TestCatalogSelectsMostCompleteCopy(t *testing.T) {
	expected := generateRecords(50)
	data := encodeSegment(t, expected)
	complete, rolledBack := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(complete, "a.events"), data, 0o600))
	padded := append(bytes.Clone(data[:len(data)/2]), make([]byte, len(data))...)
	require.NoError(t, os.WriteFile(filepath.Join(rolledBack, "a.events"), padded, 0o600))
	for _, directories := range [][]string{{complete, rolledBack}, {rolledBack, complete}} {
		records, _, _ := readLastStream(t, directories...)
		require.Equal(t, expected, records)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(encodeSegment(f, generateRecords(20)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if reader, err := NewReader(bytes.NewReader(data), int64(len(data))); err == nil {
			require.LessOrEqual(t, len(readRecords(t, reader)), len(data))
		}
	})
}

// FuzzRecords gives its input a valid checksum, so that it reaches the record decoder.
func FuzzRecords(f *testing.F) {
	f.Add(encodeRecords(generateRecords(20)))
	decodeRecords := func(t *testing.T, payload []byte) []Record {
		data := appendBlock(append([]byte(magic), FormatVersion), blockHeader, 0, codec.Marshal(&Header{LoopCount: 1}))
		data = appendBlock(data, blockRecords, 0, payload)
		reader, err := NewReader(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		return readRecords(t, reader)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		records := decodeRecords(t, payload)
		require.Equal(t, records, decodeRecords(t, encodeRecords(records)))
		for index := range records {
			require.NotContains(t, records[index].String(), "\n")
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	records := generateRecords(1 << 12)
	log := openTestLog(b, b.TempDir(), 256<<20, vfs.Default)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		log.Append(&records[index%len(records)])
		if index%8 == 0 {
			log.Flush()
		}
		if index%(1<<15) == 0 { // an unthrottled loop would outrun the disk
			b.StopTimer()
			records[0].Timestamp += 1 << 40
			log.appendAndSync(records[:1])
			b.StartTimer()
		}
	}
	b.ReportMetric(float64(len(encodeRecords(records)))/float64(len(records)), "bytes/record")
}

func BenchmarkSync(b *testing.B) {
	records := generateRecords(50)
	log := openTestLog(b, b.TempDir(), 256<<20, vfs.Default)
	for b.Loop() {
		records[len(records)-1].Timestamp++
		log.appendAndSync(records)
	}
}

func BenchmarkDecode(b *testing.B) {
	payload := string(encodeRecords(generateRecords(1 << 14)))
	var decoder recordDecoder
	var record Record
	for b.Loop() {
		if decoder.block == "" {
			decoder = recordDecoder{block: payload}
		}
		decoder.decodeRecord(&record)
	}
}
