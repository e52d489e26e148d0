package deadlocktest

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/edgechase/edgechase/deadlock"
)

const (
	conformanceShardCount = 4
	// breakDeadline is the time within which every cycle must be broken.
	breakDeadline = 2 * time.Second
)

// check is one test of the suite.
type check struct {
	name string
	// findMissingFeature, if set, names an interface that the check needs and shard lacks, or returns "".
	findMissingFeature func(shard Shard) string
	run                func(Factory) error
}

var checks = []check{
	{"EdgesMatchTheLockTable", nil, checkEdges},
	{"RingLosesItsLowestMember", nil, checkRings},
	{"SlowChainLosesNobody", nil, checkSlowChain},
	{"GrantCarriesFloor", nil, repeatForSeeds(checkHandoff)},
	{"PinsDeferRelease", nil, func(factory Factory) error { return checkPins(factory, (*Cluster).End) }},
	{"FencesSurviveRestart", nil, func(factory Factory) error { return checkFences(factory, deadlock.Exclusive) }},
	{"PinsDeferTimeout", findMissing[TimeoutShard], func(factory Factory) error { return checkPins(factory, (*Cluster).ExpireWait) }},
	{"TimeoutCarriesFloor", findMissing[TimeoutShard], repeatForSeeds(checkTimeoutFloor)},
	{"SharedLocksGiveAnEdgePerHolder", findMissing[SharedShard], checkSharedHolders},
	{"ReaderBehindQueuedWriter", findMissing[SharedShard], repeatForSeeds(checkLateReader)},
	{"Upgrades", findMissing[SharedShard], checkUpgrades},
	{"UpgradersNeedAProbe", findMissing[SharedShard], checkUpgradersNeedProbe},
	{"FencesCoverSharedLocks", findMissing[SharedShard], func(factory Factory) error { return checkFences(factory, deadlock.Shared) }},
	{"RandomTransactionsAllEnd", nil, repeatForSeeds(checkRandomTransactions)},
	{"DenseGraphsKeepTheMessageBound", findMissing[SharedShard], checkDenseGraphs},
}

// RunConformance checks the lock manager that factory builds, with one subtest per check.
func RunConformance(t *testing.T, factory Factory) {
	t.Helper()
	for _, check := range checks {
		t.Run(check.name, func(t *testing.T) {
			if missing := check.getMissingFeature(factory); missing != "" {
				t.Skip("the Shard does not implement", missing)
			}
			if err := check.run(factory); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// CheckConformance is RunConformance that returns the first failure.
func CheckConformance(factory Factory) error {
	for _, check := range checks {
		if check.getMissingFeature(factory) != "" {
			continue
		}
		if err := check.run(factory); err != nil {
			return fmt.Errorf("%s: %w", check.name, err)
		}
	}
	return nil
}

func (c check) getMissingFeature(factory Factory) string {
	if c.findMissingFeature == nil {
		return ""
	}
	return c.findMissingFeature(NewCluster(factory, 1, 0).Shards[0])
}

func findMissing[Feature any](shard Shard) string {
	if _, isImplemented := shard.(Feature); isImplemented {
		return ""
	}
	return reflect.TypeFor[Feature]().Name()
}

// repeatForSeeds is for a check whose power depends on random ranks or requests.
func repeatForSeeds(run func(c *Cluster, seed uint64) error) func(Factory) error {
	const seedCount = 64
	return func(factory Factory) error {
		for seed := range uint64(seedCount) {
			if err := run(NewCluster(factory, conformanceShardCount, seed), seed); err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
		}
		return nil
	}
}
