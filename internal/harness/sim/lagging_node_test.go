package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/verify"
)

// startFastLagTest has so many bytes that a disk or link can limit them without exceeding the margin of a bandwidth.
func startFastLagTest(t *testing.T, arguments ...string) *lagTest {
	t.Parallel()
	return startLagTest(t, append(arguments, "--row-bytes 120000 --disk-kib-s 400000")...)
}

func (l *lagTest) requireAvoidanceForLag(t *testing.T, slow *node) {
	require.True(t, l.pollUntil(5*time.Second, slow.loops[0].engine.IsAvoided))
	require.Equal(t, health.Lag, getHealth(slow).Reason)
}

func TestLaggingNodeIsAvoidedAlthoughItWritesMoreThanItsPeers(t *testing.T) {
	for _, seed := range []string{"2", "7", "8"} {
		t.Run(seed, func(t *testing.T) {
			test := startFastLagTest(t, "--seed", seed)
			test.nodes[0].resources.disk.device.bytesPerSecond = 32 << 20
			test.requireAvoidanceForLag(t, test.nodes[0])
		})
	}
}

func TestLaggingNodeIsAvoidedUntilItHasCaughtUp(t *testing.T) {
	test := startFastLagTest(t)
	slow := test.nodes[0]
	slow.resources.disk.device.bytesPerSecond = 32 << 20
	test.requireAvoidanceForLag(t, slow)
	test.runFor(2 * time.Second)
	test.measure(t, 8*time.Second) // This outlasts the first probation.
	require.Greater(t, test.commitRate, 0.9*lagTestRate)
	require.Equal(t, health.Avoided, getHealth(slow).Level)
	require.False(t, slices.Contains(test.listLeaders(), slow))

	slow.resources.disk.device.bytesPerSecond = test.diskBytesPerSecond
	require.True(t, test.pollUntil(20*time.Second, func() bool { return getHealth(slow).Level == health.Healthy }))
	require.Empty(t, test.violations)
}

// crashBesideLaggingNode crashes node 2 when node 1 has been avoided for delay.
func (l *lagTest) crashBesideLaggingNode(t *testing.T, delay time.Duration) {
	l.nodes[0].resources.disk.device.bytesPerSecond = 32 << 20
	l.requireAvoidanceForLag(t, l.nodes[0])
	l.runFor(delay)
	require.Empty(t, l.violations)
	l.faults.crashNode(l.nodes[1])
	l.runFor(6 * time.Second)
}

func TestCyclesAreTimelyIfANodeFailsBesideOneThatIsLeftBehind(t *testing.T) {
	test := startFastLagTest(t)
	test.crashBesideLaggingNode(t, 10*time.Second)
	require.Empty(t, test.violations)
}

func TestCyclesAreTimelyIfANodeFailsBeforeALaggingOneIsReplaced(t *testing.T) {
	test := startFastLagTest(t)
	test.crashBesideLaggingNode(t, 2*time.Second)
	knownissue.ExpectFailure(t, "A node fails while another is avoided and far behind", func(t require.TestingT) {
		require.False(t, slices.ContainsFunc(test.violations, func(violation Violation) bool { return violation.Promise == verify.P3 }))
	})
}

func TestFiveReplicasNeedNoReplacementOfALaggingNode(t *testing.T) {
	test := startFastLagTest(t, "--five-replicas")
	test.crashBesideLaggingNode(t, 4*time.Second)
	require.Empty(t, test.violations)
}

func TestLaggingNodeGetsItsReplicasBackOnceItIsHealthy(t *testing.T) {
	test := startFastLagTest(t)
	test.cluster.Timers.Rebuild = 3 * time.Second
	slow := test.nodes[0]
	countReplicas := func() uint64 { return slow.loops[0].engine.Replication().GetStats().Replicas }
	initialCount := countReplicas()
	slow.resources.disk.device.bytesPerSecond = 32 << 20
	require.True(t, test.pollUntil(12*time.Second, func() bool { return countReplicas() < initialCount/2 }))
	slow.resources.disk.device.bytesPerSecond = test.diskBytesPerSecond
	require.True(t, test.pollUntil(20*time.Second, func() bool { return countReplicas() == initialCount }))
	require.Empty(t, test.violations)
}

func TestSaturatedLinkIsAvoided(t *testing.T) {
	test := startFastLagTest(t)
	setLinkBandwidth(test.nodes[0], 250)
	test.runFor(5 * time.Second)
	test.measure(t, 3*time.Second)
	require.Empty(t, test.violations)
	require.Equal(t, health.Avoided, getHealth(test.nodes[0]).Level)
	require.Greater(t, test.commitRate, 0.9*lagTestRate)
}
