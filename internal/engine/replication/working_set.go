package replication

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
)

// workingSetTicks is the period at which a working set is listed again. An outdated one only costs time.
const workingSetTicks = 20

// workingSets is indexed by shard. It has the objects that a replica reads for each entry.
type workingSets [][]prefetch.Region

func (s workingSets) prefetchReplica(shard model.ShardID) { prefetch.LoadRegions(s[shard]) }

func (r *replica) updateWorkingSet() {
	shard, leader := r.log.state.shard, r.driver.leadership
	if (r.env.tickCount+int(shard))%workingSetTicks != 0 || r.phase == replicaClosed {
		return
	}
	regions := []prefetch.Region{prefetch.MakeRegion(r), prefetch.MakeRegion(r.log.state)}
	if len(r.peers.known) > 0 {
		regions = append(regions, prefetch.MakeRegion(&r.peers.known[0]))
	}
	for _, remote := range r.peers.known {
		regions = append(regions, prefetch.MakeRegion(remote))
	}
	if leader != nil {
		regions = append(regions, prefetch.MakeRegion(&leader.proposals), prefetch.MakeRegion(&leader.followers), prefetch.MakeRegion(&leader.transfer))
		for index, stream := range leader.streams.known {
			regions = append(regions, prefetch.MakeRegion(&leader.streams.known[index]), prefetch.MakeRegion(stream))
		}
	}
	r.env.workingSets[shard] = r.raft.AppendWorkingSet(regions, leader != nil)
}
