package gateway

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/peer"

	"github.com/edgechase/edgechase/internal/base/rawcall"
)

// checksPerTimeout silent checks close a connection. Counting checks, and not
// time, keeps a pause of this node or a step of its clock from expiring clients.
const checksPerTimeout = 10

// checkOrigin aligns the checks of all connections, so that they share one wakeup of the process.
var checkOrigin = time.Now()

// livenessListener closes each accepted connection that receives nothing for timeout.
type livenessListener struct {
	net.Listener
	timeout time.Duration
	logger  *slog.Logger
	// lifetime closes all connections when it ends. gRPC's Stop only waits for those that are in their handshake.
	lifetime context.Context
}

type watchedConnection struct {
	net.Conn
	hasReceived atomic.Bool
	lifetime    context.Context // ends with Close
	cancel      context.CancelFunc
	// readCredits and writtenBytes belong to the readCredits of the node.
	readCredits  *semaphore.Weighted
	writtenBytes atomic.Int64
	uploads      uploadMonitor
	// requestCredits is the connection's share of the requestBudget.
	requestCredits *semaphore.Weighted
	promptRefusals *rate.Limiter
	uploadBudget   *uploadBudget
}

func newWatchedConnection(socket net.Conn) *watchedConnection {
	connection := &watchedConnection{
		Conn: socket, readCredits: semaphore.NewWeighted(getConnectionReadBytes()), requestCredits: semaphore.NewWeighted(getConnectionRequestBytes()),
		promptRefusals: rate.NewLimiter(promptRefusalsPerSecond, maxStreamsPerConnection), uploadBudget: newUploadBudget(connectionShareDivisor),
	}
	connection.lifetime, connection.cancel = context.WithCancel(context.Background())
	return connection
}

func (l livenessListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := newWatchedConnection(rawcall.NewConnection(accepted))
	stop := context.AfterFunc(l.lifetime, func() { _ = connection.Close() })
	context.AfterFunc(connection.lifetime, func() { stop() })
	go l.closeWhenSilent(connection)
	return connection, nil
}

func (l livenessListener) closeWhenSilent(connection *watchedConnection) {
	interval := l.timeout / checksPerTimeout
	for silentChecks := 0; silentChecks < checksPerTimeout; {
		time.Sleep(interval - time.Since(checkOrigin)%interval)
		if connection.lifetime.Err() != nil {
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
	c.uploads.recordRead(count)
	return count, err
}

func (c *watchedConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.writtenBytes.Add(int64(count))
	c.uploads.recordWrite()
	return count, err
}

func (c *watchedConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// connectionAddress carries a connection to its streams, to which gRPC exposes only addresses.
type connectionAddress struct {
	net.Addr
	connection *watchedConnection
}

func (c *watchedConnection) RemoteAddr() net.Addr { return connectionAddress{c.Conn.RemoteAddr(), c} }

// findConnection returns the connection of the stream with the context ctx.
func findConnection(ctx context.Context) *watchedConnection {
	client, _ := peer.FromContext(ctx)
	return client.Addr.(connectionAddress).connection
}
