package findings

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// groupKey is what the findings of one likely cause share.
type groupKey struct {
	findingClass
	format, symptom, faultKinds, timing string
}

// groupSet counts findings by likely cause, without retaining them.
type groupSet map[groupKey]*report.Group

func (s groupSet) addFinding(f *Finding, faults []history.Fault) {
	var startTime time.Time
	if f.startTimestamp != 0 {
		startTime = time.Unix(0, int64(f.startTimestamp)).UTC()
	}
	kinds, timing := describePrecedingFaults(faults, startTime)
	key := groupKey{findingClass{f.Promise, f.Severity}, f.format, f.Symptom, strings.Join(kinds, ","), timing}
	group := s[key]
	if group == nil {
		group = &report.Group{Promise: f.Promise, Symptom: f.Symptom, FaultKinds: kinds, Timing: timing}
		s[key] = group
	}
	if group.Count == 0 || cmp.Or(startTime.Compare(group.FirstTime), cmp.Compare(f.Message, group.Example)) < 0 {
		group.FirstTime, group.Example = startTime, f.Message
	}
	if startTime.After(group.LastTime) {
		group.LastTime = startTime
	}
	group.Count++
}

// listGroups returns the groups of one severity by promise, the largest first.
func (s groupSet) listGroups(selected severity) []report.Group {
	groups := []report.Group{}
	for key, group := range s {
		if key.severity == selected {
			groups = append(groups, *group)
		}
	}
	slices.SortFunc(groups, func(a, b report.Group) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(b.Count, a.Count), a.FirstTime.Compare(b.FirstTime), cmp.Compare(a.Example, b.Example))
	})
	return groups
}

// describePrecedingFaults selects, among the faults that began by at, the one that ends last. It returns the sorted kinds
// of that fault and of those that overlap it, and the Group.Timing of at.
func describePrecedingFaults(faults []history.Fault, at time.Time) (kinds []string, timing string) {
	begun := slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool { return f.StartTime > at.UnixMicro() })
	if len(begun) == 0 {
		return []string{}, ""
	}
	nearest := slices.MaxFunc(begun, func(a, b history.Fault) int { return cmp.Compare(a.GetInterval().End, b.GetInterval().End) }).GetInterval()
	switch delay := time.Duration(at.UnixNano() - nearest.End); {
	case delay <= 0:
		timing = "during"
	case delay <= 2*time.Second:
		timing = "0-2s after"
	case delay <= 5*time.Second:
		timing = "2-5s after"
	case delay <= 30*time.Second:
		timing = "5-30s after"
	default:
		return []string{}, ""
	}
	overlapping := make(map[string]bool)
	for _, f := range begun {
		if f.GetInterval().Overlaps(nearest) {
			overlapping[f.Kind] = true
		}
	}
	return slices.Sorted(maps.Keys(overlapping)), timing
}
