package shard

import "github.com/edgechase/edgechase/internal/engine/wire"

// announceLeader tells every node that this one serves, so that none waits for a timeout on a stale route.
// Coordinators of idle transactions learn only from this that they must reclaim their locks.
func (r *replica) announceLeader() {
	r.set.options.Router.AnnounceLeader(func() wire.LeaderInfo { return r.set.getLeaderInfo(r.id) })
}
