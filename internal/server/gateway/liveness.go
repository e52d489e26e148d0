package gateway

import (
	"log/slog"
	"net"
	"sync/atomic"
	"time"
)

// checksPerTimeout silent checks close a connection. Counting checks, and not
// time, keeps a pause of this node or a step of its clock from expiring clients.
const checksPerTimeout = 10

// livenessListener closes each accepted connection that receives nothing for timeout.
type livenessListener struct {
	net.Listener
	timeout time.Duration
	logger  *slog.Logger
}

type watchedConnection struct {
	net.Conn
	hasReceived atomic.Bool
	isClosed    atomic.Bool
}

func (l livenessListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &watchedConnection{Conn: accepted}
	go l.closeWhenSilent(connection)
	return connection, nil
}

func (l livenessListener) closeWhenSilent(connection *watchedConnection) {
	for silentChecks := 0; silentChecks < checksPerTimeout; {
		time.Sleep(l.timeout / checksPerTimeout)
		if connection.isClosed.Load() {
			return
		}
		silentChecks++
		if connection.hasReceived.Swap(false) {
			silentChecks = 0
		}
	}
	l.logger.Warn("closing a silent client connection", "client", connection.RemoteAddr().String(), "timeout", l.timeout)
	_ = connection.Close()
}

func (c *watchedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.hasReceived.Store(true)
	return count, err
}

func (c *watchedConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
