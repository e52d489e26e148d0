package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

const (
	backgroundSyncInterval = 500 * time.Millisecond
	// maxStalledRecords is the backlog on a stalled disk at which shards stop serving.
	maxStalledRecords = 200
)

// eventSink is an in-memory eventlog.Sink. The oracle sees every record; package verify, only those that survive.
type eventSink struct {
	*eventLoop
	stream verify.RecordedStream // has records only if the run is verified

	timestamps                      []model.Timestamp // of all records
	durableCount, segmentStart      int
	writtenCount                    int // of the records that have reached the disk, with or without a sync
	lastTimestamp, durableTimestamp model.Timestamp

	syncRequests []syncRequest
	// isSyncing is also true while a piece is written, because one goroutine does both.
	isSyncing       bool
	backgroundTimer *timers.Timer
	// writeStartTime is the start of the pieces in progress, or 0. lastWriteDuration is that of the pieces before them.
	writeStartTime, lastWriteDuration time.Duration
}

type syncRequest struct {
	through model.Timestamp
	done    func()
}

// newEventSink also shows the oracle the probes of l, which leave no records.
func newEventSink(l *eventLoop) *eventSink {
	l.context.ObserveProbe = l.locks.probes.ObserveProbe
	id := eventlog.StreamID{Node: l.id, Incarnation: startWallTime + int64(l.now), LoopIndex: l.context.LoopIndex}
	return &eventSink{eventLoop: l, stream: verify.RecordedStream{ID: id}}
}

// Append implements eventlog.Sink.
func (s *eventSink) Append(record *eventlog.Record) {
	record = new(*record) // The oracles keep its key.
	record.Key = strings.Clone(record.Key)
	s.timestamps = append(s.timestamps, record.Timestamp)
	s.lastTimestamp = record.Timestamp
	if s.recording != nil {
		kept := *record
		if s.recording.HasAlignedClocks { // Package verify then compares these times with the fault schedule, which has true times.
			drift := s.clock.getDrift(s.clock.findTrueTime(record.Monotonic))
			kept.WallTime, kept.Monotonic = kept.WallTime-int64(drift), kept.Monotonic-drift
		}
		kept.Cycle, kept.Shards = slices.Clone(record.Cycle), slices.Clone(record.Shards)
		if record.EncodedCertificate != nil {
			kept.Certificate, kept.EncodedCertificate = new(model.Certificate), nil
			if err := codec.Unmarshal(*record.EncodedCertificate, kept.Certificate); err != nil {
				s.reportViolation(Internal, "decode a certificate of shard %d: %v", record.Shard, err)
			}
		}
		s.stream.Records = append(s.stream.Records, kept)
	}
	if s.trace != nil && record.Type != eventlog.Certify {
		s.tracef("node %d records %s", s.id, record)
	}
	s.locks.observeRecord(s, record)
	s.rows.observeRecord(s, record)
	s.traits.observeRecord(record)
	s.faults.observeRecord(s.node, record)
	if s.onRecord != nil {
		s.onRecord(record)
	}
}

// Sync implements eventlog.Sink.
func (s *eventSink) Sync(through model.Timestamp, done func()) {
	through = min(through, s.lastTimestamp)
	if through <= s.durableTimestamp {
		done()
		return
	}
	s.syncRequests = append(s.syncRequests, syncRequest{through, done})
	s.startSync()
}

func (s *eventSink) startSync() {
	if s.isSyncing || s.isDiskStalled || s.durableCount == len(s.timestamps) {
		return
	}
	s.isSyncing = true
	count, timestamp := len(s.timestamps), s.lastTimestamp
	s.writeRecords(count, true, func() {
		s.isSyncing = false
		if s.isDiskStalled {
			return // the end of the stall starts another sync
		}
		s.durableCount, s.durableTimestamp = count, timestamp
		requests := s.syncRequests
		s.syncRequests = nil
		for _, request := range requests {
			s.Sync(request.through, request.done)
		}
	})
}

// writeRecords passes the records before count to the disk in pieces, as package diskio does.
func (s *eventSink) writeRecords(count int, needsSync bool, done func()) {
	recordCount := count - s.writtenCount
	if pieceRecordCount := s.getPieceRecordCount(); recordCount >= pieceRecordCount {
		s.writeStartTime = cmp.Or(s.writeStartTime, s.now)
		s.transferEventRecords(pieceRecordCount, 0, func() {
			s.writtenCount += pieceRecordCount
			s.writeRecords(count, needsSync, done)
		})
		return
	}
	if s.lastWriteDuration, s.writeStartTime = s.getWriteAge(), 0; !needsSync {
		done()
		return
	}
	s.transferEventRecords(recordCount, 1, func() {
		s.writtenCount = count
		done()
	})
}

func (s *eventSink) startWrite() {
	if s.isSyncing {
		return
	}
	if len(s.timestamps)-s.writtenCount < s.getPieceRecordCount() {
		s.lastWriteDuration = 0 // The page cache has taken the records.
		return
	}
	s.isSyncing = true
	s.writeRecords(len(s.timestamps), false, func() {
		if s.isSyncing = false; len(s.syncRequests) > 0 {
			s.startSync()
		}
	})
}

// Flush implements eventlog.Sink.
func (s *eventSink) Flush() (rotated bool) {
	s.startWrite()
	if s.durableCount < len(s.timestamps) && !s.backgroundTimer.IsPending() {
		s.backgroundTimer = s.schedule(backgroundSyncInterval, s.startSync)
	}
	switch {
	case s.segmentStart < 0: // carried records do not count toward the size of their segment
		s.segmentStart = len(s.timestamps)
	case len(s.timestamps)-s.segmentStart >= s.plan.recordsPerSegment:
		s.segmentStart = -1
		s.coverage[counterRotations]++
		return true
	}
	return false
}

// IsBacklogged implements eventlog.Sink.
func (s *eventSink) IsBacklogged() bool {
	return s.isDiskStalled && len(s.timestamps)-s.durableCount > maxStalledRecords
}

// GetWriteDelay implements eventlog.Sink.
func (s *eventSink) GetWriteDelay() time.Duration { return s.lastWriteDuration + s.getWriteAge() }

func (s *eventSink) getWriteAge() time.Duration { return s.now - cmp.Or(s.writeStartTime, s.now) }

// GetRecoveredTimestamp implements eventlog.Sink.
func (s *eventSink) GetRecoveredTimestamp() model.Timestamp { return s.recoveredTimestamp }

func (s *eventSink) loseUnsyncedTail() {
	keptCount := s.durableCount + s.random.IntN(2)*s.random.drawInt(0, len(s.timestamps)-s.durableCount)
	s.coverage[counterLostRecords] += uint64(len(s.timestamps) - keptCount)
	if keptCount > 0 {
		s.recoveredTimestamp = max(s.recoveredTimestamp, s.timestamps[keptCount-1])
	}
	if s.recording != nil {
		s.stream.Records, s.stream.IsTorn = s.stream.Records[:keptCount], true
		s.recording.Streams = append(s.recording.Streams, s.stream)
	}
}
