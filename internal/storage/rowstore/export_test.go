package rowstore

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// writeUnusualRows writes the largest value, and values that look like pointers. A nil value deletes its row.
func (r *largeRows) writeUnusualRows(prefix string) {
	pointer := valuefile.Pointer{BlockAddress: valuefile.BlockAddress{FileNumber: 1}, ValueBytes: largeValueBytes}.AppendTo(nil)
	for key, value := range map[string][]byte{
		prefix + "largest": storagetest.MakeIncompressible(prefix, model.MaxValueBytes), prefix + "empty": {}, prefix + "small": []byte("value"),
		prefix + "pointer": pointer, prefix + "long pointer": bytes.Repeat(pointer, 20), prefix: nil,
	} {
		r.replica.Write([]byte(key), model.Value{Data: value, Exists: value != nil})
		if r.expected[key] = value; value == nil {
			delete(r.expected, key)
		}
	}
}

// openMixedRows returns rows with dead values, unusual ones, and writes that no checkpoint has.
func openMixedRows(t *testing.T) *largeRows {
	const rowCount = 3000
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(rowCount)
	rows.writeUnusualRows("row000001")
	rows.overwriteRows(rowCount, 15)
	rows.writeUnusualRows("row000002")
	for number := 100; number < 150; number++ {
		rows.writeRow(number)
	}
	return rows
}

func (r *largeRows) readChunks() (chunks [][]byte, err error) {
	export := r.replica.OpenExport()
	defer export.Close()
	for isComplete := false; !isComplete && err == nil; {
		r.AwaitCallback(func(done func()) {
			export.ReadChunk(func(data []byte, isLast bool, readError error) {
				chunks, isComplete, err = append(chunks, data), isLast, readError
				done()
			})
		})
	}
	return chunks, err
}

// writeChunks makes all calls at once, and returns the error of the last.
func (r *largeRows) writeChunks(target storage.Import, chunks [][]byte) error {
	errors, pendingCount := make([]error, len(chunks)), len(chunks)
	for index, data := range chunks {
		target.WriteChunk(data, func(err error) { errors[index], pendingCount = err, pendingCount-1 })
	}
	r.RunUntil(func() bool { return pendingCount == 0 })
	return errors[len(errors)-1]
}

func TestCopyHasTheSameRowsInFilesWithOtherNumbers(t *testing.T) {
	t.Parallel()
	source, copied := openMixedRows(t), openLargeRows(t, vfs.Default)
	copied.loadRows(1000)
	chunks, err := source.readChunks()
	require.NoError(t, err)
	target := copied.replica.OpenImport()
	require.NoError(t, copied.writeChunks(target, chunks))
	copied.AwaitCallback(func(done func()) { storagetest.CommitImport(target, []byte("imported"), done) })
	copied.expected = source.expected
	copied.requireRows(copied.replica.OpenRowView(), copied.expected)

	copied.restartStore()
	copied.requireRows(copied.replica.OpenRowView(), copied.expected)
	_, err = copied.readChunks()
	require.NoError(t, err, "every block has a valid checksum")
	copied.overwriteRows(3000, 100)
	require.Less(t, copied.getSpaceRatio(), 1.25*maxSpaceRatio+1, "the dead values of the source are reclaimed; 1 is for the largest values")
	copied.requireRows(copied.replica.OpenRowView(), copied.expected)
}

func TestExportReadsEachFileOnceWithLargeOperations(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.shared.minValueFileBytes = minValueFileBytes
	rows.overwriteRows(20_000, 20)
	before := rows.shared.options.Scheduler.GetStats().Reads
	_, err := rows.readChunks()
	require.NoError(t, err)
	after, fileBytes := rows.shared.options.Scheduler.GetStats().Reads, sumLengths(rows.shared.values.listFiles(0))
	require.InEpsilon(t, fileBytes, after.Bytes-before.Bytes, 0.2)
	require.Greater(t, (after.Bytes-before.Bytes)/(after.Count-before.Count), uint64(16<<10))
}

func TestCopyMayEndDuringItsReadsAndWrites(t *testing.T) {
	t.Parallel()
	source, copied := openMixedRows(t), openLargeRows(t, vfs.Default)
	chunks, err := source.readChunks()
	require.NoError(t, err)
	for range 10 {
		source.AwaitCallback(func(done func()) {
			export := source.replica.OpenExport()
			export.ReadChunk(func([]byte, bool, error) { done() })
			export.Close()
		})
		copied.AwaitCallback(func(done func()) {
			target := copied.replica.OpenImport()
			target.WriteChunk(bytes.Clone(chunks[0]), func(error) {})
			target.WriteChunk(bytes.Clone(chunks[1]), func(error) { done() })
			target.Abort()
		})
	}
	require.Equal(t, storage.DamageNone, source.replica.GetDamage())
	require.Eventually(t, func() bool { return len(copied.listPaths()) == 0 }, storagetest.Timeout, pollInterval)
}

func TestExportPassesOnNoDamagedFile(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(path string, content []byte) error{
		"flipped bit": func(path string, content []byte) error {
			content[len(content)/2] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
		"huge length": func(path string, content []byte) error {
			content[7] = 0xff
			return os.WriteFile(path, content, 0o600)
		},
		"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)-1)) },
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rows := openLargeRows(t, vfs.Default)
			rows.loadRows(1000)
			path := rows.listPaths()[3]
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, damageFile(path, content))
			rows.restartStore()
			_, err = rows.readChunks()
			require.ErrorIs(t, err, storage.ErrCorrupt)
			require.Equal(t, storage.DamagePartial, rows.replica.GetDamage())
		})
	}
}

// The chunks have valid checksums, as after a fault in the sender's memory.
func TestImportRefusesAnIncompleteOrDamagedFile(t *testing.T) {
	t.Parallel()
	source := openLargeRows(t, vfs.Default)
	source.loadRows(1000)
	for name, changePairs := range map[string]func(pairs []storage.Record) []storage.Record{
		"flipped bit": func(pairs []storage.Record) []storage.Record {
			pairs[2].Value[100] ^= 1
			return pairs
		},
		"missing file": func(pairs []storage.Record) []storage.Record { return slices.Delete(pairs, 2, 3) },
		"missing end": func(pairs []storage.Record) []storage.Record {
			pairs[2].Value = nil
			return pairs
		},
		"short key": func(pairs []storage.Record) []storage.Record {
			pairs[0].Key = pairs[0].Key[:9]
			return pairs
		},
	} {
		chunks, err := source.readChunks()
		require.NoError(t, err)
		var decoder chunk.Decoder
		var pairs []storage.Record
		for _, data := range chunks {
			require.NoError(t, decoder.Decode(data, func(key, value []byte) { pairs = append(pairs, storage.Record{Key: key, Value: value}) }))
		}
		changed := chunk.Begin()
		for _, pair := range changePairs(pairs) {
			changed = chunk.AppendPair(changed, pair.Key, pair.Value)
		}
		copied := openLargeRows(t, vfs.Default)
		target := copied.replica.OpenImport()
		require.ErrorIs(t, copied.writeChunks(target, [][]byte{chunk.AppendChecksum(changed)}), valuefile.ErrInvalidPart, name)
		target.Abort()
		require.Eventually(t, func() bool { return len(copied.listPaths()) == 0 }, storagetest.Timeout, pollInterval, name)
	}
}

func TestImportEndsBeforeItFillsTheDisk(t *testing.T) {
	r := openMixedRows(t)
	for _, disk := range []struct {
		usage    vfs.DiskUsage
		expected error
	}{
		{vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 255 << 20}, storage.ErrNoSpace},
		{vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 256 << 20}, nil},
		{vfs.DiskUsage{TotalBytes: 80 << 20, AvailBytes: 9 << 20}, storage.ErrNoSpace},
		{vfs.DiskUsage{TotalBytes: 80 << 20, AvailBytes: 10 << 20}, nil},
	} {
		chunks, err := r.readChunks()
		require.NoError(t, err)
		target := r.replica.OpenImport().(*importer)
		target.getDiskUsage = func(string) (vfs.DiskUsage, error) { return disk.usage, nil }
		require.ErrorIs(t, r.writeChunks(target, chunks), disk.expected)
		target.Abort()
	}
}
