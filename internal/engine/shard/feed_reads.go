package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() { setHandlers[wire.KindFeedRead] = (*Set).deliverFeedRead }

// deliverFeedRead accepts a nil r. It needs no lease, because applied entries never change.
func (s *Set) deliverFeedRead(r *replica, from model.NodeID, envelope wire.Envelope) error {
	return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.FeedRead), func(request *wire.FeedRead) {
		sender := feed.Caller{Node: from, Route: wire.Route(envelope.SourceLoop)}
		if r == nil {
			s.feedSources.SendPage(sender, &wire.FeedPage{Call: request.Call, Status: wire.FeedNotHosted})
			return
		}
		if r.feedSource == nil {
			r.feedSource = s.feedSources.NewSource(r)
		}
		r.noteFeedReader()
		r.feedSource.HandleRead(sender, request)
	})
}

// GetFeedStats returns the counters of the reads of changes.
func (s *Set) GetFeedStats() feed.SourceStats { return s.feedSources.Stats }

// GetRetainedLogBytes implements replication.StateMachine.
func (r *replica) GetRetainedLogBytes() int64 {
	if !r.state.isFeedEnabled() || seededbug.IsActive(seededbug.NoRetainedChanges) {
		return 0
	}
	return r.cluster.Limits.ChangeLogMiB << 20
}

// NewLogReader implements feed.Replica.
func (r *replica) NewLogReader(onRead func()) *retention.AppliedReader {
	return r.group.NewAppliedReader(onRead)
}

// GetLossTerm implements feed.Replica.
func (r *replica) GetLossTerm() uint64 { return r.state.generation.loss }

// IsLeader implements feed.Replica.
func (r *replica) IsLeader() bool { return r.hasLeasedTable() }
