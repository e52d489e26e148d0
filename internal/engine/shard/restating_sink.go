package shard

import (
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	// maxDirectGrants may be restated in one loop iteration before further ones are queued.
	maxDirectGrants = 16 << 10
	// maxQueuedWorkBytes of queued records are appended in one iteration. Each counts recordCostBytes besides its key.
	maxQueuedWorkBytes, recordCostBytes = 2 << 20, 128
)

// restatingSink spreads the restatement of large lock tables over loop iterations. Later records queue behind it.
// Until the queue is empty it neither flushes nor syncs, so that a crash cannot leave part of a table in the log.
type restatingSink struct {
	eventlog.Sink
	context *loop.Context
	// directGrantCount grants have been restated since the last Flush.
	directGrantCount int
	queue            []queuedRecords
	syncs            []func()
}

// queuedRecords is record, or if grants is not empty a copy of it for each grant, with consecutive Timestamps.
type queuedRecords struct {
	record eventlog.Record
	grants []stored.Grant
}

// Append implements eventlog.Sink.
func (s *restatingSink) Append(record *eventlog.Record) {
	if len(s.queue) == 0 {
		s.Sink.Append(record)
		return
	}
	kept := *record
	kept.Key = strings.Clone(kept.Key)
	kept.Voters, kept.Cycle, kept.Shards = slices.Clone(kept.Voters), slices.Clone(kept.Cycle), slices.Clone(kept.Shards)
	if kept.EncodedCertificate != nil {
		kept.EncodedCertificate = new(slices.Clone(*kept.EncodedCertificate))
	}
	s.queue = append(s.queue, queuedRecords{record: kept})
}

// Sync implements eventlog.Sink.
func (s *restatingSink) Sync(through model.Timestamp, done func()) {
	if len(s.queue) == 0 {
		s.Sink.Sync(through, done)
	} else {
		s.syncs = append(s.syncs, func() { s.Sync(through, done) })
	}
}

// Flush implements eventlog.Sink.
func (s *restatingSink) Flush() (rotated bool) {
	for workBytes := 0; len(s.queue) > 0; workBytes += s.appendNextRecord() {
		if workBytes >= maxQueuedWorkBytes {
			s.scheduleIteration()
			return false
		}
	}
	syncs := s.syncs
	s.queue, s.syncs, s.directGrantCount, s.context.IsRestatingTables = nil, nil, 0, false
	if len(syncs) > 0 { // A callback may run at once, after the flush of the shards.
		s.scheduleIteration()
	}
	for _, requestSync := range syncs {
		requestSync()
	}
	return s.Sink.Flush()
}

func (s *restatingSink) scheduleIteration() { s.context.Schedule(time.Microsecond, func() {}) }

func (s *restatingSink) appendNextRecord() (workBytes int) {
	next := &s.queue[0]
	record := &next.record
	if len(next.grants) > 0 {
		grant := &next.grants[0]
		record.Key, record.Since, record.Request, record.Mode = string(grant.Key), grant.Since, grant.Number, grant.Mode
		next.grants = next.grants[1:]
	}
	s.Sink.Append(record)
	workBytes = recordCostBytes + len(record.Key)
	if record.Timestamp++; len(next.grants) == 0 {
		*next, s.queue = queuedRecords{}, s.queue[1:]
	}
	return workBytes
}

// restateGrants records the grants of txn as they are now.
func (r *recorder) restateGrants(txn *transaction) {
	s := r.sink
	if s.directGrantCount += len(txn.Grants); s.directGrantCount <= maxDirectGrants || len(txn.Grants) == 0 {
		for _, grant := range txn.Grants {
			r.recordCarried(makeRequestRecord(eventlog.Grant, grant), grant.Since)
		}
		return
	}
	r.stampRecord(eventlog.Record{Type: eventlog.Grant, Carried: true, Txn: txn.ID})
	if len(s.queue) == 0 {
		s.context.IsRestatingTables = true
		s.scheduleIteration()
	}
	s.queue = append(s.queue, queuedRecords{r.lastRecord, makeGrantImages(txn)})
	r.lastRecord.Timestamp += model.Timestamp(len(txn.Grants) - 1)
	r.context.ObserveTimestamp(r.lastRecord.Timestamp)
}

// FinishEvents appends all queued records. It follows the loop's last iteration, and precedes the close of the event log.
func (s *Set) FinishEvents() {
	for len(s.events.queue) > 0 {
		s.events.appendNextRecord()
	}
}
