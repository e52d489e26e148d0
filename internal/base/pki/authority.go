package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

const (
	// DefaultValidity is the default lifetime of node and user certificates.
	DefaultValidity   = 5 * 365 * 24 * time.Hour
	authorityValidity = 4 * DefaultValidity
	// clockSkewAllowance backdates certificates for machines whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
)

// Authority signs the certificates of one cluster. It never overwrites a file:
// the error for an existing one wraps fs.ErrExist.
type Authority struct {
	// OutputDirectory receives the issued files. It defaults to the authority's own directory.
	OutputDirectory string
	// Validity is the lifetime of the issued certificates. It defaults to DefaultValidity.
	Validity time.Duration

	keyPair tls.Certificate // empty while the authority signs its own certificate
}

// Initialize creates cluster.CertificateDirectory with a new authority and
// certificates for every node and each of UserRoles.
func Initialize(cluster *config.Cluster) error {
	selfSigner := Authority{OutputDirectory: cluster.CertificateDirectory, Validity: authorityValidity}
	_, err := selfSigner.issueCertificate(authorityName, &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"edgechase"}, CommonName: cluster.ClusterID},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return err
	}
	authority, err := LoadAuthority(cluster.CertificateDirectory)
	if err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		if _, err := authority.IssueNodeCertificate(node); err != nil {
			return err
		}
	}
	for _, role := range UserRoles {
		if _, err := authority.IssueUserCertificate(role, string(role)); err != nil {
			return err
		}
	}
	return nil
}

// LoadAuthority reads ca.crt and ca.key from directory.
func LoadAuthority(directory string) (*Authority, error) {
	keyPair, err := tls.LoadX509KeyPair(getFilePaths(directory, authorityName))
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	return &Authority{OutputDirectory: directory, Validity: DefaultValidity, keyPair: keyPair}, nil
}

// IssueNodeCertificate writes node<ID>.crt and node<ID>.key and returns their paths.
// The certificate is valid for ServerName and for the hosts of the node's addresses.
func (a *Authority) IssueNodeCertificate(node config.Node) ([]string, error) {
	name := formatNodeName(node.ID)
	template := newLeafTemplate(RoleNode, name)
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	hosts := []string{ServerName}
	for _, address := range []string{node.PeerAddress, node.ClientAddress, node.AdminAddress} {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
	}
	for _, host := range slices.Compact(hosts) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.issueCertificate(name, template)
}

// IssueUserCertificate writes <role>.crt and <role>.key for one of UserRoles,
// and returns their paths. commonName identifies the holder.
func (a *Authority) IssueUserCertificate(role Role, commonName string) ([]string, error) {
	if !slices.Contains(UserRoles, role) {
		return nil, fmt.Errorf("role is %q; expected one of %q", role, UserRoles)
	}
	return a.issueCertificate(string(role), newLeafTemplate(role, commonName))
}

func newLeafTemplate(role Role, commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{OrganizationalUnit: []string{string(role)}, CommonName: commonName},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
}

func (a *Authority) issueCertificate(name string, template *x509.Certificate) ([]string, error) {
	certificate, key, err := a.signNewKey(template)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(a.OutputDirectory, 0o700); err != nil {
		return nil, err
	}
	certificatePath, keyPath := getFilePaths(a.OutputDirectory, name)
	if err := createPEMFile(keyPath, 0o600, "PRIVATE KEY", key); err != nil {
		return nil, err
	}
	if err := createPEMFile(certificatePath, 0o644, "CERTIFICATE", certificate); err != nil {
		return nil, errors.Join(err, os.Remove(keyPath))
	}
	return []string{certificatePath, keyPath}, nil
}

// signNewKey generates a key and returns its certificate and the key in DER encoding.
func (a *Authority) signNewKey(template *x509.Certificate) (certificate, encodedKey []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(a.Validity)
	parent, signer := a.keyPair.Leaf, a.keyPair.PrivateKey
	if parent == nil {
		parent, signer = template, key
	}
	if certificate, err = x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer); err != nil {
		return nil, nil, err
	}
	encodedKey, err = x509.MarshalPKCS8PrivateKey(key)
	return certificate, encodedKey, err
}

func createPEMFile(path string, mode fs.FileMode, blockType string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Sync(), file.Close())
}
