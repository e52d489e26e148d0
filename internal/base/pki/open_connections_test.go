package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return content
}

func TestChainWithAnIntermediateAuthorityIsAccepted(t *testing.T) {
	directory := t.TempDir()
	signer := &Authority{OutputDirectory: directory, Validity: authorityValidity}
	for _, name := range []string{authorityName, "intermediate"} {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true}
		paths, err := signer.issueCertificate(name, template)
		require.NoError(t, err)
		signer.keyPair, err = tls.LoadX509KeyPair(paths[0], paths[1])
		require.NoError(t, err)
		signer.Validity /= 2
	}
	_, err := signer.IssueNodeCertificate(newTestCluster(t).Nodes[0])
	require.NoError(t, err)
	chain := slices.Concat(readFile(t, directory, "node1.crt"), readFile(t, directory, "intermediate.crt"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node1.crt"), chain, 0o600))

	loaded, err := loadTLS(directory, "node1", RoleNode)
	require.NoError(t, err)
	state, err := runHandshake(t, loaded, loaded)
	require.NoError(t, err)
	require.Len(t, state.VerifiedChains[0], 3)
	require.NoError(t, CheckTrust(loaded, state))
	require.Equal(t, signer.keyPair.Leaf.NotAfter, GetStatus(loaded).AuthorityExpiry)
}

func TestOpenConnectionIsReportedOnceANewOneWouldBeRefused(t *testing.T) {
	for expected, change := range map[string]func(directory string) error{
		"is revoked": func(directory string) error {
			return os.WriteFile(filepath.Join(directory, RevokedFileName), []byte("client\n"), 0o600)
		},
		"no longer in ca.crt": func(directory string) error {
			return os.Rename(filepath.Join(directory, "own.crt"), filepath.Join(directory, "ca.crt"))
		},
	} {
		own, other := newTestCluster(t), newTestCluster(t)
		ownAuthority := readFile(t, own.CertificateDirectory, "ca.crt")
		both := slices.Concat(ownAuthority, readFile(t, other.CertificateDirectory, "ca.crt"))
		require.NoError(t, os.WriteFile(filepath.Join(own.CertificateDirectory, "own.crt"), ownAuthority, 0o600))
		for _, directory := range []string{own.CertificateDirectory, other.CertificateDirectory} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), both, 0o600))
		}
		server := loadTestTLS(t, own, "node1", RoleClient)
		state, err := runHandshake(t, loadTestTLS(t, other, "client", RoleNode), server)
		require.NoError(t, err)
		causes := make(chan error, 1)
		stop := AfterRefusal(server, state, func(cause error) { causes <- cause })
		require.NoError(t, findIdentity(server).files.reloadIdentity())
		require.NoError(t, CheckTrust(server, state))

		require.NoError(t, change(own.CertificateDirectory))
		require.NoError(t, findIdentity(server).files.reloadIdentity())
		select {
		case cause := <-causes:
			require.ErrorContains(t, cause, expected)
		case <-time.After(time.Minute):
			t.Fatalf("no refusal with %q", expected)
		}
		stop()
	}
}
