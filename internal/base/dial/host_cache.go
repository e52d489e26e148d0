package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// refreshTimeout is how long a dial waits for a new lookup before it uses the records of the previous one.
	refreshTimeout = 100 * time.Millisecond
	// lookupTimeout allows for two dead name servers.
	lookupTimeout = 12 * time.Second
)

var processCache = hostCache{lookUpHost: func(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
}}

// hostCache keeps the last records of each host. Its lookups outlast the dials that started them.
type hostCache struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	records    sync.Map // []string by host
}

func isLiteral(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || host == ""
}

func (c *hostCache) hasRecords(host string) bool {
	_, isStored := c.records.Load(host)
	return isStored || isLiteral(host)
}

// resolveHost prefers a new lookup, so that a host whose address has changed is found at once.
func (c *hostCache) resolveHost(ctx context.Context, host string) ([]string, error) {
	if isLiteral(host) {
		return []string{host}, nil
	}
	var fallback <-chan time.Time
	previous, isStored := c.records.Load(host)
	if isStored {
		fallback = time.After(refreshTimeout)
	}
	select {
	case result := <-c.lookups.DoChan(host, func() (any, error) { return c.refreshRecords(host) }):
		return result.Val.([]string), result.Err
	case <-fallback:
		return previous.([]string), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("no name server has answered for %s: %w", host, context.Cause(ctx))
	}
}

// refreshRecords keeps the previous records unless a name server has answered.
func (c *hostCache) refreshRecords(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	records, err := c.lookUpHost(ctx, host)
	if failure, isDNSError := errors.AsType[*net.DNSError](err); err == nil {
		c.records.Store(host, records)
	} else if isDNSError && failure.IsNotFound {
		c.records.Delete(host)
	} else if previous, isStored := c.records.Load(host); isStored {
		return previous.([]string), nil
	}
	return records, err
}
