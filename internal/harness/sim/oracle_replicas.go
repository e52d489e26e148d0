package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

var (
	counterDemotions     = declareCounter("membership: a silent voter was demoted")
	counterSkippedVoters = declareCounter("membership: a replica joined without one voter's report")
)

// replicaOracle follows the voters of each shard from its first requested move on. The requests alone do not
// determine them: a move takes time, and a leader moves a replica again if the requested ones share a zone.
type replicaOracle struct {
	*world
	// absenceTimes has, for each such shard, the last time at which a node was not one of its voters.
	absenceTimes map[model.ShardID]map[model.NodeID]time.Duration
}

func (o *replicaOracle) observeMoveRequest(shard model.ShardID) {
	if len(o.absenceTimes) == 0 {
		o.schedule(0, o.sampleVotersPeriodically)
	}
	if o.absenceTimes[shard] == nil {
		o.absenceTimes[shard] = map[model.NodeID]time.Duration{}
	}
}

func (o *replicaOracle) sampleVotersPeriodically() {
	if o.plan.snapshotInterval > 0 || o.plan.feed.consumerCount > 0 {
		o.schedule(cycleCheckInterval, o.sampleVotersPeriodically)
		o.sampleVoters()
	}
}

func (o *replicaOracle) sampleVoters() {
	for l := range o.listLoops {
		for _, status := range l.engine.Replication().GetReplicaStatuses() {
			absenceTimes := o.absenceTimes[status.Shard]
			if absenceTimes == nil || status.Role != replication.RoleLeader {
				continue
			}
			for _, n := range o.nodes {
				if !slices.Contains(status.Voters, n.id) {
					absenceTimes[n.id] = o.now
				}
			}
		}
	}
}

// haveAllReplicasMoved reports whether a move of shard was requested, and no node has been its voter ever since startTime.
func (o *replicaOracle) haveAllReplicasMoved(shard model.ShardID, startTime time.Duration) bool {
	o.sampleVoters()
	return !slices.ContainsFunc(o.nodes, func(n *node) bool { return o.absenceTimes[shard][n.id] < startTime })
}
