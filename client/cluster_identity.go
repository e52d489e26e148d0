package client

import (
	"fmt"
	"sync"
)

// clusterIdentity binds a client to one cluster. Another cluster that took over an
// address would serve other rows, and report this one's commits as not committed.
type clusterIdentity struct {
	mutex sync.Mutex
	// expected is Options.ClusterID or, if that is empty, the first ID that a node reported.
	expected string
	// isConfirmed is set once a node has reported expected. Until then, a node that reports
	// no ID is accepted, because those of the first release report none.
	isConfirmed bool
}

// checkID returns an error if reported is the ID of another cluster.
func (c *clusterIdentity) checkID(reported string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case reported == "" && !c.isConfirmed:
	case c.expected == "" || c.expected == reported:
		c.expected, c.isConfirmed = reported, true
	default:
		return fmt.Errorf("cluster_id is %q, expected %q", reported, c.expected)
	}
	return nil
}
