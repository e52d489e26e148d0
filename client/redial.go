package client

import (
	"math/rand/v2"
	"time"
)

const (
	// reconnectDelay is the least time between the end of a connection and the next to its address.
	reconnectDelay = 250 * time.Millisecond
	// maxReconnectDelay applies to an address that keeps refusing this client.
	maxReconnectDelay = 10 * time.Second
	// refusalDelayDivisor bounds the delay after which the client notices the end of its refusals, as a fraction of their duration.
	refusalDelayDivisor = 4
)

// redialBackoff has the time of the first of the successive refusals at each address. A refusal is a connection
// that is accepted but never becomes ready, which costs the node a handshake. A node that is down gets no backoff.
type redialBackoff map[string]time.Time

// computeRetryTime records the end of a connection to address, and returns when the next may begin.
func (b redialBackoff) computeRetryTime(address string, isRefusal bool, now time.Time) time.Time {
	if !isRefusal {
		delete(b, address)
		return now.Add(reconnectDelay)
	}
	if b[address].IsZero() {
		b[address] = now
	}
	delay := min(now.Sub(b[address])/refusalDelayDivisor, maxReconnectDelay-reconnectDelay)
	return now.Add(reconnectDelay + delay - rand.N(delay/2+1))
}
