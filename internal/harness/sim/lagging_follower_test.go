package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// lagTest offers a fixed rate to five nodes, of whose disks it takes about two thirds.
type lagTest struct {
	*loadTraffic
	diskBytesPerSecond int64
	// These are from the last call of measure. meanLag is that of the node with the highest, except an avoided one.
	meanLag    time.Duration
	commitRate float64
}

const lagTestRate = 400

func startLagTest(t *testing.T, arguments ...string) *lagTest {
	load := parseLoadCase(t, "--limit disks --row-bytes 8000 --target-rate 600 --nodes 5 --shards 20 --loops 1 --cycle-rate 20 --compaction-percent 0 "+
		strings.Join(arguments, " "))
	test := &lagTest{loadTraffic: load.newWorld(Options{}).startLoadTraffic(&load)}
	test.diskBytesPerSecond = test.nodes[0].resources.disk.device.bytesPerSecond
	test.startArrivals(lagTestRate, test.startFloodTransaction)
	test.runFor(2 * time.Second)
	return test
}

// measure runs for duration, and returns the latencies of the transactions and the cycles that have arrived in it.
func (l *lagTest) measure(t *testing.T, duration time.Duration) (transactions, cycles Latencies) {
	period := interval{l.now, l.now + duration}
	const step = 50 * time.Millisecond
	lagSums := map[*eventLoop]time.Duration{}
	for l.meanLag = 0; l.now < period.end; l.runFor(step) {
		for loop := range l.listLoops {
			if !loop.engine.IsAvoided() {
				lagSums[loop] += loop.engine.Replication().GetLag()
				l.meanLag = max(l.meanLag, lagSums[loop]/(duration/step))
			}
		}
	}
	transactions, cycles = summarizeLatencies(l.flood.samples, period, loadSample.getTotalLatency), summarizeLatencies(l.cycles, period, loadSample.getTotalLatency)
	l.commitRate = float64(countOutcomes(l.flood.samples, period, model.OutcomeCommitted)) / duration.Seconds()
	t.Logf("%.0f commits a second, p99 %v; longest cycle %v; mean lag %v", l.commitRate, transactions.P99, cycles.Max, l.meanLag)
	return transactions, cycles
}

func (l *lagTest) listSlowdowns() map[string]func(n *node) (heal func()) {
	return map[string]func(n *node) (heal func()){
		"disk": func(n *node) func() {
			n.resources.disk.device.bytesPerSecond = l.diskBytesPerSecond * 2 / 5
			return func() { n.resources.disk.device.bytesPerSecond = l.diskBytesPerSecond }
		},
		"link": func(n *node) func() {
			setLinkBandwidth(n, 30)
			return func() { setLinkBandwidth(n, 2000) }
		},
		"cpu": func(n *node) func() {
			n.extraCPUPercent = 4000
			return func() { n.extraCPUPercent = 0 }
		},
	}
}

// requireTimelyCyclesAfterACrash relies on the check of P3 in startLoadTraffic.
func (l *lagTest) requireTimelyCyclesAfterACrash(t *testing.T) {
	require.Empty(t, l.violations)
	// The clients of a load assume that there is no fault. The crash may end only a victim that is open at that time.
	var lossPrefixes []string
	for txn := range l.flood.oracle.admissionTimes {
		if l.locks.victims[txn] != nil {
			lossPrefixes = append(lossPrefixes, fmt.Sprint(txn, " ended as LOCK_LOST; its abort record exists: true"))
		} else { // The resolver may be about to record it.
			lossPrefixes = append(lossPrefixes, fmt.Sprint(txn, " of class cycle ended as LOCK_LOST"))
		}
	}
	l.faults.crashNode(l.nodes[1])
	_, cycles := l.measure(t, 3*time.Second)
	require.NotZero(t, cycles.Count)
	for _, violation := range l.violations {
		require.True(t, slices.ContainsFunc(lossPrefixes, func(prefix string) bool { return strings.HasPrefix(violation.Message, prefix) }), violation)
	}
	knownissue.ExpectIntermittentFailure(t, "A victim gets LOCK_LOST if its resolver fails just after the decision", func(t require.TestingT) {
		require.Empty(t, l.violations)
	})
}

// Each shard could commit faster without one of its members.
func TestEvenOverloadLeavesNoMemberBehind(t *testing.T) {
	t.Parallel()
	test := startLagTest(t)
	test.startArrivals(2*lagTestRate, test.startFloodTransaction)
	test.runFor(4 * time.Second)
	test.measure(t, 4*time.Second)
	assert.Less(t, test.meanLag, credit.MaxLag*3/2)
	assert.Zero(t, test.sumReplicationStats().RetainedEntriesAppended)
	test.requireTimelyCyclesAfterACrash(t)
}

func TestLagOfASlowNodeIsBoundedWhenAnotherDies(t *testing.T) {
	t.Parallel()
	for name := range new(lagTest).listSlowdowns() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := startLagTest(t)
			test.listSlowdowns()[name](test.nodes[0])
			test.runFor(3 * time.Second)
			test.measure(t, 3*time.Second)
			// This is the highest estimate of any sender, and a checkpoint briefly takes most of a slow disk. Unbounded, it would be 3 s.
			assert.Less(t, test.meanLag, 3*credit.MaxLag)
			test.requireTimelyCyclesAfterACrash(t)
		})
	}
}

func TestSlownessThatMovesCostsLittle(t *testing.T) {
	t.Parallel()
	for name := range new(lagTest).listSlowdowns() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := startLagTest(t)
			slowDown := test.listSlowdowns()[name]
			for index := range 20 {
				test.schedule(time.Duration(index)*400*time.Millisecond, func() { test.schedule(400*time.Millisecond, slowDown(test.nodes[index%5])) })
			}
			test.measure(t, 8*time.Second)
			assert.Greater(t, test.commitRate, lagTestRate*map[string]float64{"disk": 0.95, "cpu": 0.95, "link": 0.6}[name])
			require.Empty(t, test.violations)
		})
	}
}

func TestShortStallsOfADiskDelayNoCommit(t *testing.T) {
	t.Parallel()
	test := startLagTest(t)
	normal, _ := test.measure(t, 4*time.Second)
	test.faults.repeatFault(250*time.Millisecond, time.Second, func() func() {
		// The simulated event log has a buffer of only a few records, so it is left out.
		test.nodes[0].disk.SetStalled(true)
		return func() { test.nodes[0].disk.SetStalled(false) }
	})
	stalled, _ := test.measure(t, 6*time.Second)
	require.Less(t, stalled.P99, 2*normal.P99)
	require.Empty(t, test.violations)
}

// A busy host delays a machine's syncs whatever their size, so a smaller window only lowers its rate.
func TestErraticSyncsDoNotLimitTheRate(t *testing.T) {
	t.Parallel()
	for name, stolenPercents := range map[string][]int{"one node": {0}, "three nodes with steal time": {50, 50, 50}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := startLagTest(t, "--row-bytes 24000 --disk-kib-s 400000")
			for index, percent := range stolenPercents {
				n := test.nodes[index]
				n.stolenPercent = percent
				test.startArrivals(200, func() { n.extraDiskLatency = max(test.random.drawDuration(60*time.Millisecond)-5*time.Millisecond, 0) })
			}
			test.runFor(3 * time.Second)
			test.measure(t, 4*time.Second)
			assert.Greater(t, test.commitRate, 0.9*lagTestRate)
			require.Empty(t, test.violations)
		})
	}
}
