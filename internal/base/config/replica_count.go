package config

// GetReplicaCount returns the number of replicas that each shard should have on the nodes that are not drained.
func (c *Cluster) GetReplicaCount() (replicaCount int) {
	for index := 0; index < len(c.Nodes) && replicaCount < ReplicationFactor; index++ {
		if !c.Nodes[index].IsDrained {
			replicaCount++
		}
	}
	return replicaCount
}
