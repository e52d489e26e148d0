package sim

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// replicaKey identifies the replicas of one shard on one node.
type replicaKey struct {
	node  model.NodeID
	shard model.ShardID
}

// retentionOracle knows which entries docs/changes.md lets each replica lack: those before its copy, beyond its share of
// limits.change_log_mib, or in a damaged retained log.
type retentionOracle struct {
	*world
	// excusedIndexes has the highest such entry.
	excusedIndexes map[replicaKey]uint64
}

func (o *retentionOracle) excuseThrough(replica replicaKey, index uint64) {
	o.excusedIndexes[replica] = max(o.excusedIndexes[replica], index)
}

// excuseAllEntries covers the entries that any running replica of the shard has.
func (o *retentionOracle) excuseAllEntries(replica replicaKey) {
	if o.plan.feed.consumerCount == 0 && len(o.feeds.consumers) == 0 {
		return
	}
	for l := range o.listLoops {
		for _, status := range l.engine.Replication().GetReplicaStatuses() {
			if status.Shard == replica.shard {
				o.excuseThrough(replica, status.LastIndex)
			}
		}
	}
}

// findRetainingVoter returns a voter of shard that has no cause to lack the entry at index, or 0.
func (o *retentionOracle) findRetainingVoter(shard model.ShardID, index uint64) model.NodeID {
	for l := range o.listLoops {
		for _, status := range l.engine.Replication().GetReplicaStatuses() {
			if status.Shard == shard && status.IsVoter && o.excusedIndexes[replicaKey{l.id, shard}] < index {
				return l.id
			}
		}
	}
	return 0
}

// getMinRetention returns the shortest time without a read after which a feed may end. Clocks drift by up to 2%.
func (o *retentionOracle) getMinRetention() time.Duration {
	return o.cluster.Limits.ChangeRetention * 98 / 100
}

// observedStorage reports the copies and truncations of one event loop to a retentionOracle.
type observedStorage struct {
	storage.Store
	retainedLogs storage.RetainedLogs
	loop         *eventLoop
}

func (s observedStorage) OpenReplica(shard model.ShardID) (storage.Replica, []byte) {
	replica, metadata := s.Store.OpenReplica(shard)
	return observedReplica{replica, s.loop.retention, replicaKey{s.loop.id, shard}}, metadata
}

func (s observedStorage) OpenRetainedLog(shard model.ShardID) storage.RetainedLog {
	return observedRetainedLog{s.retainedLogs.OpenRetainedLog(shard), s.loop.retention, replicaKey{s.loop.id, shard}}
}

type observedReplica struct {
	storage.Replica
	oracle *retentionOracle
	key    replicaKey
}

func (r observedReplica) OpenImport() storage.Import {
	return observedImport{r.Replica.OpenImport(), r}
}

type observedImport struct {
	storage.Import
	replica observedReplica
}

func (i observedImport) Commit(metadata []byte, done func(error)) {
	i.replica.oracle.excuseAllEntries(i.replica.key)
	i.Import.Commit(metadata, done)
}

type observedRetainedLog struct {
	storage.RetainedLog
	oracle *retentionOracle
	key    replicaKey
}

func (l observedRetainedLog) Truncate(index uint64) {
	if minBytes := l.oracle.cluster.GetMinChangeLogBytes(); l.GetExtent().SizeBytes > minBytes {
		l.oracle.excuseThrough(l.key, l.FindBaseIndex(minBytes))
	}
	l.RetainedLog.Truncate(index)
}
