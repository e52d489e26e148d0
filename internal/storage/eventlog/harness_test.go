package eventlog

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// generateRecords returns lock traffic, with one record of each infrequent kind per 1,000 records.
func generateRecords(count int) []Record {
	random := rand.New(rand.NewPCG(1, 2))
	records := make([]Record, count)
	timestamp := model.Timestamp(1_800_000_000_000_000_000)
	wallTime := int64(timestamp)
	for index := range records {
		if timestamp++; index%8 == 0 {
			wallTime += 100 + random.Int64N(400_000)
			timestamp = model.Timestamp(wallTime)
		}
		txn := model.TxnID{Sequence: uint64(timestamp) - random.Uint64N(5e6), Coordinator: random.Uint32N(20)<<15 | 77}
		key, attempt := fmt.Sprintf("{%d}account/%d", random.IntN(400), random.IntN(1e6)), model.AttemptID{Resolver: 3, Number: 9}
		infrequent := []Record{
			{Type: TableOpen, Term: 4, Epoch: 3, Voters: []model.NodeID{1, 2, 300}},
			{Type: Grant, Carried: true, Txn: txn, Request: 1, Key: key, Mode: model.Shared, Since: 5},
			{Type: Pin, Txn: txn, Request: 2, Holder: txn, Attempt: attempt, Duration: time.Second},
			{Type: Unpin, Attempt: attempt, Expired: true},
			{Type: Abort, Txn: txn, Cycle: []model.WaitID{{Txn: txn, Request: 2}}, Shards: []model.ShardID{1, 2}},
			{Type: Certify, Certificate: &model.Certificate{Edges: []model.CertificateEdge{{Key: key}}}},
			{Type: Resume, Txn: txn, Coordinator: 1 << 20},
			{Type: Withdraw, Txn: txn, Request: 300, Outcome: model.OutcomeCanceled},
		}
		record := Record{Type: Grant, Txn: txn, Request: 1 + random.Uint32N(3), Key: key, Mode: model.Exclusive}
		switch {
		case index%1000 < len(infrequent):
			record = infrequent[index%1000]
		case index%3 == 0:
			record = Record{Type: Release, Txn: txn, Outcome: model.OutcomeCommitted}
		case index%10 == 0:
			record.Type, record.Priority, record.Age = Wait, 1, model.Timestamp(txn.Sequence-7)
		}
		record.Shard, record.Timestamp, record.WallTime = model.ShardID(random.IntN(400)), timestamp, wallTime
		record.Monotonic = time.Duration(wallTime%1e15 + wallTime%50)
		records[index] = record
	}
	return records
}

// testLog is a Writer with one sink, whose event loop is the test's goroutine.
type testLog struct {
	*Writer
	Sink
	callbacks   chan func()
	fatalErrors chan error
}

func openTestLog(t testing.TB, directory string, maxBytes int64, fileSystem vfs.FS) *testLog {
	log := &testLog{callbacks: make(chan func(), 1024), fatalErrors: make(chan error, 1)}
	var err error
	log.Writer, err = openWriter(WriterOptions{
		Directory: directory, ClusterID: "test", Node: 2, LoopCount: 1, MaxBytes: maxBytes,
		Fatal: func(err error) { log.fatalErrors <- err },
	}, fileSystem)
	require.NoError(t, err)
	log.Sink = log.NewSink(0, func(callback func()) { log.callbacks <- callback })
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func (l *testLog) appendRecords(records []Record) {
	for index := range records {
		l.Append(&records[index])
		l.Flush()
	}
}

func (l *testLog) appendAndSync(records []Record) {
	l.appendRecords(records)
	isDurable := false
	l.Sync(records[len(records)-1].Timestamp, func() { isDurable = true })
	for !isDurable {
		(<-l.callbacks)()
	}
}

func readRecords(t testing.TB, reader *Reader) []Record {
	records := []Record{}
	for {
		var record Record
		if err := reader.Next(&record); err != nil {
			require.ErrorIs(t, err, io.EOF)
			return records
		}
		records = append(records, record)
	}
}

// readLastStream returns the records, segments and ending of the newest stream under directories.
func readLastStream(t testing.TB, directories ...string) (records []Record, segments []Segment, ending Ending) {
	catalog, err := FindSegments(directories)
	require.NoError(t, err)
	if len(catalog.Streams) > 0 {
		segments = catalog.Streams[len(catalog.Streams)-1]
	}
	for _, segment := range segments {
		require.NoError(t, ReadFile(segment.Path, func(reader *Reader) error {
			records = append(records, readRecords(t, reader)...)
			ending = reader.Ending
			return nil
		}))
	}
	return records, segments, ending
}

// encodeSegment returns a closed segment that was synced after every 10 records.
func encodeSegment(t testing.TB, records []Record) []byte {
	directory := t.TempDir()
	log := openTestLog(t, directory, 1<<30, vfs.Default)
	for start := 0; start < len(records); start += 10 {
		log.appendAndSync(records[start : start+10])
	}
	require.NoError(t, log.Close())
	_, segments, _ := readLastStream(t, directory)
	data, err := os.ReadFile(segments[0].Path)
	require.NoError(t, err)
	return bytes.TrimRight(data, "\x00")
}

func encodeRecords(records []Record) (payload []byte) {
	var encoder deltaState
	for index := range records {
		payload = encoder.appendRecord(payload, &records[index])
	}
	return payload
}
