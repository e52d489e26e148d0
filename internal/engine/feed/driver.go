package feed

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Driver runs the streams of one event loop.
type Driver struct {
	context *loop.Context
	cluster *config.Cluster
	router  *routing.Router
	// credits are for the reads from each node, which wait in queue.
	credits map[model.NodeID]*credit.Bulk
	queue   *credit.Queue
	streams []*Stream
	// fetches has those whose request is unanswered.
	fetches map[wire.CallID]*fetch
}

// NewDriver returns a Driver without streams.
func NewDriver(context *loop.Context, cluster *config.Cluster, router *routing.Router) *Driver {
	return &Driver{
		context: context, cluster: cluster, router: router, queue: credit.NewQueue(context),
		credits: map[model.NodeID]*credit.Bulk{}, fetches: map[wire.CallID]*fetch{},
	}
}

// GetStreamCount returns the number of open streams.
func (d *Driver) GetStreamCount() int { return len(d.streams) }

// Flush sends the reads that have credit. Call it at the end of each loop iteration.
func (d *Driver) Flush() {
	if !d.queue.IsEmpty() {
		d.queue.RunReady()
	}
}

// HandlePage passes page to its stream, unless that has ended or asked again. It does not retain page.
func (d *Driver) HandlePage(page *wire.FeedPage) {
	if pending := d.fetches[page.Call]; pending != nil {
		pending.handlePage(page)
	}
}

// HandleRouteReady moves the unanswered reads of shard to its new leader.
func (d *Driver) HandleRouteReady(shard model.ShardID) {
	for _, stream := range d.streams {
		if index, exists := slices.BinarySearch(stream.shards, shard); exists {
			stream.fetches[index].handleRouteReady()
		}
	}
}

func (d *Driver) getCredit(node model.NodeID) *credit.Bulk {
	if d.credits[node] == nil {
		d.credits[node] = credit.NewBulk(d.context, node)
	}
	return d.credits[node]
}
