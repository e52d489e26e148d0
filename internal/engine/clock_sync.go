package engine

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// clockPeerCount nodes are queried per clockQueryInterval, whatever the size of the cluster.
	clockPeerCount     = 4
	clockQueryInterval = time.Second
	maxClockReadingAge = 3 * clockQueryInterval
)

// clockSync sets the loop's reference time to the median of this node's wall clock and those of a few others.
// Without any other reading, the last reference time continues on the monotonic clock.
type clockSync struct {
	context *loop.Context
	cluster *config.Cluster
	// hasSoleVoter reports whether a shard on this loop can serve without another node.
	hasSoleVoter func() bool

	readings []peerClock
	// skippedPeerCount shifts the queries past nodes that do not answer.
	skippedPeerCount int
	isWallClockWrong bool
	// onClusterTime is called once, when the loop first has a cluster time.
	onClusterTime func()
}

// peerClock is the last reading of one other node.
type peerClock struct {
	node       model.NodeID
	wallTime   int64
	receivedAt time.Duration
}

func startClockSync(options Options, replicas *replication.Host) *clockSync {
	s := &clockSync{context: options.Context, cluster: options.Cluster, onClusterTime: options.OnClusterTime}
	s.hasSoleVoter = func() bool {
		return slices.ContainsFunc(replicas.GetReplicaStatuses(), func(status replication.ReplicaStatus) bool {
			return slices.Equal(status.Voters, []model.NodeID{s.context.Node})
		})
	}
	s.queryPeers()
	s.context.SchedulePeriodic(clockQueryInterval, func() {
		s.deleteOldReadings()
		if len(s.readings) < 2 { // two clocks cannot show which of them is wrong
			s.skippedPeerCount += clockPeerCount
		}
		s.queryPeers()
	})
	return s
}

func (s *clockSync) deleteOldReadings() {
	s.readings = slices.DeleteFunc(s.readings, func(reading peerClock) bool {
		return s.context.Now()-reading.receivedAt > maxClockReadingAge
	})
}

// queryPeers asks the nodes that follow this one in the node list.
func (s *clockSync) queryPeers() {
	nodes := s.cluster.Nodes
	peerCount := len(nodes) - 1
	ownIndex := slices.IndexFunc(nodes, func(node config.Node) bool { return node.ID == s.context.Node })
	for index := range min(peerCount, clockPeerCount) {
		distance := 1 + (s.skippedPeerCount+index)%peerCount
		s.context.QueryClock(nodes[(ownIndex+distance)%len(nodes)].ID)
	}
	if !s.context.HasClusterTime() && (peerCount == 0 || s.hasSoleVoter()) {
		s.trustWallClock()
		s.context.Send(s.context.Node, wire.RouteAllLoops, &wire.ClockReading{}) // for the loops without replicas
	}
}

func (s *clockSync) handleLinkReset(peer model.NodeID) {
	if len(s.readings) < 2 && peer != s.context.Node {
		s.context.QueryClock(peer)
	}
}

func (s *clockSync) handleReading(from model.NodeID, sourceLoop uint8, reading *wire.ClockReading) {
	if from == s.context.Node {
		s.trustWallClock()
		return
	}
	if reading.IsQuery {
		s.context.SendOnLane(from, wire.LaneControl, wire.Route(sourceLoop), &wire.ClockReading{WallTime: s.context.WallTime(), QueryTime: reading.QueryTime})
	}
	s.deleteOldReadings()
	s.readings = slices.DeleteFunc(s.readings, func(earlier peerClock) bool { return earlier.node == from })
	s.readings = append(s.readings, peerClock{from, reading.WallTime, s.context.Now()})
	s.context.SetReferenceTime(s.computeMedian())
	s.reportClusterTime()
}

func (s *clockSync) trustWallClock() {
	if !s.context.HasClusterTime() {
		s.context.TrustWallClock()
		s.reportClusterTime()
	}
}

// computeMedian ignores the delay of the readings, which can only make the result too early.
func (s *clockSync) computeMedian() int64 {
	times := []int64{s.context.WallTime()}
	for _, reading := range s.readings {
		times = append(times, reading.wallTime+int64(s.context.Now()-reading.receivedAt))
	}
	slices.Sort(times)
	// Of two middle values, take the nearer to the hybrid logical clock. That clock has followed
	// earlier medians, and is behind both after an outage, so a clock that is ahead never wins.
	lower, upper := times[(len(times)-1)/2], times[len(times)/2]
	if timestamp := int64(s.context.NextTimestamp()); upper-timestamp < timestamp-lower {
		return upper
	}
	return lower
}

func (s *clockSync) reportClusterTime() {
	offset := time.Duration(s.context.WallTime() - s.context.GetClusterTime())
	if offset != 0 && !s.isWallClockWrong && s.context.LoopIndex == 0 {
		s.context.Logger.Warn("wall clock differs from those of other nodes, and is ignored", "offset", offset)
	}
	s.isWallClockWrong = offset != 0
	if callback := s.onClusterTime; callback != nil {
		s.onClusterTime = nil
		callback()
	}
}
