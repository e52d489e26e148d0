package pki

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// Status describes the certificate that a process presents on new connections.
type Status struct {
	Expiry          time.Time `json:"expiry"`
	AuthorityExpiry time.Time `json:"authority_expiry"`
	// ReloadError says why the content of the files is not in use. It is empty if it is.
	ReloadError string `json:"reload_error,omitempty"`
}

// GetStatus returns the status of Refresh(config), or nil for plaintext.
func GetStatus(config *tls.Config) *Status {
	loaded := findIdentity(config)
	if loaded == nil {
		return nil
	}
	current := loaded.files.reloadIfDue()
	status := &Status{Expiry: current.keyPair.Leaf.NotAfter, AuthorityExpiry: findEarliestExpiry(current.issuers)}
	if failure := loaded.files.failure.Load(); failure != nil && *failure != nil {
		status.ReloadError = (*failure).Error()
	}
	return status
}

// GetPeerExpiry returns when the other end's certificate or its issuer expires. The handshake must have verified one.
func GetPeerExpiry(state tls.ConnectionState) time.Time {
	return findEarliestExpiry(state.VerifiedChains[0])
}

func findEarliestExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(left, right *x509.Certificate) int {
		return left.NotAfter.Compare(right.NotAfter)
	}).NotAfter
}
