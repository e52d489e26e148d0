package deadlock

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
)

const (
	maxSegmentsPerWait = 8
	// maxTracedMembers bounds the members that each step of a trace decodes and encodes, and the length of a jump.
	maxTracedMembers = 2048
)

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
	case request.isForJump && len(request.path.members) > maxTracedMembers:
	case request.path.hasPrevious:
		if len(request.path.members) > maxTracedMembers {
			request.encodedParts = append(slices.Clip(request.encodedParts), string(codec.Marshal((*memberList)(&request.path.members))))
			request.path.members = nil
		}
		t.env.send(request.path.previous.shard, request)
	case request.isForJump:
		t.sendJump(request.path.members)
	default:
		t.declarer.routeCandidate(&candidate{members: request.listMembers()})
	}
}

type memberList []member

func (l *memberList) Code(c *codec.Codec) { codeMembers(c, (*[]member)(l)) }

// listMembers returns all members that t has collected. A malformed part gives a wrong candidate, which fails at its pins.
func (t *trace) listMembers() []member {
	members := slices.Clip(t.path.members)
	for _, encoded := range slices.Backward(t.encodedParts) {
		var part memberList
		if codec.Unmarshal([]byte(encoded), &part) == nil {
			members = append(members, part...)
		}
	}
	return members
}

func (t *pathTracer) handleTrace(request *trace) {
	if wait := t.graph.findWait(request.path.previous.wait); wait != nil {
		for _, segment := range wait.segments {
			if segment.originRank == request.originRank {
				segment.path.members = slices.Concat(segment.path.members, request.path.members)
				t.continueTrace(&trace{originRank: request.originRank, path: segment.path, isForJump: request.isForJump, encodedParts: request.encodedParts})
				return
			}
		}
	}
	if !request.isForJump {
		t.retrier.rejectCandidate(request.listMembers())
	}
}
