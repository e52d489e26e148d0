package wal

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/storage/compression"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

const (
	// A sync waits for its batch's compression, so compression.Strong divides a batch
	// among up to maxFrameCount goroutines. Smaller frames than minFrameBytes would compress worse.
	maxFrameCount = 4
	minFrameBytes = 32 << 10
)

// compressor keeps its buffers between batches.
type compressor struct {
	frames [maxFrameCount][]byte
	output []byte
}

// compressRecords returns the equivalent of records, valid until the next call.
func (c *compressor) compressRecords(records []byte, scheduler *diskio.Scheduler) ([]byte, error) {
	if len(records) < diskio.BlockBytes {
		return records, nil
	}
	frameBytes := len(records)
	if scheduler.GetCodec() == compression.Strong {
		frameBytes = max((len(records)+maxFrameCount-1)/maxFrameCount, minFrameBytes)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	frameCount := 0
	for ; len(records) > 0; frameCount++ {
		content, rest, err := cutRecords(records, frameBytes)
		if err != nil {
			return nil, err
		}
		frame := &c.frames[frameCount]
		*frame = bufferpool.Grow(resetBuffer(*frame), compression.ComputeBufferBytes(len(content)))
		if records = rest; len(rest) > 0 {
			workers.Go(func() { *frame = scheduler.AppendFrame(*frame, content) })
		} else {
			*frame = scheduler.AppendFrame(*frame, content)
		}
	}
	workers.Wait()
	c.output = resetBuffer(c.output)
	for _, frame := range c.frames[:frameCount] {
		c.output = appendRecord(bufferpool.Grow(c.output, len(frame)+diskio.BlockBytes), kindCompressed, 0, &raftpb.Entry{Data: frame})
	}
	return c.output, nil
}

// cutRecords splits records at the first boundary at or after minBytes.
func cutRecords(records []byte, minBytes int) (first, rest []byte, err error) {
	if len(records) <= minBytes {
		return records, nil, nil
	}
	var skipped record
	for rest = records; err == nil && len(records)-len(rest) < minBytes; {
		rest, err = skipped.parse(rest)
	}
	return records[:len(records)-len(rest)], rest, err
}
