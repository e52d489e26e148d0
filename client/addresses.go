package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

// configReloadInterval is the period at which a client from ConnectConfig reads its file.
const configReloadInterval = 2 * time.Second

// SetAddresses replaces Options.Addresses after nodes were added or removed.
// Transactions that are open on a node that is no longer listed continue.
func (c *Client) SetAddresses(addresses []string) error {
	if err := (&Options{Addresses: addresses}).validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	c.pool.setAddresses(addresses)
	return nil
}

// reloadAddresses follows the node list at path until ctx ends.
func (c *Client) reloadAddresses(ctx context.Context, path string, current *config.Cluster) {
	follower := config.NewFollower(path, current)
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(configReloadInterval):
		}
		if loaded := follower.GetCluster(); loaded != current {
			current = loaded
			c.pool.setAddresses(current.ListClientAddresses())
		}
	}
}

// setAddresses may be called from any goroutine.
func (p *pool) setAddresses(addresses []string) {
	p.nextAddresses.Store(new(slices.Compact(slices.Sorted(slices.Values(addresses)))))
	p.changed.Notify()
}

func (p *pool) isListed(address string) bool {
	_, isFound := slices.BinarySearch(p.addresses, address)
	return isFound
}

// applyNextAddresses retires the connections to unlisted addresses, and makes new addresses idle in random order.
func (p *pool) applyNextAddresses() {
	next := p.nextAddresses.Swap(nil)
	if next == nil {
		return
	}
	p.addresses = *next
	p.idleAddresses = slices.DeleteFunc(p.idleAddresses, func(idle idleAddress) bool { return !p.isListed(idle.address) })
	isKnown := map[string]bool{}
	for _, idle := range p.idleAddresses {
		isKnown[idle.address] = true
	}
	for _, connection := range p.connections {
		if !connection.health.isSuperseded {
			isKnown[connection.address] = true
		}
		connection.health.isUnlisted = !p.isListed(connection.address)
	}
	for _, index := range rand.Perm(len(p.addresses)) {
		if address := p.addresses[index]; !isKnown[address] {
			p.idleAddresses = slices.Insert(p.idleAddresses, 0, idleAddress{address: address})
		}
	}
}
