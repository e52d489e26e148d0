package history

import (
	"bytes"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

var testHeader = Header{ClusterID: "c", ShardCount: 400, Host: "h", Source: "trace", Seed: 7, PartIndex: 1, PartCount: 2, StartTime: 5}

func makeAttempt(index int64) *Attempt {
	start := 1_800_000_000_000_000 + index
	key := "{17}account/" + strconv.FormatInt(index, 10)
	return &Attempt{
		Txn: model.TxnID{Sequence: uint64(index) + 1, Coordinator: 9}, Label: "t", Priority: 1, StartTime: start,
		Locks: []LockCall{{
			Key: key, Mode: model.Exclusive, Timeout: 3, StartTime: start + 1, EndTime: start + 2,
			Granted: true, Value: model.Value{Data: []byte("\xff"), Exists: true},
		}},
		Writes: []model.Write{{Key: key, Value: model.Value{Data: []byte("5"), Exists: true}}},
		Finish: FinishCommit, FinishTime: start + 3, EndTime: start + 4, Outcome: model.OutcomeCommitted,
		CertificateID: "1-2", Cycle: []model.TxnID{{Sequence: 1}},
	}
}

func encodeHistory(tb testing.TB, attempts ...*Attempt) []byte {
	tb.Helper()
	var file bytes.Buffer
	writer, err := NewWriter(&file, testHeader)
	require.NoError(tb, err)
	for _, attempt := range attempts {
		require.NoError(tb, writer.Append(attempt))
	}
	require.NoError(tb, writer.Close())
	return file.Bytes()
}

func decodeHistory(data []byte) ([]*Attempt, error) {
	reader, err := NewReader(bytes.NewReader(data))
	var attempts []*Attempt
	for err == nil {
		var attempt *Attempt
		if attempt, err = reader.Next(); err == nil {
			attempts = append(attempts, attempt)
		}
	}
	return attempts, err
}

func TestHistoryRoundTrip(t *testing.T) {
	expected := []*Attempt{makeAttempt(0), makeAttempt(1)}
	data := encodeHistory(t, expected...)
	actual, err := decodeHistory(data)
	require.Equal(t, io.EOF, err)
	require.Equal(t, expected, actual)
	reader, err := NewReader(bytes.NewReader(data))
	require.NoError(t, err)
	require.Equal(t, testHeader, reader.Header)
}

func TestAppendKeepsEndTimesSorted(t *testing.T) {
	actual, _ := decodeHistory(encodeHistory(t, makeAttempt(10), makeAttempt(0)))
	require.Equal(t, actual[0].EndTime, actual[1].EndTime)
}

func TestEveryTruncationIsReported(t *testing.T) {
	data := encodeHistory(t, makeAttempt(0))
	for size := len(fileMagic) + 1; size < len(data); size++ {
		_, err := decodeHistory(data[:size])
		require.ErrorIs(t, err, ErrTruncated, "size %d", size)
	}
}

func TestTruncatedHistoryKeepsCompleteBlocks(t *testing.T) {
	var expected []*Attempt
	for index := range int64(30_000) {
		expected = append(expected, makeAttempt(index))
	}
	data := encodeHistory(t, expected...)
	actual, err := decodeHistory(data[:len(data)-1])
	require.ErrorIs(t, err, ErrTruncated)
	require.NotEmpty(t, actual)
	require.Equal(t, expected[:len(actual)], actual)
}

func TestCorruptionIsNotReportedAsTruncation(t *testing.T) {
	data := encodeHistory(t, makeAttempt(0))
	data[len(data)-5] ^= 1
	_, err := decodeHistory(data)
	require.NotErrorIs(t, err, ErrTruncated)
	require.NotErrorIs(t, err, io.EOF)
}

func TestNewReaderRejectsOtherFormats(t *testing.T) {
	_, err := NewReader(strings.NewReader(`{"id":"t1","attempts":[]}`))
	require.ErrorContains(t, err, "not a history file")
	_, err = NewReader(strings.NewReader(fileMagic + "\x09"))
	require.ErrorContains(t, err, "version 9")
}

func TestDumpWritesJSONLines(t *testing.T) {
	var output strings.Builder
	require.NoError(t, Dump(&output, bytes.NewReader(encodeHistory(t, makeAttempt(0)))))
	require.Equal(t, 2, strings.Count(output.String(), "\n"))
	require.Contains(t, output.String(), `"granted":true,"value":"\\xff"`)
	require.Contains(t, output.String(), `"outcome":"COMMITTED"`)
}

func TestFaultScheduleRoundTrip(t *testing.T) {
	expected := []Fault{{Kind: "kill", Nodes: []model.NodeID{2}, StartTime: 1, EndTime: 2}, {Kind: "pause", StartTime: 3}}
	var file bytes.Buffer
	require.NoError(t, WriteFaults(&file, expected...))
	actual, err := ReadFaults(&file)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = ReadFaults(strings.NewReader("\n" + `{"kind":"kill","start_us":5,"end_us":4}`))
	require.ErrorContains(t, err, "line 2: end_us 4")
}

func FuzzReader(f *testing.F) {
	f.Add(encodeHistory(f, makeAttempt(0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		attempts, _ := decodeHistory(data)
		decoded, err := decodeHistory(encodeHistory(t, attempts...))
		require.Equal(t, io.EOF, err)
		require.Equal(t, attempts, decoded)
	})
}

func BenchmarkAppend(b *testing.B) {
	writer, err := NewWriter(io.Discard, testHeader)
	require.NoError(b, err)
	attempt := makeAttempt(0)
	b.ReportAllocs()
	for b.Loop() {
		err = writer.Append(attempt)
	}
	require.NoError(b, err)
}
