package node

import (
	"context"
	"crypto/tls"

	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/base/pki"
)

// loadCertificate loads the certificate that all three ports present.
func (s *server) loadCertificate(ctx context.Context) (err error) {
	s.peerTLS, err = interruptible.RunOperation(ctx, func() (*tls.Config, error) { return pki.LoadPeerTLS(s.options.Cluster, s.options.Node) })
	s.tlsStatus.Store(pki.GetStatus(s.peerTLS))
	return err
}

// reloadCertificate checks the certificate's files for a renewal, and logs any change.
func (s *server) reloadCertificate() {
	status := pki.GetStatus(s.peerTLS)
	switch previous := s.tlsStatus.Swap(status); {
	case status == nil || *status == *previous:
	case status.ReloadError != "":
		s.options.Logger.Error("ignoring invalid TLS certificate files", "error", status.ReloadError)
	default:
		s.options.Logger.Info("reloaded TLS certificate", "expiry", status.Expiry)
	}
}
