package bench

import (
	"io"

	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

// closedLoop is a trace.Source that starts a transaction whenever one of its clients is idle.
type closedLoop struct {
	generator *workload.Generator
	clock     clock
	// busyClients has one element per open transaction, and the client count as its capacity.
	busyClients chan struct{}
	// ended is closed at the end of the duration, when all clients may still be busy.
	ended <-chan struct{}
}

// Next implements trace.Source.
func (c *closedLoop) Next() (*trace.Transaction, error) {
	select {
	case c.busyClients <- struct{}{}:
		return c.generator.GenerateAt(max(c.clock.getElapsed(), 0))
	case <-c.ended:
		return nil, io.EOF
	}
}

func (c *closedLoop) releaseClients(count int) {
	for range count {
		<-c.busyClients
	}
}
