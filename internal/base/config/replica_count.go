package config

import (
	"cmp"
	"fmt"
)

const (
	// ReplicationFactor is the default number of replicas of each shard, and the lowest that survives a failure.
	ReplicationFactor = 3
	// MaxReplicationFactor is the number of replicas that survives two failures.
	MaxReplicationFactor = 5
)

// GetReplicationFactor returns the configured number of replicas of each shard.
func (c *Cluster) GetReplicationFactor() int { return cmp.Or(c.Replicas, ReplicationFactor) }

// GetReplicaCount returns the number of replicas that each shard should have on the nodes that are not drained.
func (c *Cluster) GetReplicaCount() (replicaCount int) {
	for index := 0; index < len(c.Nodes) && replicaCount < c.GetReplicationFactor(); index++ {
		if !c.Nodes[index].IsDrained {
			replicaCount++
		}
	}
	return replicaCount
}

// SetInitialReplicas gives each shard of a cluster that is not yet created replicaCount replicas. 0 selects the default.
func (c *Cluster) SetInitialReplicas(replicaCount int) error {
	c.Replicas = omitDefaultFactor(replicaCount)
	c.InitialReplicaCount = c.Replicas
	return cmp.Or(checkReplicationFactor("replicas", replicaCount), c.CheckNodesSuffice())
}

// CheckNodesSuffice returns an error if more than the default number of replicas is configured, and fewer nodes are active.
func (c *Cluster) CheckNodesSuffice() error {
	if factor := c.GetReplicationFactor(); factor > ReplicationFactor && c.GetReplicaCount() < factor {
		return fmt.Errorf("replicas is %d, which needs %d active nodes, not %d", factor, factor, c.GetReplicaCount())
	}
	return nil
}

// omitDefaultFactor keeps the setting out of the file, where released clients would refuse it.
func omitDefaultFactor(factor int) int {
	if factor == ReplicationFactor {
		return 0
	}
	return factor
}

func checkReplicationFactor(field string, factor int) error {
	if factor != 0 && factor != ReplicationFactor && factor != MaxReplicationFactor {
		return fmt.Errorf("%s is %d; expected %d or %d", field, factor, ReplicationFactor, MaxReplicationFactor)
	}
	return nil
}
