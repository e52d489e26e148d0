package replication

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// silence is how long a member has not answered any leader. Heartbeats carry it to the followers,
// so that a shard whose leader moves more often than Timers.Rebuild still replaces a dead replica.
type silence struct {
	Node      model.NodeID
	TickCount int
}

func (s *silence) Code(c *codec.Codec) {
	codec.Int(c, &s.Node)
	codec.Int(c, &s.TickCount)
}

// getSilentTicks includes the silence toward earlier leaders, unless the follower has answered this one.
func (f *follower) getSilentTicks() int {
	if f.acknowledgedSendTime != 0 {
		return f.unresponsiveTicks
	}
	return f.inheritedSilentTicks + f.unresponsiveTicks
}

func (s *followerSet) inheritSilences(silences []silence) {
	for _, inherited := range silences {
		if inherited.Node != s.env.self {
			s.get(inherited.Node).inheritedSilentTicks = inherited.TickCount
		}
	}
}

// appendSilences omits the silences that are shorter than an election timeout.
func (s *followerSet) appendSilences(silences []silence) []silence {
	for _, f := range s.known {
		if f.getSilentTicks() > s.env.electionTicks && s.log.membership.hasMember(f.node) {
			silences = append(silences, silence{f.node, f.getSilentTicks()})
		}
	}
	return silences
}
