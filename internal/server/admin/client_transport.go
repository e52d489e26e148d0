package admin

import (
	"crypto/tls"
	"net/http"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/pki"
)

// renewingTransport replaces its connections when the certificate is renewed,
// because nodes refuse requests on them once the previous certificate has expired.
type renewingTransport struct {
	current atomic.Pointer[http.Transport]
}

func newTransport(clientTLS *tls.Config) http.RoundTripper {
	if clientTLS == nil {
		return &http.Transport{IdleConnTimeout: idleTimeout / 2}
	}
	t := new(renewingTransport)
	t.setTLS(clientTLS)
	return t
}

func (t *renewingTransport) setTLS(clientTLS *tls.Config) {
	if previous := t.current.Swap(&http.Transport{TLSClientConfig: clientTLS, IdleConnTimeout: idleTimeout / 2}); previous != nil {
		previous.CloseIdleConnections()
	}
}

// RoundTrip implements http.RoundTripper.
func (t *renewingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	clientTLS := t.current.Load().TLSClientConfig
	if refreshed := pki.Refresh(clientTLS); refreshed != clientTLS {
		t.setTLS(refreshed)
	}
	return t.current.Load().RoundTrip(request)
}

// CloseIdleConnections is called by the method of http.Client with the same name.
func (t *renewingTransport) CloseIdleConnections() { t.current.Load().CloseIdleConnections() }
