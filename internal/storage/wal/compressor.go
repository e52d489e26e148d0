package wal

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/storage/compression"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// compressor keeps its buffers between batches.
type compressor struct{ frame, output []byte }

// compressRecords returns the equivalent of records, valid until the next call.
func (c *compressor) compressRecords(records []byte, scheduler *diskio.Scheduler) []byte {
	if len(records) < diskio.BlockBytes {
		return records
	}
	c.frame = scheduler.AppendFrame(bufferpool.Grow(resetBuffer(c.frame), compression.ComputeBufferBytes(len(records))), records)
	c.output = appendRecord(bufferpool.Grow(resetBuffer(c.output), len(c.frame)+diskio.BlockBytes), kindCompressed, 0, &raftpb.Entry{Data: c.frame})
	return c.output
}
