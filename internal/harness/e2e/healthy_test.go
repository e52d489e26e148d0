package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// TestHealthyCluster runs the tests without faults on one cluster, and then verifies its records.
func TestHealthyCluster(t *testing.T) {
	f := startFixture(t, 400)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *fixture)
	}{
		{"CommitAndRollback", testCommitAndRollback},
		{"WaitLimits", testWaitLimits},
		{"NoWaitAfterOwnEnd", testNoWaitAfterOwnEnd},
		{"Cancel", testCancel},
		{"Upgrade", testUpgrade},
		{"SizeLimits", testSizeLimits},
		{"LockCountLimit", testLockCountLimit},
		{"ClosedClientReleasesLocks", testClosedClientReleasesLocks},
		{"BookingLosesToSettlement", testBookingLosesToSettlement},
		{"TwoUpgradersLoseOne", testTwoUpgradersLoseOne},
		{"RingsLoseOneMember", testRingsLoseOneMember},
		{"StepsNeverOverbook", testStepsNeverOverbook},
		{"StepsReturnTheirOwnReads", testStepsReturnTheirOwnReads},
		{"StepsSeeEarlierWrites", testStepsSeeEarlierWrites},
		{"WaitingStepsEndLikeAnyWait", testWaitingStepsEndLikeAnyWait},
		{"RepeatedStepsAddOnce", testRepeatedStepsAddOnce},
		{"InvalidCalls", testInvalidCalls},
		{"InvalidMessages", testInvalidMessages},
		{"HalfClose", testHalfClose},
		{"SlowReader", testSlowReader},
		{"HealthAndReflection", testHealthAndReflection},
		{"ShellScripts", testShellScripts},
		{"ShellInterrupt", testShellInterrupt},
	} {
		t.Run(test.name, func(t *testing.T) {
			// Closing a test's own client rolls back what the test leaves open.
			f.store = connectClient(t, f.loadOptions(t))
			test.run(t, f)
		})
		f.waitForStats(t, func(stats *engine.Stats) bool { return stats.OpenTransactions == 0 && stats.Waiters == 0 })
	}
	require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
	result := clustertest.RunCommand(t, "verify", "--data-dir", f.Directory)
	require.Zero(t, result.ExitStatus, "%s%s", result.Stdout, result.Stderr)
}
