package client

import (
	"cmp"
	"fmt"
	"sync"
)

// clusterIdentity binds a client to one cluster. Another cluster that took over an
// address would serve other rows, and report this one's commits as not committed.
type clusterIdentity struct {
	mutex sync.Mutex
	// expected is Options.ClusterID or, if that is empty, the first ID that a node reported.
	expected string
}

// checkID returns an error if reported is the ID of another cluster.
func (c *clusterIdentity) checkID(reported string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.expected = cmp.Or(c.expected, reported); c.expected != reported {
		return fmt.Errorf("cluster_id is %q, expected %q", reported, c.expected)
	}
	return nil
}
