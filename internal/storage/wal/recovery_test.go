package wal

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// writeSegments returns the paths of three consecutive segments with live entries. The third is the active one.
func writeSegments(t *testing.T, options Options) []string {
	log := openTestLog(t, options, writeDurably)
	var lastContent []byte
	for index := uint64(1); !bytes.Contains(lastContent, []byte(entryMarker)); index++ {
		log.appendDurably(index, 5000)
		lastContent, _ = os.ReadFile(formatPath(options.Directory, 2, segmentSuffix))
	}
	require.NoError(t, log.shared.Close())
	return listFiles(t, options.Directory, segmentSuffix)[:3]
}

func TestOpenDetectsDamage(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	for segmentIndex, path := range writeSegments(t, options) {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		zeroed := bytes.Clone(original)
		clear(zeroed[segmentHeaderBytes:diskio.BlockBytes])
		variants := [][]byte{nil, original[:len(original)/2], zeroed}
		for offset := 0; offset < bytes.LastIndex(original, []byte(entryMarker)); offset += 1 + offset/80*10 {
			flipped := bytes.Clone(original)
			flipped[offset] ^= 0x10
			variants = append(variants, flipped)
		}
		for variantIndex, variant := range variants {
			require.NoError(t, os.WriteFile(path, variant, 0o600))
			_, err := Open(options)
			require.ErrorIs(t, err, storage.ErrCorrupt, "segment %d, variant %d", segmentIndex, variantIndex)
		}
		if segmentIndex < 2 {
			require.NoError(t, os.Remove(path))
			_, err := Open(options)
			require.ErrorIs(t, err, storage.ErrCorrupt, "segment %d removed", segmentIndex)
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
	require.NoError(t, openTestLog(t, options, writeDurably).shared.Close())
}

func TestReplayOfMoreChunksThanTheQueueHolds(t *testing.T) {
	const entryCount = (maxQueuedChunks+2)*chunkRecordCount + 1
	header := segmentHeader{salt: 1}
	var records []byte
	for index := range uint64(entryCount) {
		records = appendRecord(records, kindEntry, 1, &raftpb.Entry{Index: index + 1, Data: []byte{byte(index)}})
	}
	data := batch{records: records}.appendTo(header.appendTo(nil), header.salt)
	found, decoder := newRecovery(), new(segmentDecoder)
	decoder.startDecoding(func() error { return decoder.decodeBatches(header, data) })
	require.NoError(t, found.replaySegment("", decoder.output))

	clear(data) // The decoder reuses this buffer for its next file.
	var replayed []byte
	for index := range found.entries[1] {
		replayed = appendRecord(replayed, kindEntry, 1, &found.entries[1][index])
	}
	require.True(t, bytes.Equal(records, replayed), "the replayed entries differ from the written ones")
}

// FuzzReplaySegment replays a batch of arbitrary records, with a valid checksum, followed by arbitrary bytes.
func FuzzReplaySegment(f *testing.F) {
	header := segmentHeader{salt: 0x0123456789abcdef}
	var records []byte
	for kind := kindEntry; kind <= kindLoss; kind++ {
		records = appendRecord(records, kind, 1, &raftpb.Entry{Index: uint64(kind), Data: []byte("data")})
		f.Add(bytes.Clone(records), batch{records: records}.appendTo(nil, header.salt))
	}
	f.Fuzz(func(t *testing.T, records, suffix []byte) {
		data := append(batch{records: records}.appendTo(header.appendTo(nil), header.salt), suffix...)
		found := newRecovery()
		decoder := new(segmentDecoder)
		decoder.startDecoding(func() error { return decoder.decodeBatches(header, data) })
		defer decoder.output.discardChunks()
		if err := found.replayBatches(decoder.output); err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			return
		}
		found.catalog.dropObsoleteSegments()
		for _, entries := range found.entries {
			for offset, entry := range entries {
				require.Equal(t, entries[0].Index+uint64(offset), entry.Index)
			}
		}
	})
}
