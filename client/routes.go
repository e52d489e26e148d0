package client

import (
	"math/rand/v2"

	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

// routes is an immutable snapshot of the streams on which transactions may begin.
type routes struct {
	streams   []*stream
	nodeCount int // of streams, or 0 without shard affinity
	// leaders has, by shard, the stream whose event loop leads it, or nil. It is only
	// a hint: every stream serves every key.
	leaders      []*stream
	misses       missCounts // as long as leaders
	isConnecting bool
	lastFailure  string
	// replaced is closed when a newer snapshot with a stream has been published.
	replaced chan struct{}
}

func (r *routes) indexLeaders() {
	for index, leader := range r.streams {
		if index == 0 || leader.connection != r.streams[index-1].connection {
			r.nodeCount++
		}
		for _, shard := range leader.placement.Load().ServingShards {
			if int(shard) < len(r.leaders) {
				r.leaders[shard] = leader
			}
		}
	}
}

// chooseStream returns the stream for a transaction whose first key is key, or nil.
func (r *routes) chooseStream(key string) (chosen *stream) {
	if len(r.leaders) > 0 {
		shard := model.FindShard(key, len(r.leaders))
		if chosen = r.leaders[shard]; chosen == nil {
			r.misses.addMiss(int(shard))
			chosen = r.chooseSubstituteStream(shard)
		}
	} else {
		chosen = r.chooseRandomStream()
	}
	// The load keeps the cache line shared between the cores that begin transactions.
	if chosen != nil && !chosen.connection.wasChosen.Load() {
		chosen.connection.wasChosen.Store(true)
	}
	return chosen
}

// chooseSubstituteStream keeps the transactions of a shard whose leader is unknown on a few nodes. It returns nil if no node is usable.
func (r *routes) chooseSubstituteStream(shard model.ShardID) *stream {
	if r.nodeCount <= failover.MaxTargetNodes {
		return r.chooseRandomStream()
	}
	origin := failover.Location{Position: failover.ComputeShardPosition(shard)}
	return failover.ChooseTarget(r.streams, origin, rand.IntN, func(s *stream) (failover.Location, bool) {
		return failover.Location{Position: s.connection.position}, true
	})
}

// addMissesForAllShards counts as if a transaction had begun on each shard.
func (r *routes) addMissesForAllShards() {
	for shard, leader := range r.leaders {
		if leader == nil {
			r.misses.addMiss(shard)
		}
	}
}

// chooseRandomStream returns nil if no node is usable.
func (r *routes) chooseRandomStream() *stream {
	if len(r.streams) == 0 {
		return nil
	}
	return r.streams[rand.IntN(len(r.streams))]
}
