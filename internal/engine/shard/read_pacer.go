package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// maxUnpacedBytes is the size of a reply's values up to which it is never delayed.
	maxUnpacedBytes = 1 << 10
	// pacedBytesPerSecond is the rate at which one event loop sends larger replies.
	pacedBytesPerSecond = 256 << 20
	// pacingBurst is how far replies may run ahead of that rate.
	pacingBurst = 16 * time.Millisecond
)

// readPacer limits the rate of an event loop's large lock replies. One release can grant a row to
// any number of readers. Copying all their values in one iteration would stall the loop beyond the
// election timeout and overflow the send queues. See journal/independent-check.md.
type readPacer struct {
	context *loop.Context
	// busyUntil is when the replies sent so far would have ended at pacedBytesPerSecond.
	busyUntil time.Duration
	// queue has a timer for resumeReads exactly while it is not empty.
	queue  []deferredRead
	window replyWindow
}

type deferredRead struct {
	byteCount int
	// resume repeats the read, or returns false if its request has ended.
	resume func() bool
}

// canSend reports whether a reply with byteCount bytes of values may be sent now.
func (p *readPacer) canSend(byteCount int) bool {
	return byteCount <= maxUnpacedBytes || len(p.queue) == 0 && p.hasCapacity()
}

func (p *readPacer) hasCapacity() bool { return p.getDelay() <= 0 && p.window.isOpen(p.context.Now()) }

func (p *readPacer) getDelay() time.Duration { return p.busyUntil - pacingBurst - p.context.Now() }

func (p *readPacer) addSentBytes(byteCount int) {
	if byteCount > maxUnpacedBytes {
		p.busyUntil = max(p.busyUntil, p.context.Now()) + time.Duration(byteCount)*time.Second/pacedBytesPerSecond
	}
}

func (p *readPacer) deferRead(read deferredRead) {
	p.queue = append(p.queue, read)
	if len(p.queue) == 1 {
		p.scheduleResume()
	}
}

func (p *readPacer) scheduleResume() {
	p.context.Schedule(max(p.getDelay(), time.Millisecond), p.resumeReads)
}

func (p *readPacer) resumeReads() {
	for len(p.queue) > 0 && p.hasCapacity() {
		if read := p.queue[0]; read.resume() {
			p.addSentBytes(read.byteCount)
		}
		p.queue[0] = deferredRead{}
		p.queue = p.queue[1:]
	}
	if len(p.queue) > 0 {
		p.scheduleResume()
	}
}
