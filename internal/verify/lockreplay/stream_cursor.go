package lockreplay

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/parallel"
	"github.com/edgechase/edgechase/internal/verify/source"
)

// streamCursor decodes one stream, window by window.
type streamCursor struct {
	stream         *source.Stream
	unopened       []*source.Segment
	current        *source.Segment
	reader         *source.SegmentReader
	remainingCount int64 // records in current
	next           eventlog.Record
	hasNext        bool
	// restating is the last event of an unfinished run of a TableOpen and its Carried records.
	restating event
	output    [parallel.PartitionCount][]event
}

func (c *streamCursor) decodeThrough(limit model.Timestamp) error {
	for {
		if !c.hasNext {
			if err := c.readNext(); err != nil || !c.hasNext {
				return err
			}
		}
		if c.next.Timestamp > limit {
			return nil
		}
		c.hasNext = false
		c.emitRecord(&c.next)
	}
}

func (c *streamCursor) readNext() (err error) {
	for c.remainingCount == 0 {
		if c.current != nil && (c.current.Ending == eventlog.EndingRotated || c.current.Ending == eventlog.EndingClosed) {
			c.finishRestating()
		}
		c.reader = nil
		if len(c.unopened) == 0 {
			return nil
		}
		c.current = c.unopened[0]
		c.unopened = c.unopened[1:]
		c.restating = event{}
		if c.reader, err = c.current.OpenReader(); err != nil {
			return err
		}
		c.remainingCount = c.current.RecordCount
	}
	if err := c.reader.ReadRecord(&c.next); err != nil {
		return fmt.Errorf("read segment %q again: %w", c.current.Path, err)
	}
	c.remainingCount, c.hasNext = c.remainingCount-1, true
	if !c.next.Carried || c.next.Type == eventlog.TableOpen {
		c.finishRestating()
	}
	return nil
}

func (c *streamCursor) finishRestating() {
	if c.restating.IsSet() {
		run := &c.output[c.restating.shard%parallel.PartitionCount]
		*run = append(*run, event{Instant: c.restating.Instant, shard: c.restating.shard, recordType: typeRestated})
		c.restating = event{}
	}
}

func (c *streamCursor) emitRecord(record *eventlog.Record) {
	e := event{
		Instant: c.stream.GetInstant(record), txn: record.Txn, key: record.Key, shard: record.Shard, request: record.Request,
		recordType: record.Type, subtype: record.Subtype, mode: record.Mode, outcome: record.Outcome,
		isCarried: record.Carried, since: record.Timestamp,
	}
	if record.HasKey() {
		e.rowHash = xxhash.Sum64String(record.Key) + uint64(record.Shard)
	}
	switch record.Type {
	case eventlog.TableOpen, eventlog.Pin, eventlog.Unpin, eventlog.Abort, eventlog.Certify:
		e.detail = new(*record)
	}
	if record.Carried || record.Type == eventlog.TableOpen {
		e.since = record.Since
		c.restating = e
	}
	first, end := int(record.Shard%parallel.PartitionCount), int(record.Shard%parallel.PartitionCount)+1
	if record.Type == eventlog.Abort { // every partition looks for the victim's locks
		first, end = 0, parallel.PartitionCount
	}
	for partition := first; partition < end; partition++ {
		c.output[partition] = append(c.output[partition], e)
	}
}
