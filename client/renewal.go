package client

import (
	"time"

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
	for _, connection := range p.connections {
		p.supersedeConnection(connection)
	}
}
