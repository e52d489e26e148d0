package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/dial"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
)

// maxErrorBytes limits the part of an error response that is reported.
const maxErrorBytes = 1 << 10

// Client calls the admin ports of a cluster's nodes. It is safe for concurrent use.
type Client struct {
	cluster    *config.Cluster
	clientTLS  *tls.Config
	scheme     string
	httpClient *http.Client
	// proxies is nil if each node is called directly.
	proxies *proxySelector
	// silentNodes has the error of each node that did not respond. It is nil unless the client comes from WithFailFast.
	silentNodes    *sync.Map
	configMismatch *atomic.Pointer[ConfigMismatchError]
}

// NewClient returns a client that authenticates with the cluster's operator certificate, if it uses TLS.
// A machine that has only the monitor certificate gets a read-only client.
func NewClient(cluster *config.Cluster) (*Client, error) {
	clientTLS, err := pki.LoadClientTLSOr(cluster, pki.RoleOperator, pki.RoleMonitor)
	if err != nil {
		return nil, err
	}
	return NewClientWithTLS(cluster, clientTLS), nil
}

// NewClientWithTLS returns a client that authenticates with clientTLS, which is nil for plaintext.
func NewClientWithTLS(cluster *config.Cluster, clientTLS *tls.Config) *Client {
	usesProxy := len(cluster.Nodes) > maxDirectNodes
	client := &Client{cluster: cluster, clientTLS: clientTLS, scheme: "http", httpClient: &http.Client{Transport: newTransport(clientTLS, usesProxy)}}
	client.configMismatch = new(atomic.Pointer[ConfigMismatchError])
	if usesProxy {
		client.proxies = new(proxySelector)
	}
	if clientTLS != nil {
		client.scheme = "https"
	}
	return client
}

// WithCluster returns a client of another node list, with the credentials and the proxy of c.
func (c *Client) WithCluster(cluster *config.Cluster) *Client {
	client := NewClientWithTLS(cluster, c.clientTLS)
	if client.proxies != nil && c.proxies != nil {
		client.proxies.proxy, _ = c.proxies.getLastProxy()
	}
	return client
}

// GetCluster returns the configuration, which the caller must not modify.
func (c *Client) GetCluster() *config.Cluster { return c.cluster }

// ScalePollInterval lengthens the interval between two queries of all nodes for a large cluster.
// More frequent ones would count as sustained traffic, for which the proxy dials each node.
func (c *Client) ScalePollInterval(interval time.Duration) time.Duration {
	return max(interval, time.Duration(len(c.cluster.Nodes))*time.Millisecond)
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// GetNodeStatus returns the status of one node.
func (c *Client) GetNodeStatus(ctx context.Context, node model.NodeID) (status NodeStatus, err error) {
	err = c.callNode(ctx, node, http.MethodGet, nodeStatusPath, nil, &status)
	return status, err
}

// apiCall is a request for node, which another node may forward.
type apiCall struct {
	node         model.NodeID
	method, path string
	body         []byte
}

// callNode sends body to path on node id, and decodes the response into result.
func (c *Client) callNode(ctx context.Context, id model.NodeID, method, path string, body []byte, result any) error {
	node, isFound := c.cluster.FindNode(id)
	if !isFound {
		return fmt.Errorf("node %d is not in the configuration", id)
	}
	answer, err := c.routeCall(ctx, node, apiCall{id, method, path, body})
	if err != nil {
		return fmt.Errorf("node %d: %w", id, err)
	}
	if binaryResult, isBinary := result.(*binaryBody); isBinary {
		*binaryResult = answer
	} else if err := json.Unmarshal(answer, result); err != nil {
		return fmt.Errorf("node %d: decode %s: %w", id, path, err)
	}
	return nil
}

// routeCall sends call to receiver or to the proxy, unless its node is known to be silent.
func (c *Client) routeCall(ctx context.Context, receiver config.Node, call apiCall) (answer []byte, err error) {
	if c.silentNodes != nil {
		if stored, isSilent := c.silentNodes.Load(call.node); isSilent {
			return nil, stored.(noResponseError)
		}
	}
	if c.proxies != nil {
		if receiver, err = c.getProxy(ctx); err != nil {
			return nil, err
		}
	}
	answer, err = c.exchange(ctx, receiver, call)
	if mismatch, isMismatch := errors.AsType[ConfigMismatchError](err); isMismatch {
		c.configMismatch.Store(&mismatch)
	}
	if silence, isSilent := errors.AsType[noResponseError](err); isSilent && c.silentNodes != nil {
		c.silentNodes.Store(call.node, silence)
		return nil, silence
	}
	return answer, err
}

// exchange makes one HTTP request to the admin port of receiver, and returns the body of a successful response.
func (c *Client) exchange(ctx context.Context, receiver config.Node, call apiCall) ([]byte, error) {
	if err := dial.WaitUntilResolved(ctx, receiver.AdminAddress); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errTimeout)
	defer cancel()
	// A proxy measures the silence itself, so that the queue of a thousand calls to it does not count.
	ctx, silence := startSilenceTimer(ctx, c.silentNodes != nil && c.proxies == nil)
	defer silence.stop()
	url := c.scheme + "://" + receiver.AdminAddress + call.path
	request, err := http.NewRequestWithContext(silence.traceRequest(ctx), call.method, url, bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(identityHeader, formatIdentity(call.node, c.cluster.ClusterID))
	request.Header.Set(shardCountHeader, fmt.Sprint(c.cluster.ShardCount))
	if c.proxies != nil {
		request.Header.Set(targetNodeHeader, fmt.Sprint(call.node))
	}
	if c.silentNodes != nil {
		request.Header.Set(failFastHeader, "1")
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	return readResponse(response)
}

func readResponse(response *http.Response) ([]byte, error) {
	if response.StatusCode == http.StatusOK {
		return io.ReadAll(response.Body)
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	description := fmt.Sprintf("HTTP status %d: %q", response.StatusCode, bytes.TrimSpace(message))
	if response.StatusCode == http.StatusGatewayTimeout {
		return nil, noResponseError(description)
	}
	if response.StatusCode == http.StatusPreconditionFailed {
		return nil, ConfigMismatchError(bytes.TrimSpace(message))
	}
	return nil, errors.New(description)
}
