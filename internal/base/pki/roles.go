// Package pki issues and loads the certificates for a cluster's mutual TLS.
//
// Each cluster has its own certificate authority. A certificate's role is its
// subject's organizational unit, and only node certificates can authenticate a server.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Role says which ports a certificate may use.
type Role string

// Roles. The files of each of UserRoles are named after it.
const (
	RoleNode     Role = "node"
	RoleClient   Role = "client"
	RoleOperator Role = "operator"
	// RoleMonitor may only read the admin port.
	RoleMonitor Role = "monitor"
	// RoleReader may only read snapshots.
	RoleReader Role = "reader"
)

// UserRoles are the roles that cannot authenticate a server.
var UserRoles = []Role{RoleClient, RoleOperator, RoleMonitor, RoleReader}

const (
	// DirectoryName is the conventional name of the certificate directory, next to cluster.yaml.
	DirectoryName = "certificates"
	// ServerName is a name in every node certificate, so a node can change its address without a new one.
	ServerName = "node.edgechase.internal"

	authorityName  = "ca"
	nodeNameFormat = "node%d"
)

func formatNodeName(node model.NodeID) string {
	return fmt.Sprintf(nodeNameFormat, node)
}

func getFilePaths(directory, name string) (certificatePath, keyPath string) {
	return filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key")
}

// authorizePeer returns the verified certificate of the other end, if its role is allowed.
func authorizePeer(state tls.ConnectionState, allowed ...Role) (*x509.Certificate, error) {
	if len(state.VerifiedChains) == 0 {
		return nil, errors.New("the connection has no verified certificate")
	}
	certificate := state.VerifiedChains[0][0]
	if roles := certificate.Subject.OrganizationalUnit; len(roles) != 1 || !slices.Contains(allowed, Role(roles[0])) {
		return nil, fmt.Errorf("certificate %q has role %q; expected one of %q", certificate.Subject.CommonName, roles, allowed)
	}
	// A connection can outlast the certificate that was valid at its handshake.
	if time.Now().After(GetPeerExpiry(state)) {
		return nil, makeExpiryError(state)
	}
	return certificate, nil
}

// GetPeerNodeID returns the node to which the other end's certificate was issued.
func GetPeerNodeID(state tls.ConnectionState) (model.NodeID, error) {
	certificate, err := authorizePeer(state, RoleNode)
	if err != nil {
		return 0, err
	}
	var node model.NodeID
	name := certificate.Subject.CommonName
	if _, err := fmt.Sscanf(name, nodeNameFormat, &node); err != nil || formatNodeName(node) != name {
		return 0, fmt.Errorf("node certificate has common name %q; expected node<ID>", name)
	}
	return node, nil
}

// HasRole reports whether the other end has presented a certificate of role, even one that has expired since.
func HasRole(state tls.ConnectionState, role Role) bool {
	return len(state.PeerCertificates) > 0 && slices.Contains(state.PeerCertificates[0].Subject.OrganizationalUnit, string(role))
}

// RequireRole returns an error unless the other end's certificate is unexpired and has an allowed role.
func RequireRole(state tls.ConnectionState, allowed ...Role) error {
	_, err := authorizePeer(state, allowed...)
	return err
}
