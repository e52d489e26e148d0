package deadlock

import (
	"slices"
)

const maxSegmentsPerWait = 8

// pathSegment is the part of a probe's path that ends with the wait that stores it.
type pathSegment struct {
	originRank Rank
	path       probePath
}

// pathTracer stores the segments of long paths, and collects them into candidate cycles and jumps.
type pathTracer struct {
	env      *environment
	graph    *lockGraph
	declarer *declarer
	retrier  *retrier
}

// extendPath returns a copy of path that ends with wait.
func (g *lockGraph) extendPath(path probePath, wait *waitState) probePath {
	path.members = append(slices.Clip(path.members), g.describeMember(wait))
	return path
}

// storeSegment leaves the path of p with wait, its last member, and starts a new segment.
func (t *pathTracer) storeSegment(wait *waitState, p *probe) {
	if len(wait.segments) == maxSegmentsPerWait {
		wait.segments = slices.Delete(wait.segments, 0, 1)
	}
	wait.segments = append(wait.segments, pathSegment{originRank: p.originRank, path: p.path})
	p.path = probePath{hasPrevious: true, previous: waitLocation{wait: wait.ID, shard: t.env.shard}}
}

// continueTrace fetches the next earlier segment of a probe's path, or submits the whole path.
func (t *pathTracer) continueTrace(request *trace) {
	switch {
	case request.path.hasPrevious:
		t.env.send(request.path.previous.shard, request)
	case request.isForJump:
		t.sendJump(request.path.members)
	default:
		t.declarer.routeCandidate(&candidate{members: request.path.members})
	}
}

func (t *pathTracer) handleTrace(request *trace) {
	if wait := t.graph.findWait(request.path.previous.wait); wait != nil {
		for _, segment := range wait.segments {
			if segment.originRank == request.originRank {
				segment.path.members = slices.Concat(segment.path.members, request.path.members)
				t.continueTrace(&trace{originRank: request.originRank, path: segment.path, isForJump: request.isForJump})
				return
			}
		}
	}
	if !request.isForJump {
		t.retrier.rejectCandidate(request.path.members)
	}
}
