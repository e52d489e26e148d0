package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/edgechase/edgechase/internal/base/pki"
)

// expiringCredentials presents the node's current certificate, and closes
// each connection once a new one with the same certificate would be refused.
type expiringCredentials struct {
	credentials.TransportCredentials
	config   *tls.Config
	logger   *slog.Logger
	expiries sync.Map // the time.Time of each open connection
}

// ServerHandshake implements credentials.TransportCredentials for the connections of a livenessListener.
func (c *expiringCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := credentials.NewTLS(pki.Refresh(c.config)).ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	state := info.(credentials.TLSInfo).State
	c.expiries.Store(socket, pki.GetPeerExpiry(state))
	stop := pki.AfterRefusal(c.config, state, func(cause error) {
		c.logger.Warn("closing a client connection", "client", socket.RemoteAddr().String(), "cause", cause)
		_ = socket.Close()
	})
	context.AfterFunc(socket.(*watchedConnection).lifetime, func() {
		stop()
		c.expiries.Delete(socket)
	})
	return secured, info, nil
}

// GetClientExpiry returns the earliest expiry of a connected client's certificate, or the zero time if there is none.
func (s *Server) GetClientExpiry() (earliest time.Time) {
	for _, value := range s.credentials.expiries.Range {
		if expiry := value.(time.Time); earliest.IsZero() || expiry.Before(earliest) {
			earliest = expiry
		}
	}
	return earliest
}
