package localcluster_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// callPeerPort returns nil if the node accepts the certificate: it then answers any hello with its own.
func callPeerPort(t *testing.T, address string, clientTLS *tls.Config) error {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	const greetingBytes = len("edgechase") + 2
	_, err = io.ReadFull(socket, make([]byte, greetingBytes))
	require.NoError(t, err)
	stream := tls.Client(socket, clientTLS)
	_, writeErr := stream.Write(make([]byte, 256))
	_, err = io.ReadFull(stream, make([]byte, 1))
	return errors.Join(writeErr, err)
}

func callClientPort(t *testing.T, address string, clientTLS *tls.Config) error {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)))
	require.NoError(t, err)
	defer connection.Close()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	return err
}

func callAdminPort(t *testing.T, address string, clientTLS *tls.Config) error {
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}}
	response, err := httpClient.Get("https://" + address + "/metrics")
	if err != nil {
		return err
	}
	require.NoError(t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func TestEachPortAcceptsOnlyItsRoles(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 3, TLS: true})
	otherCluster, _ := openAndClose(t, localcluster.Options{Directory: t.TempDir(), TLS: true})
	nodeTLS, nodeErr := pki.LoadPeerTLS(cluster.Config, 2)
	clientTLS, clientErr := pki.LoadClientTLS(cluster.Config, pki.RoleClient)
	operatorTLS, operatorErr := pki.LoadClientTLS(cluster.Config, pki.RoleOperator)
	monitorTLS, monitorErr := pki.LoadClientTLS(cluster.Config, pki.RoleMonitor)
	otherClusterTLS, otherErr := pki.LoadPeerTLS(otherCluster, 2)
	require.NoError(t, errors.Join(nodeErr, clientErr, operatorErr, monitorErr, otherErr))
	otherClusterTLS.RootCAs = nodeTLS.RootCAs
	anonymousTLS := clientTLS.Clone()
	anonymousTLS.Certificates = nil
	callers := map[string]*tls.Config{
		"node": nodeTLS, "client": clientTLS, "operator": operatorTLS, "monitor": monitorTLS,
		"other cluster": otherClusterTLS, "anonymous": anonymousTLS,
	}

	node := cluster.Config.Nodes[0]
	for portName, port := range map[string]struct {
		callPort func(*testing.T, string, *tls.Config) error
		address  string
		allowed  []string
	}{
		"peer":   {callPeerPort, node.PeerAddress, []string{"node"}},
		"client": {callClientPort, node.ClientAddress, []string{"client", "operator"}},
		"admin":  {callAdminPort, node.AdminAddress, []string{"operator", "monitor", "node"}},
	} {
		for caller, callerTLS := range callers {
			err := port.callPort(t, port.address, callerTLS)
			assert.Equal(t, slices.Contains(port.allowed, caller), err == nil, "%s on the %s port: %v", caller, portName, err)
		}
	}
}
