package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/singleflight"

	"github.com/edgechase/edgechase/internal/base/config"
)

const (
	// maxDirectNodes is the largest cluster whose nodes a Client calls directly. In a larger one, a node acts as its proxy.
	maxDirectNodes = 16

	// Each candidateInterval without a proxy doubles the candidates that are asked, up to maxCandidates.
	candidateInterval = 50 * time.Millisecond
	maxCandidates     = 16
	// proxyValidity is how long a proxy is used before it is checked again.
	proxyValidity = 200 * time.Millisecond
)

// proxySelector finds a node that responds and has working peer links.
type proxySelector struct {
	selection singleflight.Group

	mutex        sync.Mutex
	proxy        config.Node
	selectedTime time.Time
}

func (s *proxySelector) getLastProxy() (proxy config.Node, isValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.proxy, time.Since(s.selectedTime) < proxyValidity
}

// NewPeerClient returns a client that runs inside node, and prefers it as its proxy. nodeTLS is nil for plaintext.
func NewPeerClient(node Node, nodeTLS *tls.Config) *Client {
	client := NewClientWithTLS(node.GetCluster(), nodeTLS)
	if client.proxies != nil {
		client.proxies.proxy.ID = node.GetID()
	}
	return client
}

// getProxy shares one selection among concurrent calls.
func (c *Client) getProxy(ctx context.Context) (config.Node, error) {
	s := c.proxies
	previous, isValid := s.getLastProxy()
	if isValid {
		return previous, nil
	}
	select {
	case <-ctx.Done():
		return config.Node{}, ctx.Err()
	case result := <-s.selection.DoChan("", func() (any, error) {
		proxy, err := c.selectProxy(c.listCandidates(previous))
		if err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.proxy, s.selectedTime = proxy, time.Now()
		}
		return proxy, err
	}):
		proxy, _ := result.Val.(config.Node)
		return proxy, result.Err
	}
}

// listCandidates starts with previous. The order of the others depends on the host name, so that the
// commands of one machine reuse its warm network paths, and those of different machines spread their load.
func (c *Client) listCandidates(previous config.Node) []config.Node {
	host, _ := os.Hostname()
	getRank := func(node config.Node) uint64 {
		switch {
		case node.ID == previous.ID:
			return 0
		case getHostName(node.AdminAddress) == host:
			return 1
		default:
			return xxhash.Sum64String(host + node.AdminAddress)
		}
	}
	return slices.SortedFunc(slices.Values(c.cluster.Nodes), func(left, right config.Node) int {
		return cmp.Compare(getRank(left), getRank(right))
	})
}

// selectProxy returns the first candidate that passes checkProxy. A candidate that fails is replaced at once.
func (c *Client) selectProxy(candidates []config.Node) (config.Node, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	passed, failed := make(chan config.Node, len(candidates)), make(chan error, len(candidates))
	ticker := time.NewTicker(candidateInterval)
	defer ticker.Stop()
	var firstError error
	for pendingCount, pendingLimit := 0, 1; pendingCount > 0 || len(candidates) > 0 && ctx.Err() == nil; {
		for ; pendingCount < pendingLimit && len(candidates) > 0; pendingCount++ {
			go func(candidate config.Node) {
				if err := c.checkProxy(ctx, candidate); err != nil {
					failed <- err
				} else {
					passed <- candidate
				}
			}(candidates[0])
			candidates = candidates[1:]
		}
		select {
		case proxy := <-passed:
			return proxy, nil
		case err := <-failed:
			pendingCount, firstError = pendingCount-1, cmp.Or(firstError, err)
		case <-ticker.C:
			pendingLimit = min(2*pendingLimit, maxCandidates)
		}
	}
	return config.Node{}, fmt.Errorf("no node could forward the request: %w", firstError)
}

// WithoutProxy returns a fail-fast client that calls each node directly, or nil if c already does.
func (c *Client) WithoutProxy() *Client {
	if c.proxies == nil {
		return nil
	}
	derived := *c
	derived.proxies, derived.silentNodes, derived.configMismatch = nil, nil, new(atomic.Pointer[ConfigMismatchError])
	return derived.WithFailFast()
}
