package admin

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/dial"
	"github.com/edgechase/edgechase/internal/base/pki"
)

// renewingTransport replaces its connections when the certificate is renewed,
// because nodes refuse requests on them once the previous certificate has expired.
type renewingTransport struct {
	current       atomic.Pointer[configuredTransport]
	isMultiplexed bool
}

// configuredTransport keeps the original of the configuration, whose copy HTTP/2 modifies. It is nil for plaintext.
type configuredTransport struct {
	*http.Transport
	clientTLS *tls.Config
}

// newTransport uses HTTP/2 if isMultiplexed, so that any number of calls to a node share one connection.
func newTransport(clientTLS *tls.Config, isMultiplexed bool) http.RoundTripper {
	t := &renewingTransport{isMultiplexed: isMultiplexed}
	t.setTLS(clientTLS)
	return t
}

func (t *renewingTransport) setTLS(clientTLS *tls.Config) {
	transport := &http.Transport{TLSClientConfig: clientTLS.Clone(), IdleConnTimeout: idleTimeout / 2}
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return dial.OpenSocket(ctx, new(net.Dialer), address)
	}
	if t.isMultiplexed {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.MaxConnsPerHost = 1
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 2 * requestTimeout, PingTimeout: requestTimeout}
	}
	if previous := t.current.Swap(&configuredTransport{transport, clientTLS}); previous != nil {
		previous.CloseIdleConnections()
	}
}

// RoundTrip implements http.RoundTripper.
func (t *renewingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	clientTLS := t.current.Load().clientTLS
	if refreshed := pki.Refresh(clientTLS); refreshed != clientTLS {
		t.setTLS(refreshed)
	}
	return t.current.Load().RoundTrip(request)
}

// CloseIdleConnections is called by the method of http.Client with the same name.
func (t *renewingTransport) CloseIdleConnections() { t.current.Load().CloseIdleConnections() }
