package client

import (
	"math/rand/v2"

	"github.com/edgechase/edgechase/internal/base/model"
)

// routes is an immutable snapshot of the streams on which transactions may begin.
type routes struct {
	streams []*stream
	// leaders has, by shard, the stream whose event loop leads it, or nil. It is only
	// a hint: every stream serves every key.
	leaders      []*stream
	isConnecting bool
	lastFailure  string
	// replaced is closed when a newer snapshot has been published.
	replaced chan struct{}
}

func (r *routes) indexLeaders() {
	for _, leader := range r.streams {
		placement := leader.placement.Load()
		if r.leaders == nil {
			r.leaders = make([]*stream, placement.ShardCount)
		}
		for _, shard := range placement.ServingShards {
			if int(shard) < len(r.leaders) {
				r.leaders[shard] = leader
			}
		}
	}
}

// chooseStream returns the stream for a transaction whose first key is key, or nil.
func (r *routes) chooseStream(key string) *stream {
	if len(r.leaders) > 0 {
		if leader := r.leaders[model.FindShard(key, len(r.leaders))]; leader != nil {
			return leader
		}
	}
	return r.chooseRandomStream()
}

// chooseRandomStream returns nil if no node is usable.
func (r *routes) chooseRandomStream() *stream {
	if len(r.streams) == 0 {
		return nil
	}
	return r.streams[rand.IntN(len(r.streams))]
}
