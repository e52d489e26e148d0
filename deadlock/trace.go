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

// extendPath returns a copy of path that ends with wait.
func (d *Detector) extendPath(path probePath, wait *waitState) probePath {
	path.members = append(slices.Clip(path.members), d.describeMember(wait))
	return path
}

// storeSegment leaves the path of p with wait, its last member, and starts a new segment.
func (d *Detector) storeSegment(wait *waitState, p *probe) {
	if len(wait.segments) == maxSegmentsPerWait {
		wait.segments = slices.Delete(wait.segments, 0, 1)
	}
	wait.segments = append(wait.segments, pathSegment{originRank: p.originRank, path: p.path})
	p.path = probePath{hasPrevious: true, previous: waitLocation{wait: wait.ID, shard: d.options.Shard}}
}

// continueTrace fetches the next earlier segment of a probe's path, or submits the whole path.
func (d *Detector) continueTrace(t *trace) {
	switch {
	case t.path.hasPrevious:
		d.send(t.path.previous.shard, t)
	case t.isForJump:
		d.sendJump(t.path.members)
	default:
		d.routeCandidate(&candidate{members: t.path.members})
	}
}

func (t *trace) deliver(d *Detector) {
	if wait := d.findWait(t.path.previous.wait); wait != nil {
		for _, segment := range wait.segments {
			if segment.originRank == t.originRank {
				segment.path.members = slices.Concat(segment.path.members, t.path.members)
				d.continueTrace(&trace{originRank: t.originRank, path: segment.path, isForJump: t.isForJump})
				return
			}
		}
	}
	if !t.isForJump {
		d.rejectCandidate(t.path.members)
	}
}
