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

// storeSegment leaves the path of p with wait, its last member, and starts a new segment.
func (d *Detector) storeSegment(wait *waitState, p *probe) {
	if len(wait.segments) == maxSegmentsPerWait {
		wait.segments = slices.Delete(wait.segments, 0, 1)
	}
	wait.segments = append(wait.segments, pathSegment{originRank: p.originRank, path: p.path})
	p.path = probePath{hasPrevious: true, previous: waitLocation{wait: wait.ID, shard: d.options.Shard}}
	p.isTrailing = false
}

// continueTrace fetches the next earlier segment of a returned probe's path, or submits the whole cycle.
func (d *Detector) continueTrace(t *trace) {
	if t.path.hasPrevious {
		d.send(t.path.previous.shard, t)
	} else {
		d.submitCandidate(t.path.members, t.originRank+Rank(len(t.path.members)))
	}
}

func (t *trace) deliver(d *Detector) {
	if wait := d.findWait(t.path.previous.wait); wait != nil {
		for _, segment := range wait.segments {
			if segment.originRank == t.originRank {
				segment.path.members = slices.Concat(segment.path.members, t.path.members)
				d.continueTrace(&trace{originRank: t.originRank, path: segment.path})
				return
			}
		}
	}
	d.rejectCandidate(t.path.members)
}
