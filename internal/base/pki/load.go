package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// LoadPeerTLS returns the configuration with which node both dials and accepts other nodes,
// or nil for plaintext. The caller checks which node it reached with GetPeerNodeID.
func LoadPeerTLS(cluster *config.Cluster, node model.NodeID) (*tls.Config, error) {
	return loadTLS(cluster.CertificateDirectory, formatNodeName(node), RoleNode)
}

// LoadClientTLS returns the configuration with which one of UserRoles
// dials any node, or nil for plaintext.
func LoadClientTLS(cluster *config.Cluster, role Role) (*tls.Config, error) {
	return loadTLS(cluster.CertificateDirectory, string(role), RoleNode)
}

// LoadClientTLSOr is LoadClientTLS for role or, on a machine that has only its files, for readOnlyRole.
func LoadClientTLSOr(cluster *config.Cluster, role, readOnlyRole Role) (*tls.Config, error) {
	loaded, err := LoadClientTLS(cluster, role)
	if errors.Is(err, fs.ErrNotExist) {
		if readOnly, readOnlyErr := LoadClientTLS(cluster, readOnlyRole); !errors.Is(readOnlyErr, fs.ErrNotExist) {
			return readOnly, readOnlyErr
		}
	}
	return loaded, err
}

func loadTLS(directory, name string, allowed ...Role) (*tls.Config, error) {
	if directory == "" {
		return nil, nil
	}
	files := &identityFiles{directory: directory, name: name, reloadTime: time.Now()}
	if err := files.reloadIdentity(); err != nil {
		return nil, err
	}
	loaded := files.current.Load()
	return AllowRoles(&tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{loaded.keyPair},
		RootCAs:      loaded.authorities,
		ServerName:   ServerName,
		ClientCAs:    loaded.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// A resumed session would keep the expiry of a certificate that has been renewed.
		SessionTicketsDisabled: true,
		// Small first records would let each redial pass tens of KB through a wrong MTU, and so hide a blocked link.
		DynamicRecordSizingDisabled: true,
	}, allowed...), nil
}

// AllowRoles returns a copy of base that refuses the certificates of other roles and revoked ones, or nil if base is nil.
func AllowRoles(base *tls.Config, allowed ...Role) *tls.Config {
	if base == nil {
		return nil
	}
	restricted := base.Clone()
	restricted.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 && restricted.ClientAuth == tls.VerifyClientCertIfGiven {
			return nil
		}
		return cmp.Or(RequireRole(state, allowed...), checkRevocation(restricted, state))
	}
	return restricted
}

// loadAuthorities skips the blocks of ca.crt that are not certificates, as x509.CertPool does.
func loadAuthorities(directory string) (authorities []*x509.Certificate, err error) {
	path, _ := getFilePaths(directory, authorityName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, authority)
		}
	}
	if len(authorities) == 0 {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return authorities, nil
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
