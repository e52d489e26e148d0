package shard

import "github.com/edgechase/edgechase/internal/engine/wire"

// announceLeader tells every node that this one serves, so that none waits for a timeout on a stale route.
// A shard's first term has no predecessor to replace.
func (r *replica) announceLeader() {
	const lastInitialIndex = 16
	getInfo := func() wire.LeaderInfo { return r.set.getLeaderInfo(r.id) }
	if getInfo().OpenIndex > lastInitialIndex || r.cluster.GetInitialReplicas(r.id)[0] != r.context.Node {
		r.set.options.Router.AnnounceLeader(getInfo)
	}
}
