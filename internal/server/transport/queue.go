package transport

// maxBusyBufferBytes bounds the capacity that a queue keeps between two acknowledgments. A link
// with large rows would otherwise allocate each byte that it sends several times.
const maxBusyBufferBytes = 8 << 20

// sendQueue holds the encoded frames that the peer has not acknowledged. Sequence numbers start at 1.
type sendQueue struct {
	buffer       []byte
	start        queuePosition // of the first unacknowledged frame
	written      queuePosition // of the first frame not written to the current path
	lastSequence uint64
}

type queuePosition struct {
	offset           int
	previousSequence uint64
}

func (p *queuePosition) skipFrame(size int) {
	p.offset += size
	p.previousSequence++
}

func (q *sendQueue) getSize() int { return len(q.buffer) - q.start.offset }

func (q *sendQueue) getInFlightBytes() int { return q.written.offset - q.start.offset }

func (q *sendQueue) hasUnwritten() bool { return q.written.offset < len(q.buffer) }

func (q *sendQueue) pushFrame(frame []byte) {
	q.lastSequence++
	q.buffer = appendFrame(q.buffer, frame)
}

// takeBatch returns the payload of one packet, which stays valid until compactBuffer.
func (q *sendQueue) takeBatch() (firstSequence uint64, payload []byte) {
	first := q.written
	for q.hasUnwritten() {
		_, size := parseFrame(q.buffer[q.written.offset:])
		if q.written != first && q.written.offset+size-first.offset > maxBatchBytes {
			break
		}
		q.written.skipFrame(size)
	}
	return first.previousSequence + 1, q.buffer[first.offset:q.written.offset]
}

// markUnwritten schedules all queued frames for retransmission.
func (q *sendQueue) markUnwritten() { q.written = q.start }

// removeThrough removes the frames up to and including sequence, and reports whether there were any.
func (q *sendQueue) removeThrough(sequence uint64) bool {
	oldStart := q.start
	for q.start.previousSequence < min(sequence, q.lastSequence) {
		_, size := parseFrame(q.buffer[q.start.offset:])
		q.start.skipFrame(size)
	}
	if q.written.offset < q.start.offset {
		q.written = q.start
	}
	return q.start != oldStart
}

func (q *sendQueue) removeAll() {
	end := queuePosition{previousSequence: q.lastSequence}
	q.buffer, q.start, q.written = nil, end, end
}

// compactBuffer reclaims the space of removed frames, in amortized constant time per byte.
func (q *sendQueue) compactBuffer() {
	if q.start.offset <= q.getSize() {
		return
	}
	target := q.buffer[:0]
	if cap(target) > maxBusyBufferBytes {
		target = nil
	}
	target = append(target, q.buffer[q.start.offset:]...)
	q.buffer, q.start.offset, q.written.offset = target, 0, q.getInFlightBytes()
}

// releaseBuffer frees the capacity of an empty queue.
func (q *sendQueue) releaseBuffer() {
	if len(q.buffer) == 0 && cap(q.buffer) > maxRetainedBufferBytes {
		q.buffer = nil
	}
}

func (q *sendQueue) getOldestFrameBytes() int {
	frame, _ := parseFrame(q.buffer[q.start.offset:])
	return len(frame)
}
