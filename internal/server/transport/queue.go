package transport

// sendQueue holds the encoded records that the peer has not acknowledged.
type sendQueue struct {
	buffer       []byte
	start        int // offset of the first unacknowledged record
	written      int // offset of the first record not written to the current connection
	lastSequence uint64
}

func (q *sendQueue) getSize() int { return len(q.buffer) - q.start }

func (q *sendQueue) hasUnwritten() bool { return q.written < len(q.buffer) }

func (q *sendQueue) pushFrame(frame []byte, acknowledged uint64) {
	q.lastSequence++
	q.buffer = appendRecord(q.buffer, record{sequence: q.lastSequence, acknowledged: acknowledged, frame: frame})
}

// takeUnwritten returns whole records, which stay valid until compactBuffer.
func (q *sendQueue) takeUnwritten() []byte {
	records := q.buffer[q.written:]
	q.written = len(q.buffer)
	return records
}

// markUnwritten schedules all queued records for retransmission.
func (q *sendQueue) markUnwritten() { q.written = q.start }

// removeThrough removes the records up to and including sequence, and reports whether there were any.
func (q *sendQueue) removeThrough(sequence uint64) bool {
	oldStart := q.start
	for {
		first, size, _ := parseRecord(q.buffer[q.start:])
		if size == 0 || first.sequence > sequence {
			q.written = max(q.written, q.start)
			return q.start > oldStart
		}
		q.start += size
	}
}

func (q *sendQueue) removeAll() { *q = sendQueue{lastSequence: q.lastSequence} }

// compactBuffer reclaims the space of removed records, in amortized constant time per byte.
func (q *sendQueue) compactBuffer() {
	if q.start <= q.getSize() {
		return
	}
	target := q.buffer[:0]
	if cap(target) > maxRetainedBufferBytes {
		target = nil
	}
	target = append(target, q.buffer[q.start:]...)
	q.buffer, q.start, q.written = target, 0, q.written-q.start
}
