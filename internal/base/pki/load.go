package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// LoadServerTLS returns the configuration of a port of node that accepts only the allowed roles.
// It returns nil, which means plaintext, if cluster has no certificate directory.
func LoadServerTLS(cluster *config.Cluster, node model.NodeID, allowed ...Role) (*tls.Config, error) {
	return loadTLS(cluster.CertificateDirectory, formatNodeName(node), allowed...)
}

// LoadPeerTLS returns the configuration with which node both dials and accepts other nodes,
// or nil for plaintext. The caller checks which node it reached with GetPeerNodeID.
func LoadPeerTLS(cluster *config.Cluster, node model.NodeID) (*tls.Config, error) {
	return LoadServerTLS(cluster, node, RoleNode)
}

// LoadClientTLS returns the configuration with which role, RoleClient or RoleOperator,
// dials any node, or nil for plaintext.
func LoadClientTLS(cluster *config.Cluster, role Role) (*tls.Config, error) {
	return loadTLS(cluster.CertificateDirectory, string(role), RoleNode)
}

func loadTLS(directory, name string, allowed ...Role) (*tls.Config, error) {
	if directory == "" {
		return nil, nil
	}
	keyPair, err := tls.LoadX509KeyPair(getFilePaths(directory, name))
	if err != nil {
		return nil, fmt.Errorf("load certificate %q: %w", name, err)
	}
	authorities, err := loadAuthorityPool(directory)
	if err != nil {
		return nil, err
	}
	// An expired or foreign certificate gets a clear error here, and only a TLS alert later.
	options := x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := keyPair.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify certificate %q in %s: %w", name, directory, err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{keyPair},
		RootCAs:      authorities,
		ServerName:   ServerName,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := authorizePeer(state, allowed...)
			return err
		},
	}, nil
}

func loadAuthorityPool(directory string) (*x509.CertPool, error) {
	path, _ := getFilePaths(directory, authorityName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return authorities, nil
}
