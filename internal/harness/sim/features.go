package sim

import "slices"

// feature is a part of the product that a run either uses or leaves out. Most protocol bugs need two features
// at once, and a feature that is always on can hide a bug, so each seed selects a subset.
type feature string

const (
	featureSharedLocks     feature = "shared locks"
	featureUpgrades        feature = "upgrades"
	featureMultiKeyCalls   feature = "multi-key calls"
	featureTimeouts        feature = "timeouts"
	featureClientCancels   feature = "client cancels"
	featureNoWait          feature = "no-wait calls"
	featureRollbacks       feature = "rollbacks"
	featurePriorities      feature = "priorities"
	featurePipelinedCalls  feature = "pipelined calls"
	featureDeletes         feature = "deletes"
	featureLargeValues     feature = "large values"
	featureCommittedReads  feature = "committed reads"
	featureResumes         feature = "resumes"
	featureOperatorCancels feature = "operator cancels"
	featureOpenLookups     feature = "lookups of open transactions"
	featureSnapshots       feature = "snapshots"
	featureRestores        feature = "restores"
	featureRings           feature = "rings"
	featureSlowHolders     feature = "slow holders"
	// featureEarlyResumes has clients leave healthy nodes during calls, so that no fault excuses a wrong outcome of a resume.
	featureEarlyResumes feature = "early resumes"
	// featureHotRows has enough clients on a few rows for admission control to delay some.
	featureHotRows feature = "hot rows"
	// featureIncrements has pipelined calls increment rows, often near a bound.
	featureIncrements feature = "increments"
	// featureIdempotentCalls adds callers of the unary RunSteps, on rows of their own.
	featureIdempotentCalls feature = "idempotent calls"
	// featureScans replaces some lock calls with scans. plan.drawScans selects it.
	featureScans feature = "scans"
	// featureFeeds adds consumers of the change feed. plan.drawFeeds selects it.
	featureFeeds feature = "change feeds"
	// featureCleanStops allows the fault in which a node issues restart tokens before it exits.
	featureCleanStops feature = "clean stops"
)

// featureOption has the share of the seeds that select a feature. It is lower for those that make a run slower.
type featureOption struct {
	feature
	seedPercent int
}

var featureOptions = []featureOption{
	{featureSharedLocks, 50}, {featureUpgrades, 50}, {featureMultiKeyCalls, 50}, {featureTimeouts, 50},
	{featureClientCancels, 50}, {featureNoWait, 50}, {featureRollbacks, 50}, {featurePriorities, 50},
	{featurePipelinedCalls, 50}, {featureDeletes, 50}, {featureLargeValues, 25}, {featureCommittedReads, 50},
	{featureResumes, 75}, {featureOperatorCancels, 50}, {featureOpenLookups, 50}, {featureSnapshots, 40},
	{featureRestores, 15}, {featureRings, 30}, {featureSlowHolders, 20}, {featureHotRows, 15},
	{featureEarlyResumes, 40}, {featureCleanStops, 75}, {featureIncrements, 60}, {featureIdempotentCalls, 25},
}

// featureSet is in the order of featureOptions.
type featureSet []feature

func drawFeatures(random randomSource) (features featureSet) {
	for _, option := range featureOptions {
		if random.drawBool(option.seedPercent) {
			features = append(features, option.feature)
		}
	}
	return features
}

func (s featureSet) contains(f feature) bool { return slices.Contains(s, f) }

// drawRate returns a percentage from 1 to high, or 0 if s lacks f.
func (s featureSet) drawRate(random randomSource, f feature, high int) int {
	if !s.contains(f) {
		return 0
	}
	return random.drawInt(1, high)
}
