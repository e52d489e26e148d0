package retainedlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/compression"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// doc.go describes this format. A file of another version has another suffix, and is deleted.
const (
	fileNameFormat   = "%d-%016x-%016x-%x.log1"
	blockHeaderBytes = 52
	// blockContentBytes ends a block. It is the unit of a read.
	blockContentBytes = 512 << 10
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	errChecksum   = errors.New("checksum mismatch")
)

// fileID is the name of a file.
type fileID struct {
	shard model.ShardID
	// series is random. The files that share it continue each other.
	series    uint64
	baseIndex uint64
	// firstSegment is at most the segment of each reference in the file. It is 0 for a file without references.
	firstSegment uint64
}

func (id fileID) formatName() string {
	return fmt.Sprintf(fileNameFormat, id.shard, id.series, id.baseIndex, id.firstSegment)
}

func parseFileName(name string) (id fileID, isValid bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &id.shard, &id.series, &id.baseIndex, &id.firstSegment)
	return id, err == nil && id.formatName() == name
}

// computeChecksum differs between series, so a block in the wrong file is invalid.
func (id fileID) computeChecksum(data []byte) uint32 {
	return crc32.Update(uint32(id.series)+uint32(id.shard), checksumTable, data)
}

// blockHeader precedes the frame with the entries after Base through Last. The checksum of its fields follows it.
type blockHeader struct {
	History                   uint64
	Base, Last                storage.LogPosition
	FrameBytes, FrameChecksum uint32
}

// blockContent is the content of a frame. Its entries have no index, and those with a reference no data.
type blockContent struct {
	entries    []raftpb.Entry
	references []reference
}

func (b *blockContent) Code(c *codec.Codec) {
	codec.Slice(c, &b.entries, func(c *codec.Codec, entry *raftpb.Entry) {
		codec.Int(c, &entry.Term)
		codec.Int(c, &entry.Type)
		codec.Bytes(c, &entry.Data)
	})
	codec.Slice(c, &b.references, func(c *codec.Codec, coded *reference) { coded.Code(c) })
}

// blockEncoder keeps its buffers between blocks.
type blockEncoder struct {
	codec          codec.Codec
	content, block []byte
}

// encodeBlock returns a block with a prefix of entries, valid until the next call, and the other entries.
func (e *blockEncoder) encodeBlock(id fileID, history uint64, entries storage.LogRange, references []reference, scheduler *diskio.Scheduler) (block []byte, rest storage.LogRange) {
	count := 0
	for byteCount := 0; count < len(entries.Entries) && byteCount < blockContentBytes; count++ {
		byteCount += entries.Entries[count].Size()
	}
	rest = entries.SelectAfter(entries.Base.Index + uint64(count))
	content := blockContent{entries: slices.Clone(entries.Entries[:count])}
	for _, next := range references {
		if entries.Base.Index < next.entryIndex && next.entryIndex <= rest.Base.Index {
			content.entries[next.entryIndex-entries.Base.Index-1].Data, content.references = nil, append(content.references, next)
		}
	}
	e.content = e.codec.Append(e.content[:0], &content)
	e.block = scheduler.AppendFrame(append(e.block[:0], make([]byte, blockHeaderBytes)...), e.content)
	frame := e.block[blockHeaderBytes:]
	// This fails only for a type without a fixed size.
	header, _ := binary.Append(e.block[:0], binary.LittleEndian, blockHeader{history, entries.Base, rest.Base, uint32(len(frame)), id.computeChecksum(frame)})
	binary.LittleEndian.PutUint32(e.block[len(header):], id.computeChecksum(header))
	return e.block, rest
}

// findBlock returns the first block of file that has an entry after index, and the offset of its frame.
// If it fails, it returns the last block that ends within fileBytes, or zero.
func findBlock(file io.ReaderAt, id fileID, fileBytes int64, index uint64) (found blockHeader, frameOffset int64, _ error) {
	data := make([]byte, blockHeaderBytes)
	for offset := int64(0); found.Last.Index <= index; offset = frameOffset + int64(found.FrameBytes) {
		if _, err := file.ReadAt(data, offset); err != nil {
			return found, frameOffset, err
		}
		var next blockHeader
		fieldBytes, err := binary.Decode(data, binary.LittleEndian, &next)
		if err != nil || binary.LittleEndian.Uint32(data[fieldBytes:]) != id.computeChecksum(data[:fieldBytes]) ||
			next.Base.Index != max(found.Last.Index, id.baseIndex) || offset+blockHeaderBytes+int64(next.FrameBytes) > fileBytes {
			return found, frameOffset, fmt.Errorf("invalid block header at offset %d", offset)
		}
		found, frameOffset = next, offset+blockHeaderBytes
	}
	return found, frameOffset, nil
}

func decodeFrame(id fileID, header blockHeader, frame []byte) (storage.LogRange, []reference, error) {
	if id.computeChecksum(frame) != header.FrameChecksum {
		return storage.LogRange{}, nil, errChecksum
	}
	var block blockContent
	content, err := compression.DecodeFrame(nil, frame)
	if err == nil {
		err = codec.Unmarshal(content, &block)
	}
	if expectedCount := header.Last.Index - header.Base.Index; err == nil && uint64(len(block.entries)) != expectedCount {
		err = fmt.Errorf("block has %d entries, expected %d", len(block.entries), expectedCount)
	}
	for index := range block.entries {
		block.entries[index].Index = header.Base.Index + 1 + uint64(index)
	}
	return storage.LogRange{Base: header.Base, Entries: block.entries}, block.references, err
}
