package coordinator

import (
	"fmt"
	"unsafe"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// shardRoutes adds to a Router the mapping of keys to shards, and the limit on waiting for a route.
type shardRoutes struct {
	*routing.Router
	cluster *config.Cluster
}

func (r shardRoutes) findShard(key []byte) model.ShardID {
	// FindShard does not retain its argument, so the key needs no copy.
	return model.FindShard(unsafe.String(unsafe.SliceData(key), len(key)), r.cluster.ShardCount)
}

// confirmRoute has the router confirm the route of shard, and reports whether it is ready.
func (r shardRoutes) confirmRoute(shard model.ShardID) (isReady bool) {
	r.Watch(shard)
	return r.GetEpoch(shard) != 0
}

// sendIfChanged sends request unless an earlier call, after which GetChangeCount returned changeCount, has done so over the same
// intact route. changeCount is 0 in the first call. A copy on a timer would add to the backlog that delays the reply.
func (r shardRoutes) sendIfChanged(shard model.ShardID, changeCount uint64, request wire.Message) {
	if r.confirmRoute(shard) && r.HasChangedSince(shard, changeCount) {
		r.Send(shard, request)
	}
}

// trackReachability reports whether txn has now been without a route for Timers.Unavailable.
func (r shardRoutes) trackReachability(txn *transaction, isReachable bool) (isUnavailable bool) {
	return txn.retries.countRouteCheck(isReachable) > r.cluster.Timers.Unavailable
}

func makeUnavailable(shard model.ShardID) ending {
	outcome := seededbug.SelectValue(seededbug.UnavailableAsDeadlock, model.OutcomeUnavailable, model.OutcomeDeadlock)
	return ending{outcome: outcome, detail: fmt.Sprintf("shard %d has no reachable leader", shard)}
}
