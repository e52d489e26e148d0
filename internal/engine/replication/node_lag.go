package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
)

// lagWindowTicks is the period over which a lagTrend compares a follower's lag.
const lagWindowTicks = 10

// maxAvoidanceGapTicks joins the avoidances of a node that relapses at once, or that is briefly silent.
const maxAvoidanceGapTicks = 50

// lagTrend finds a follower that is left behind, and does not catch up. After another replica's failure, its shard would wait for all that lag.
type lagTrend struct {
	tickCount int
	// The follower held startIndex at the start of the window, and lacked startLag entries.
	startIndex, startLag uint64
	// isStuck means that it has acknowledged entries or needed a copy in the last window, but lacks some from before it,
	// and has cut its lag by less than a twentieth.
	// One without any progress may be frozen briefly, and is replaced only after Timers.Rebuild.
	isStuck bool
}

func (t *lagTrend) runTick(f *follower, commitIndex uint64) {
	if f.health != health.Avoided || f.isCaughtUp || !f.isResponsive() {
		*t = lagTrend{}
		return
	}
	if t.tickCount%lagWindowTicks == 0 {
		lag := commitIndex - f.matchIndex
		isWorking, isFarBehind := f.matchIndex > t.startIndex || f.isBehindLog, f.matchIndex < t.startIndex+t.startLag
		t.isStuck = isWorking && isFarBehind && lag > t.startLag-t.startLag/20
		t.startIndex, t.startLag = f.matchIndex, lag
	}
	t.tickCount++
}

// avoidancePeriods has the last period in which the leaders of a Host have seen each node avoided. It outlasts the moves of single leaders.
type avoidancePeriods map[model.NodeID]struct{ startTick, endTick int }

func (p *avoidancePeriods) recordFollower(f *follower, tickCount int) {
	if f.health != health.Avoided || !f.isResponsive() {
		return
	}
	if *p == nil {
		*p = avoidancePeriods{}
	}
	period, isKnown := (*p)[f.node]
	if !isKnown || tickCount > period.endTick+maxAvoidanceGapTicks {
		period.startTick = tickCount
	}
	period.endTick = tickCount
	(*p)[f.node] = period
}

func (p *avoidancePeriods) countTicks(node model.NodeID) int {
	return (*p)[node].endTick - (*p)[node].startTick
}

// lagReports has the latest heartbeatFields.Lag from each leader's node, for this tick and for the previous one.
type lagReports struct {
	current, previous map[model.NodeID]time.Duration
}

func newLagReports() lagReports {
	return lagReports{map[model.NodeID]time.Duration{}, map[model.NodeID]time.Duration{}}
}

func (r *lagReports) add(from model.NodeID, lag time.Duration) {
	r.current[from] = max(r.current[from], lag)
}

func (r *lagReports) runTick() {
	r.current, r.previous = r.previous, r.current
	clear(r.current)
}

func (r *lagReports) listLags() []time.Duration {
	lags := maps.Clone(r.previous)
	for node, lag := range r.current {
		lags[node] = max(lags[node], lag)
	}
	return slices.Collect(maps.Values(lags))
}

// GetLag returns the time that this node needs to sync the entries that it lacks, according to the leaders of the Host's shards.
// From credit.MaxLag on they slow down for it, unless it is avoided or has just returned.
func (h *Host) GetLag() time.Duration { return slices.Max(append(h.env.reportedLags.listLags(), 0)) }

// GetAttributedLag returns the lag that this node has behind most of its leaders, or that most of its followers have behind it.
// One slow node cannot raise it for its peers, so it shows this node's own disk or link.
func (h *Host) GetAttributedLag() time.Duration {
	var followerLags []time.Duration
	for node, budget := range h.env.credits.budgets {
		if node != h.env.self && !budget.IsSilent() {
			followerLags = append(followerLags, budget.GetLag())
		}
	}
	return max(findMajorityLag(h.env.reportedLags.listLags()), findMajorityLag(followerLags))
}

// findMajorityLag returns the highest value that most of lags, and at least two, reach. It sorts them.
func findMajorityLag(lags []time.Duration) time.Duration {
	if len(lags) < 2 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}
