package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func newTestCluster(t *testing.T) *config.Cluster {
	nodes, err := config.ParseHosts([]string{"127.0.0.1", "localhost"})
	require.NoError(t, err)
	cluster := config.New(nodes, 1)
	cluster.CertificateDirectory = filepath.Join(t.TempDir(), DirectoryName)
	require.NoError(t, Initialize(cluster))
	return cluster
}

func loadTestTLS(t *testing.T, cluster *config.Cluster, name string, allowed Role) *tls.Config {
	loaded, err := loadTLS(cluster.CertificateDirectory, name, allowed)
	require.NoError(t, err)
	return loaded
}

// runHandshake returns the server's view of the connection, and the errors of both ends.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	clientResult := make(chan error)
	go func() { clientResult <- tls.Client(clientSocket, clientConfig).Handshake() }()
	server := tls.Server(serverSocket, serverConfig)
	err = errors.Join(server.Handshake(), <-clientResult)
	require.NoError(t, errors.Join(listener.Close(), clientSocket.Close(), serverSocket.Close()))
	return server.ConnectionState(), err
}

func TestServerAcceptsOnlyAllowedRole(t *testing.T) {
	cluster := newTestCluster(t)
	names := map[Role]string{RoleNode: "node2", RoleClient: "client", RoleOperator: "operator"}
	for allowed := range names {
		for role, name := range names {
			state, err := runHandshake(t, loadTestTLS(t, cluster, name, RoleNode), loadTestTLS(t, cluster, "node1", allowed))
			if role != allowed {
				assert.ErrorContains(t, err, "has role")
				continue
			}
			require.NoError(t, err)
			node, err := GetPeerNodeID(state)
			assert.Equal(t, role == RoleNode, err == nil)
			assert.Equal(t, role == RoleNode, node == 2)
		}
	}
}

func TestUserCertificateCannotServe(t *testing.T) {
	cluster := newTestCluster(t)
	for _, name := range []string{"client", "operator"} {
		server := loadTestTLS(t, cluster, name, RoleClient)
		assert.NotContains(t, server.Certificates[0].Leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		_, err := runHandshake(t, loadTestTLS(t, cluster, "client", RoleNode), server)
		assert.ErrorAs(t, err, new(*tls.CertificateVerificationError))
	}
}

func TestCertificateOfAnotherClusterIsRefused(t *testing.T) {
	server := loadTestTLS(t, newTestCluster(t), "node1", RoleNode)
	client := loadTestTLS(t, newTestCluster(t), "node2", RoleNode)
	client.RootCAs = server.RootCAs
	client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &client.Certificates[0], nil }
	_, err := runHandshake(t, client, server)
	assert.ErrorContains(t, err, "unknown authority")
}

func TestNodeCertificateIsValidForItsHost(t *testing.T) {
	cluster := newTestCluster(t)
	for name, host := range map[string]string{"node1": "127.0.0.1", "node2": "localhost"} {
		assert.NoError(t, loadTestTLS(t, cluster, name, RoleNode).Certificates[0].Leaf.VerifyHostname(host))
	}
}

func TestKeysArePrivateAndNeverOverwritten(t *testing.T) {
	cluster := newTestCluster(t)
	keyPaths, err := filepath.Glob(filepath.Join(cluster.CertificateDirectory, "*.key"))
	require.NoError(t, err)
	assert.Len(t, keyPaths, 7)
	for _, path := range append(keyPaths, cluster.CertificateDirectory) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		assert.Zero(t, info.Mode().Perm()&0o077, path)
	}

	original := loadTestTLS(t, cluster, "client", RoleNode)
	require.ErrorIs(t, Initialize(cluster), fs.ErrExist)
	authority, err := LoadAuthority(cluster.CertificateDirectory)
	require.NoError(t, err)
	_, err = authority.IssueUserCertificate(RoleClient, "second")
	require.ErrorIs(t, err, fs.ErrExist)
	assert.Equal(t, original.Certificates[0].Certificate, loadTestTLS(t, cluster, "client", RoleNode).Certificates[0].Certificate)
}

func TestLoadRefusesMissingOrExpiredCertificate(t *testing.T) {
	cluster := newTestCluster(t)
	_, err := LoadPeerTLS(cluster, 3)
	require.ErrorIs(t, err, fs.ErrNotExist)

	authority, err := LoadAuthority(cluster.CertificateDirectory)
	require.NoError(t, err)
	authority.Validity = -time.Minute
	_, err = authority.IssueNodeCertificate(config.NewNode(3, "localhost", 7500))
	require.NoError(t, err)
	_, err = LoadPeerTLS(cluster, 3)
	assert.ErrorContains(t, err, "expired")
}

func TestNoCertificateDirectoryMeansPlaintext(t *testing.T) {
	loaded, err := LoadClientTLS(config.NewDefault(), RoleClient)
	require.NoError(t, err)
	assert.Nil(t, loaded)
}
