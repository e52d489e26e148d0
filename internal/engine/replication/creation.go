package replication

import (
	"errors"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// ErrNotCreated tells an operator what Stats.UncreatedReplicas means.
var ErrNotCreated = errors.New("the data directories are empty; if the cluster has served before, restart its nodes with their " +
	`original data directories; only if it is new, run "edgechase cluster create"`)

// CreateShard lets the current replica of shard, if there is one, begin a history unless a witness knows of an earlier one.
// The permission is not stored, because no later start could tell a first start from one without its data directory.
func (h *Host) CreateShard(shard model.ShardID) {
	if r := h.findReplica(shard); r != nil {
		r.recovery.mayCreate = true
	}
}

// ListUncreatedShards returns the shards of all loops that this node does not know to have committed an entry.
func (h *Host) ListUncreatedShards() (shards []model.ShardID) {
	for shard := range model.ShardID(len(h.slots)) {
		if !h.options.Registry.Contains(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (h *Host) logUncreatedShards() {
	if !h.hasLoggedUncreated && slices.ContainsFunc(h.replicas.open, func(r *replica) bool { return r.recovery.isUncreated }) {
		h.hasLoggedUncreated = true
		h.env.context.Logger.Warn("shards are not created", "error", ErrNotCreated)
	}
}
