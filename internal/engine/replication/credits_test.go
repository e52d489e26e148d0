package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
)

const creditTestEntryBytes = 16 << 10

// proposeWithCredit proposes entries until the credit ends, and returns their size.
func proposeWithCredit(leader *testMachine) (byteCount int) {
	leader.node.runInput(func() {
		for !leader.group.FindCreditLimit(creditTestEntryBytes).IsReached() {
			leader.group.ReserveCredit(creditTestEntryBytes)
			leader.proposePaddedEntry(creditTestEntryBytes)
			byteCount += creditTestEntryBytes
		}
	})
	return byteCount
}

func newIdleCluster(t *testing.T) (*testCluster, *testMachine) {
	t.Helper()
	c := newSettledCluster(t, 1, 3, 1)
	c.isLoadStopped, c.networkJitter = true, 0
	c.runFor(time.Second)
	return c, c.findServingMachine(0)
}

func TestEntriesWithoutCreditCommitInOneRoundTripBehindAFullWindow(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	c, leader := newIdleCluster(t)
	c.networkDelay = roundTrip / 2
	log := &leader.node.host.findReplica(0).log
	require.Positive(t, proposeWithCredit(leader))
	leader.node.runInput(func() {
		for range (2 << 20) / creditTestEntryBytes {
			leader.proposePaddedEntry(creditTestEntryBytes)
		}
	})
	lastIndex := log.memory.getLastIndex()
	c.runFor(roundTrip * 3 / 2)
	require.Equal(t, lastIndex, log.getCommitIndex())
}

func TestLeadersOwnDiskLagsOnlyWithinItsBudget(t *testing.T) {
	c, leader := newIdleCluster(t)
	c.writeEntries(creditTestEntryBytes, 2*time.Second)
	leader.node.disk.log.SetStalled(true)
	log := &leader.node.host.findReplica(0).log
	require.EqualValues(t, 1, c.writeEntries(creditTestEntryBytes, 300*time.Millisecond))
	require.Equal(t, log.memory.getLastIndex(), log.getCommitIndex())
	require.Positive(t, log.deferredCount)
	c.writeEntries(creditTestEntryBytes, 300*time.Millisecond)
	require.Equal(t, credit.Limit{Node: leader.node.id, Resource: credit.ResourceFollowerLag}, leader.group.FindCreditLimit(1))
	leader.node.disk.log.SetStalled(false)
	c.runFor(100 * time.Millisecond)
	require.False(t, leader.group.FindCreditLimit(1).IsReached())
	require.Zero(t, log.deferredCount)
}

// Entries that are in the leader's memory only must not count toward a quorum.
func TestLeaderAcknowledgesNoEntryBeforeItsOwnSync(t *testing.T) {
	c, leader := newIdleCluster(t)
	c.writeEntries(creditTestEntryBytes, 2*time.Second)
	leader.node.disk.log.SetStalled(true)
	c.writeEntries(creditTestEntryBytes, 100*time.Millisecond)
	log := &leader.node.host.findReplica(0).log
	commitIndex := log.getCommitIndex()
	c.isolateNode(3)
	c.writeEntries(creditTestEntryBytes, 100*time.Millisecond)
	require.Greater(t, log.memory.getLastIndex(), commitIndex)
	require.Equal(t, commitIndex, log.getCommitIndex())
	leader.node.disk.log.SetStalled(false)
	c.runFor(20 * time.Millisecond)
	require.Equal(t, log.memory.getLastIndex(), log.getCommitIndex())
}

func TestFailedFollowerStopsNoCredit(t *testing.T) {
	c, leader := newIdleCluster(t)
	follower := c.getNode(leader.node.id%3 + 1)
	c.writeEntries(creditTestEntryBytes, 2*time.Second)
	follower.crash()
	require.EqualValues(t, 1, c.writeEntries(creditTestEntryBytes, 5*time.Second))
	follower.start()
	require.EqualValues(t, 1, c.writeEntries(creditTestEntryBytes, 5*time.Second))
	c.isLoadStopped = false
	c.requireConvergence()
}

func TestStallsOfAFollowerStopNoCredit(t *testing.T) {
	c, leader := newIdleCluster(t)
	follower := c.getNode(leader.node.id%3 + 1)
	for _, stall := range []time.Duration{50, 150, 300, 450, 1000} {
		require.EqualValues(t, 1, c.writeEntries(creditTestEntryBytes, 2*time.Second))
		follower.disk.log.SetStalled(true)
		require.EqualValues(t, 1, c.writeEntries(creditTestEntryBytes, stall*time.Millisecond), stall)
		follower.disk.log.SetStalled(false)
	}
}

func TestBacklogOfAnAvoidedFollowerNeedsNoCreditOnceTheOtherFails(t *testing.T) {
	c, leader := newIdleCluster(t)
	slow, healthy := c.getNode(leader.node.id%3+1), c.getNode((leader.node.id+1)%3+1)
	slow.diskDelay = 200 * time.Millisecond
	c.isLoadStopped = false
	c.waitUntil(3*time.Second, func() bool { return slow.health.GetStatus().Level == health.Avoided })
	c.runFor(time.Second)
	stream := leader.node.host.findReplica(0).driver.leadership.streams.get(slow.id)
	c.waitUntil(5*time.Second, func() bool {
		proposeWithCredit(leader)
		return stream.backlogBytes > maxOverdraftBytes/2
	})
	healthy.crash()
	log := &leader.node.host.findReplica(0).log
	lastIndex := log.memory.getLastIndex() + 1
	c.waitUntil(time.Second, func() bool { return log.getCommitIndex() >= lastIndex })
}
