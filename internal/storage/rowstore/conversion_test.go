package rowstore

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

const (
	testMarker     = "\xf7\x1c\x8e\xd3\x5a\xc0\x29\xb6"
	ambiguousValue = testMarker + "\x00" + testMarker
)

// storeUnescaped stores values as they are, under metadata of version.
func (r *largeRows) storeUnescaped(version uint64, values map[string]string) {
	for key, value := range values {
		r.expected[key] = []byte(value)
		require.NoError(r.t, r.shared.database.Set(makeKey(0, chunk.RowSpace, []byte(key)), []byte(value), pebble.NoSync))
	}
	metadata := append(encodeCommitNumber(99), 'm')
	if version != unescapedVersion {
		metadata = shardMetadata{version: version, commitNumber: 99, valueFiles: r.shared.values.listFiles(0), replica: []byte("m")}.encode()
	}
	require.NoError(r.t, r.shared.database.Set(makeKey(0, metadataSpace, nil), metadata, pebble.NoSync))
	require.NoError(r.t, r.shared.database.Flush())
}

func TestValuesOfEarlierReleasesReadUnchanged(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{unescapedVersion, mixedVersion} {
		rows := openLargeRows(t, vfs.Default)
		values := map[string]string{
			"marker": testMarker, "escape": testMarker + "\x00payload", "unlisted file": testMarker + "\x01abc",
			"block of other rows": testMarker + "\x01\x01\x00\xe8\x07", "inside a block": testMarker + "\x01\x01\x09\xe8\x07",
			"long": ambiguousValue + string(make([]byte, 200)),
		}
		if version == unescapedVersion {
			values["nested"] = ambiguousValue
		} else {
			rows.loadRows(100)
		}
		rows.storeUnescaped(version, values)
		for range 2 {
			rows.restartStore()
			rows.requireRows(rows.replica.OpenRowView(), rows.expected)
		}
	}
}

func TestAmbiguousRowsAreReportedByKey(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.storeUnescaped(mixedVersion, map[string]string{"new": ambiguousValue, "old": ambiguousValue})
	require.NoError(t, rows.shared.Close())
	_, err := Open(rows.options)
	for _, key := range []string{"new", "old"} {
		require.ErrorContains(t, err, fmt.Sprintf("plain %[1]q means %+[2]q, and escaped %[1]q means %+[3]q", key, ambiguousValue, testMarker))
	}
	require.NoError(t, os.WriteFile(filepath.Join(rows.options.Directory, encodingsFile), []byte("escaped \"new\"\nplain \"old\"\n"), 0o600))
	rows.openStore(vfs.Default)
	rows.expected["new"] = []byte(testMarker)
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
}

func TestShardCreatedWithValueFilesHasNoAmbiguousRows(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.storeUnescaped(mixedVersion, map[string]string{"new": ambiguousValue})
	rows.options.PredatesValueFiles = func([]byte) bool { return false }
	rows.restartStore()
	require.Equal(t, testMarker, string(rows.ReadRow(rows.replica, "new").Data))
}

func TestDamageDefersConversionWithoutWrongValues(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(100)
	rows.storeUnescaped(mixedVersion, map[string]string{"tagged": testMarker + "\x00payload"})
	storagetest.FlipBitInMatch(t, filepath.Join(rows.options.Directory, "*.values"), rows.expected["row000000"])
	rows.restartStore()
	require.Equal(t, rows.expected["row000099"], rows.ReadRow(rows.replica, "row000099").Data)
	_, err := (&rowReader{store: rows.shared}).readRow(rows.replica.(*replica), "tagged")
	require.ErrorContains(t, err, `"tagged"`)
	require.Equal(t, storage.DamagePartial, rows.replica.GetDamage())
}
