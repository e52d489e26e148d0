package client

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

// minLargeMessageBytes is the amount of data without the end of a message that counts as a transfer.
const minLargeMessageBytes = 64 << 10

// transferClock measures the time during which a connection receives the rows of at least one snapshot read, or another large message.
type transferClock struct {
	// partialBytes have been received since the last complete message of any stream.
	partialBytes atomic.Int64

	mutex       sync.Mutex
	activeCount int
	// total is the measured time until updateTime.
	total      time.Duration
	updateTime time.Time
}

// addTransfers changes the number of transfers in progress by count, and returns the measured time.
func (c *transferClock) addTransfers(count int) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.activeCount > 0 {
		c.total += now.Sub(c.updateTime)
	}
	c.activeCount, c.updateTime = c.activeCount+count, now
	return c.total
}

func (c *transferClock) getTotal() time.Duration { return c.addTransfers(0) }

// addReceivedBytes infers the start of a large message, which gRPC does not report. Steady small messages start no transfer.
func (c *transferClock) addReceivedBytes(byteCount int) {
	if total := c.partialBytes.Add(int64(byteCount)); total >= minLargeMessageBytes && total-int64(byteCount) < minLargeMessageBytes {
		c.addTransfers(1)
	}
}

func (c *transferClock) finishMessage() {
	if c.partialBytes.Swap(0) >= minLargeMessageBytes {
		c.addTransfers(-1)
	}
}

// observedCodec reports each complete message of a connection to transfers.
type observedCodec struct {
	encoding.CodecV2
	transfers *transferClock
}

// Unmarshal implements encoding.CodecV2.
func (c observedCodec) Unmarshal(data mem.BufferSlice, value any) error {
	c.transfers.finishMessage()
	return c.CodecV2.Unmarshal(data, value)
}
