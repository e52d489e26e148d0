package client

import (
	"context"
	"net"

	"github.com/edgechase/edgechase/internal/base/dial"
)

// minProgressBytes exceeds the HTTP/2 control frames, which a node also sends while it receives nothing.
const minProgressBytes = 1 << 10

// observedSocket counts received data as responses. On a slow link, the answer to a ping waits
// behind all earlier replies and pages, and one large reply can take longer than any silence timeout.
type observedSocket struct {
	net.Conn
	connection *connection
	// isEmpty means that the last read has taken all that had arrived.
	isEmpty bool
}

func (c *connection) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := dial.OpenSocket(ctx, new(net.Dialer), address)
	if err != nil {
		return nil, err
	}
	c.wasAccepted.Store(true)
	return &observedSocket{Conn: socket, connection: c}, nil
}

func (s *observedSocket) Read(buffer []byte) (int, error) {
	if s.isEmpty {
		s.connection.pacer.waitForRead()
	}
	byteCount, err := s.Conn.Read(buffer)
	s.isEmpty = byteCount < len(buffer)
	s.connection.transfers.addReceivedBytes(byteCount)
	if s.connection.uncountedBytes.Add(int64(byteCount)) >= minProgressBytes && s.connection.isReady.Load() {
		s.connection.uncountedBytes.Store(0)
		s.connection.recordResponse()
	}
	return byteCount, err
}
