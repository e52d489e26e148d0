package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
)

// maxErrorBytes limits the part of an error response that is reported.
const maxErrorBytes = 1 << 10

// Client calls the admin ports of a cluster's nodes. It is safe for concurrent use.
type Client struct {
	cluster    *config.Cluster
	scheme     string
	httpClient *http.Client
}

// NewClient returns a client that authenticates with the cluster's operator certificate, if it uses TLS.
// A machine that has only the monitor certificate gets a read-only client.
func NewClient(cluster *config.Cluster) (*Client, error) {
	clientTLS, err := pki.LoadClientTLS(cluster, pki.RoleOperator)
	if errors.Is(err, fs.ErrNotExist) {
		if monitorTLS, monitorErr := pki.LoadClientTLS(cluster, pki.RoleMonitor); !errors.Is(monitorErr, fs.ErrNotExist) {
			clientTLS, err = monitorTLS, monitorErr
		}
	}
	if err != nil {
		return nil, err
	}
	return NewClientWithTLS(cluster, clientTLS), nil
}

// NewClientWithTLS returns a client that authenticates with clientTLS, which is nil for plaintext.
func NewClientWithTLS(cluster *config.Cluster, clientTLS *tls.Config) *Client {
	client := &Client{cluster: cluster, scheme: "http", httpClient: &http.Client{
		Transport: newTransport(clientTLS),
		Timeout:   requestTimeout,
	}}
	if clientTLS != nil {
		client.scheme = "https"
	}
	return client
}

// GetCluster returns the configuration, which the caller must not modify.
func (c *Client) GetCluster() *config.Cluster { return c.cluster }

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// GetNodeStatus returns the status of one node.
func (c *Client) GetNodeStatus(ctx context.Context, node model.NodeID) (status NodeStatus, err error) {
	err = c.callNode(ctx, node, http.MethodGet, nodeStatusPath, nil, &status)
	return status, err
}

// callNode sends body to path on the admin port of node id, and decodes the response into result.
func (c *Client) callNode(ctx context.Context, id model.NodeID, method, path string, body []byte, result any) error {
	node, isFound := c.cluster.FindNode(id)
	if !isFound {
		return fmt.Errorf("node %d is not in the configuration", id)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+node.AdminAddress+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return fmt.Errorf("node %d: %w", id, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		return fmt.Errorf("node %d: HTTP status %d: %q", id, response.StatusCode, bytes.TrimSpace(message))
	}
	if binaryResult, isBinary := result.(*binaryBody); isBinary {
		*binaryResult, err = io.ReadAll(response.Body)
	} else {
		err = json.NewDecoder(response.Body).Decode(result)
	}
	if err != nil {
		return fmt.Errorf("node %d: decode %s: %w", id, path, err)
	}
	return nil
}
