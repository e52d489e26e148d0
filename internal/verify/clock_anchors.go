package verify

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// unbounded stands for an infinite offset. Adding it to a time does not overflow.
const unbounded = maxTime / 2

var anyOffset = interval{-unbounded, unbounded}

// clockAnchor relates the clock of a process or a client host to the reference clock, which times the fault schedule.
type clockAnchor struct {
	// A reading plus shift is the earliest possible reference time. The latest is uncertainty later.
	shift, uncertainty int64
	// group is shared by the clocks whose offsets from each other are known within the tolerance.
	group *clockAnchor
	// links holds bounds on the shift of other clocks minus this one's.
	links map[*clockAnchor]interval
	index int
}

// addOrder notes that causeTime on a was not later than effectTime on effect.
func (a *clockAnchor) addOrder(causeTime int64, effect *clockAnchor, effectTime int64) {
	if a != effect {
		a.addLink(effect, interval{causeTime - effectTime, unbounded})
		effect.addLink(a, interval{-unbounded, effectTime - causeTime})
	}
}

func (a *clockAnchor) addLink(other *clockAnchor, bounds interval) {
	if a.links == nil {
		a.links = make(map[*clockAnchor]interval)
	}
	narrowBounds(a.links, other, bounds)
}

func addBounds(a, b interval) interval {
	sum := anyOffset
	if min(a.start, b.start) > -unbounded {
		sum.start = a.start + b.start
	}
	if max(a.end, b.end) < unbounded {
		sum.end = a.end + b.end
	}
	return sum
}

// orderBounds turns bounds that clock drift has made contradictory into the range that the offset has covered.
func orderBounds(bounds interval) interval {
	return interval{min(bounds.start, bounds.end), max(bounds.start, bounds.end)}
}

// anchorClocks keeps the wall clocks if the records confirm them. Otherwise it trusts
// none, and moves every steady time to the reference clock by causal order alone.
func (v *verifier) anchorClocks(ctx context.Context) error {
	v.survey.hasClockConflict = !v.hasAlignedClocks && v.hasClockConflict()
	if !v.survey.hasClockConflict {
		return nil
	}
	if err := v.linkClocks(ctx); err != nil {
		return err
	}
	clocks := v.listClocks()
	v.anchorReference(clocks)
	for _, root := range clocks {
		if root.group == nil {
			anchorGroup(v.buildGroup(root))
		}
	}
	for _, p := range v.survey.processes {
		p.applyShift()
		if p.uncertainty == unbounded {
			v.survey.uncertainPeriods = append(v.survey.uncertainPeriods, interval{0, maxTime})
		} else if p.uncertainty > 0 {
			v.survey.uncertainPeriods = append(v.survey.uncertainPeriods, interval{p.firstTime, p.lastTime + p.uncertainty})
		}
	}
	return nil
}

// listClocks returns the clocks of the processes, oldest first, and then those of the client hosts.
func (v *verifier) listClocks() (clocks []*clockAnchor) {
	for _, p := range slices.SortedStableFunc(slices.Values(v.survey.processes), func(a, b *process) int {
		return cmp.Compare(a.getFirstTimestamp(), b.getFirstTimestamp())
	}) {
		clocks = append(clocks, &p.clockAnchor)
	}
	for _, host := range v.clients.clocks {
		clocks = append(clocks, &host.clockAnchor)
	}
	for index, clock := range clocks {
		clock.index = index
	}
	return clocks
}

// buildGroup returns root and the ungrouped clocks whose offset from it is known
// within the tolerance, and sets their shifts relative to root.
func (v *verifier) buildGroup(root *clockAnchor) (members []*clockAnchor) {
	for candidates := (map[*clockAnchor]interval{root: {}}); len(candidates) > 0; {
		next := slices.MinFunc(slices.Collect(maps.Keys(candidates)), func(a, b *clockAnchor) int {
			return cmp.Or(cmp.Compare(orderBounds(candidates[a]).getDuration(), orderBounds(candidates[b]).getDuration()),
				cmp.Compare(a.index, b.index))
		})
		bounds := orderBounds(candidates[next])
		if bounds.getDuration() > v.clockTolerance {
			break
		}
		delete(candidates, next)
		next.group = root
		next.shift = (bounds.start + bounds.end) / 2
		members = append(members, next)
		for other, link := range next.links {
			if other.group == nil {
				narrowBounds(candidates, other, addBounds(bounds, link))
			}
		}
	}
	return members
}

// anchorReference takes the first client host as the reference, or else the median of the best-linked process's group.
func (v *verifier) anchorReference(clocks []*clockAnchor) {
	if len(v.clients.clocks) > 0 {
		v.checkScheduleClock(v.buildGroup(&v.clients.clocks[0].clockAnchor)[0])
		return
	}
	members := v.buildGroup(slices.MaxFunc(clocks,
		func(a, b *clockAnchor) int { return cmp.Compare(len(a.links), len(b.links)) }))
	slices.SortFunc(members, func(a, b *clockAnchor) int { return cmp.Compare(a.shift, b.shift) })
	medianShift := members[len(members)/2].shift
	for _, member := range members {
		member.shift -= medianShift
	}
	v.checkScheduleClock(members[0].group)
}

// checkScheduleClock reports a fault schedule that may be timed on the nodes' clocks and not on the reference clock.
func (v *verifier) checkScheduleClock(referenceGroup *clockAnchor) {
	var linked, agreeing []model.NodeID
	for _, p := range v.survey.processes {
		if p.group != referenceGroup {
			continue
		}
		linked = appendUnique(linked, p.node)
		if max(p.shift, -p.shift) <= v.clockTolerance {
			agreeing = appendUnique(agreeing, p.node)
		}
	}
	if len(v.scheduledFaults) == 0 || 2*len(agreeing) > len(linked) {
		return
	}
	v.survey.uncertainPeriods = append(v.survey.uncertainPeriods, interval{0, maxTime})
	for _, promise := range []Promise{P3, P9} {
		v.findings.add(newUnverified(promise, nil,
			"the clock of the fault schedule is unknown: only %d of %d nodes agree with the reference clock within %s",
			len(agreeing), len(linked), time.Duration(v.clockTolerance)))
	}
}

// anchorGroup moves members to the earliest time that their links to earlier groups allow.
func anchorGroup(members []*clockAnchor) {
	bounds := anyOffset
	for _, member := range members {
		for other := range member.links {
			if other.group == nil || other.group == member.group || other.uncertainty == unbounded {
				continue
			}
			earliest := other.shift - member.shift
			bounds = bounds.intersect(addBounds(interval{earliest, earliest + other.uncertainty}, other.links[member]))
		}
	}
	bounds = orderBounds(bounds)
	for _, member := range members {
		member.uncertainty = unbounded
		if bounds.start == -unbounded {
			member.shift += min(0, bounds.end)
			continue
		}
		member.shift += bounds.start
		member.uncertainty = min(bounds.getDuration(), unbounded/2)
	}
}

func (p *process) applyShift() {
	p.steadyOffset += p.shift
	p.firstTime += p.shift
	p.lastTime += p.shift
	if p.closeTime != 0 {
		p.closeTime += p.shift
	}
}

// hasUncertainClock reports whether a process whose clock offset is unknown may have run during period.
func (s *logSurvey) hasUncertainClock(period interval) bool {
	return slices.ContainsFunc(s.uncertainPeriods, period.overlaps)
}
