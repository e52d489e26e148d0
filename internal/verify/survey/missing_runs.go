package survey

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// findMissingRuns finds the runs without a log that a segment header or a transaction ID names.
func (s *Survey) findMissingRuns() {
	firstBegins, maxLead := s.listFirstBegins(), s.getMaxTimestampLead()
	for _, p := range s.Input.Processes {
		previous := p.Streams[0].Segments[0].PreviousIncarnation
		isPrevious := func(other *source.Process) bool { return other.Node == p.Node && other.Incarnation == previous }
		if previous != 0 && !slices.ContainsFunc(s.Input.Processes, isPrevious) {
			s.addLoss(steady.TimestampRange{Last: p.GetFirstTimestamp()}, "node %d: the event log of incarnation %016x is missing", p.Node, previous)
		}
		if s.hasUnloggedSuccessor(p, firstBegins[p.Node], maxLead) {
			s.addLoss(steady.TimestampRange{Last: p.Successor.GetFirstTimestamp()},
				"node %d: the event log of a run after incarnation %016x is missing", p.Node, p.Incarnation)
		}
	}
}

// findMissingLastRuns finds the runs that some node has listed, and that are later than every log of their own node.
// A node without any log counts only while it is a voter, because the lists keep removed nodes.
func (s *Survey) findMissingLastRuns() {
	lastLogged := make(map[model.NodeID]int64)
	for _, p := range s.Input.Processes {
		// Earlier releases listed a run with a time shortly after its incarnation.
		lastLogged[p.Node] = max(p.Incarnation, p.LastTime-p.Shift, p.CloseTime-p.Shift)
	}
	for _, node := range slices.Sorted(maps.Keys(s.Input.LatestStarts)) {
		start := s.Input.LatestStarts[node]
		if loggedTime, hasLog := lastLogged[node]; int64(start) > loggedTime && (hasLog || s.isFinalVoter(node)) {
			s.addLoss(steady.TimestampRange{First: start, Last: steady.MaxTimestamp}, "node %d: the event log of its last run, incarnation %016x, is missing", node, int64(start))
		}
	}
}

// isFinalVoter reports whether node is in the last logged voter list of some shard.
func (s *Survey) isFinalVoter(node model.NodeID) bool {
	for _, timeline := range s.shards {
		if slices.Contains(timeline.findReplicas(steady.Interval{Start: steady.MaxTime, End: steady.MaxTime}).nodes, node) {
			return true
		}
	}
	return false
}

// hasUnloggedSuccessor reports whether a run other than p began its first transaction between the starts of p and p.Successor.
func (s *Survey) hasUnloggedSuccessor(p *source.Process, firstBegins map[uint32]model.Timestamp, maxLead int64) bool {
	var hasRun [model.MaxLoopCount]bool // Earlier releases gave each event loop its own incarnation.
	for coordinator, begin := range firstBegins {
		earliestTime := int64(begin) - maxLead - p.Uncertainty
		switch {
		case p.Successor != nil && int64(begin) >= s.getEarliestTimestamp(p.Successor):
		case p.CloseTime != 0 && earliestTime > p.CloseTime+s.Input.ClockTolerance:
			return true
		case earliestTime > p.Incarnation+p.Shift:
			_, loopIndex := model.SplitCoordinatorID(coordinator)
			if hasRun[loopIndex] {
				return true
			}
			hasRun[loopIndex] = true
		}
	}
	return false
}

// getEarliestTimestamp returns a lower bound of the timestamps that p assigned.
func (s *Survey) getEarliestTimestamp(p *source.Process) int64 {
	return min(p.Incarnation+min(p.Shift, 0), p.FirstTime) - s.Input.ClockTolerance
}

// listFirstBegins returns the begin of each coordinator's first transaction, by node and coordinator ID.
func (s *Survey) listFirstBegins() map[model.NodeID]map[uint32]model.Timestamp {
	firstBegins := make(map[model.NodeID]map[uint32]model.Timestamp)
	for _, segment := range s.Input.ListSegments() {
		for coordinator, begin := range segment.FirstBegins {
			node, _ := model.SplitCoordinatorID(coordinator)
			if firstBegins[node] == nil {
				firstBegins[node] = make(map[uint32]model.Timestamp)
			}
			if first, isKnown := firstBegins[node][coordinator]; !isKnown || begin < first {
				firstBegins[node][coordinator] = begin
			}
		}
	}
	return firstBegins
}

// getMaxTimestampLead returns the most by which the Timestamp of a record exceeds its steady time.
func (s *Survey) getMaxTimestampLead() (maxLead int64) {
	for _, segment := range s.Input.ListSegments() {
		if segment.RecordCount > 0 {
			maxLead = max(maxLead, segment.TimestampOffsets.End-segment.Stream.Process.SteadyOffset)
		}
	}
	return maxLead
}
