package eventlog

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// maxBacklogBytes is more than ten seconds of one loop's records at peak load.
const maxBacklogBytes = 32 << 20

// sink is the part of a stream that runs on the event loop. It encodes records.
type sink struct {
	stream  *stream
	encoder deltaState
	buffer  chunkedBuffer // records that are not yet submitted to stream
	// lastTimestamp is that of the last appended record. Unlike encoder's, it survives rotation.
	lastTimestamp model.Timestamp
	syncRequests  []syncRequest

	segmentBytes   int64
	submittedBytes int64 // in the current segment
	// rotationBytes is the value of submittedBytes that ends the segment. It is 0
	// until the size of the segment's carried records is known.
	rotationBytes int64
}

type syncRequest struct {
	through model.Timestamp
	done    func()
}

// Append implements Sink.
func (s *sink) Append(record *Record) {
	s.buffer.tail = s.encoder.appendRecord(s.buffer.tail, record)
	s.buffer.sealFullTail()
	s.lastTimestamp = record.Timestamp
}

// Sync implements Sink.
func (s *sink) Sync(through model.Timestamp, done func()) {
	through = min(through, s.lastTimestamp)
	if uint64(through) <= s.stream.durableTimestamp.Load() {
		done()
		return
	}
	s.syncRequests = append(s.syncRequests, syncRequest{through, done})
	if uint64(through) > s.stream.requestedTimestamp.Load() {
		s.stream.requestedTimestamp.Store(uint64(through))
	}
	s.submitBuffer(submitSync)
}

// completeSyncs runs the callbacks of the requests that are now durable. A callback may call Sync.
func (s *sink) completeSyncs() {
	requests, durable := s.syncRequests, s.stream.durableTimestamp.Load()
	s.syncRequests = nil
	for _, request := range requests {
		if uint64(request.through) <= durable {
			request.done()
		} else {
			s.syncRequests = append(s.syncRequests, request)
		}
	}
}

// Flush implements Sink.
func (s *sink) Flush() (rotated bool) {
	if s.buffer.getSize() > 0 {
		s.submitBuffer(submitWrite)
	}
	if s.rotationBytes == 0 {
		// Carried records take at most half of a segment, however large the lock tables are.
		s.rotationBytes = max(s.segmentBytes, 2*s.submittedBytes)
	}
	if s.submittedBytes < s.rotationBytes {
		return false
	}
	s.submitBuffer(submitRotate)
	s.encoder = deltaState{}
	s.submittedBytes = 0
	s.rotationBytes = 0
	return true
}

// IsBacklogged implements Sink.
func (s *sink) IsBacklogged() bool { return s.stream.backlogBytes.Load() > maxBacklogBytes }

// GetWriteDelay implements Sink.
func (s *sink) GetWriteDelay() time.Duration {
	return time.Duration(s.stream.lastWriteDuration.Load()) + s.stream.getWriteAge()
}

// GetRecoveredTimestamp implements Sink.
func (s *sink) GetRecoveredTimestamp() model.Timestamp { return s.stream.writer.recoveredTimestamp }

func (s *sink) submitBuffer(action submitAction) {
	s.stream.submitRecords(&s.buffer, s.lastTimestamp, action)
	s.submittedBytes += int64(s.buffer.getSize())
	s.buffer = recycleBuffer(s.buffer)
}
