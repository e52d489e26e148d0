package wal

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// scrubSegments verifies the needed segments once. The replicas hold all entries in memory or in
// their rows, so damage needs no peer: the log asks for checkpoints until it no longer needs the segment.
func (l *Log) scrubSegments(ctx context.Context, scrubber *diskio.Scrubber) error {
	for _, written := range *l.writer.writtenSegments.Load() {
		path := formatPath(l.writer.allocator.directory, written.sequence, segmentSuffix)
		err := verifyFile(ctx, scrubber, path, written)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// The allocator may have recycled the file meanwhile.
		if diskio.IsUnreadable(err) && written.sequence >= max(l.writer.allocator.oldestSequence.Load(), l.writer.intactSequence.Load()) {
			l.logger.Error("Raft log segment is damaged; checkpointing its shards", "path", path, "error", err)
			l.writer.device.CountDamage()
			l.writer.intactSequence.Store(written.sequence + 1)
			l.requestSummary()
		}
	}
	return nil
}

func verifyFile(ctx context.Context, scrubber *diskio.Scrubber, path string, written writtenSegment) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(verifyContent(io.NewSectionReader(scrubber.NewReader(ctx, file), 0, written.length), written), file.Close())
}

// verifyContent holds one batch in memory at a time.
func verifyContent(content io.Reader, written writtenSegment) error {
	var data bytes.Buffer
	if _, err := io.CopyN(&data, content, segmentHeaderBytes); err != nil {
		return err
	}
	if _, err := parseSegmentHeader(data.Bytes()); err != nil {
		return err
	}
	for offset := int64(segmentHeaderBytes); offset < written.length; offset += int64(data.Len()) {
		data.Reset()
		_, err := io.CopyN(&data, content, batchHeaderBytes)
		if err == nil {
			_, err = io.CopyN(&data, content, int64(parseBatchLength(data.Bytes())))
		}
		if _, isValid := parseBatch(data.Bytes(), written.salt); !isValid {
			return errors.Join(newCorruptionError("the batch at offset %d is invalid", offset), err)
		}
	}
	return nil
}
