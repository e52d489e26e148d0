package client

import (
	"crypto/tls"
	"errors"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/edgechase/edgechase/internal/base/pki"
)

// followCertificate publishes renewals of the files behind Options.TLS until the pool ends.
// It has its own goroutine, so that a stalled disk does not delay health checks.
func (p *pool) followCertificate() {
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-time.After(pki.ReloadInterval):
			p.currentTLS.Store(pki.Refresh(p.currentTLS.Load()))
		}
	}
}

// supersedeConnections replaces the connections that were opened before a renewal, because nodes
// close them when the previous certificate expires. Their open transactions continue.
func (p *pool) supersedeConnections() {
	current := p.currentTLS.Load()
	if current == p.connectionTLS {
		return
	}
	p.connectionTLS = current
	clear(p.backoff) // The nodes may accept the new certificate.
	for index := range p.idleAddresses {
		p.idleAddresses[index].retryTime = time.Time{}
	}
	for _, connection := range p.connections {
		p.supersedeConnection(connection)
	}
}

// watchNodeCertificate ends c once a new connection would refuse the node's certificate, until stop is called.
// An expiry lets the open transactions finish, because the node has probably renewed that certificate since.
func (c *connection) watchNodeCertificate(tlsConfig *tls.Config) (stop func()) {
	node, _ := peer.FromContext(c.streams[0].session.Context())
	secured, _ := node.AuthInfo.(credentials.TLSInfo)
	return pki.AfterRefusal(tlsConfig, secured.State, func(cause error) {
		if errors.Is(cause, pki.ErrExpired) {
			c.isRetiring.Store(true)
			c.changed.Notify()
		} else {
			c.close(cause)
		}
	})
}
