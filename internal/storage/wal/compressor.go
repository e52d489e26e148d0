package wal

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/storage/compression"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// compressor keeps its buffers between batches.
type compressor struct {
	block, output []byte
	// frames are those of the last call of compressFrames.
	frames []frame
}

// frame is consecutive records that are compressed together.
type frame struct {
	content     []byte
	storedBytes int
}

// compressRecords returns the equivalent of records, valid until the next call.
func (c *compressor) compressRecords(records []byte, scheduler *diskio.Scheduler) []byte {
	c.output, c.frames = resetBuffer(c.output), nil
	c.appendFrame(records, scheduler)
	return c.output
}

// compressFrames is compressRecords with frames of at most MaxFrameContentBytes, or of one record.
func (c *compressor) compressFrames(records []byte, scheduler *diskio.Scheduler) (_ []byte, err error) {
	c.output, c.frames = resetBuffer(c.output), c.frames[:0]
	for len(records) > 0 {
		contentBytes := 0
		for rest := records; len(rest) > 0; contentBytes = len(records) - len(rest) {
			if rest, err = new(record).parse(rest); err != nil {
				return nil, err
			}
			if contentBytes > 0 && len(records)-len(rest) > MaxFrameContentBytes {
				break
			}
		}
		c.frames = append(c.frames, frame{records[:contentBytes], c.appendFrame(records[:contentBytes], scheduler)})
		records = records[contentBytes:]
	}
	return c.output, nil
}

// appendFrame returns the number of bytes that it has added to c.output.
func (c *compressor) appendFrame(records []byte, scheduler *diskio.Scheduler) int {
	start := len(c.output)
	if len(records) < diskio.BlockBytes {
		c.output = append(bufferpool.Grow(c.output, len(records)), records...)
	} else {
		c.block = scheduler.AppendFrame(bufferpool.Grow(resetBuffer(c.block), compression.ComputeBufferBytes(len(records))), records)
		c.output = appendRecord(bufferpool.Grow(c.output, len(c.block)+diskio.BlockBytes), kindCompressed, 0, &raftpb.Entry{Data: c.block})
	}
	return len(c.output) - start
}
