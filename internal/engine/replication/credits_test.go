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

func TestCreditWaitsForTheLeadersOwnDisk(t *testing.T) {
	c, leader := newIdleCluster(t)
	leader.node.diskDelay = 200 * time.Millisecond
	proposeWithCredit(leader)
	c.runFor(100 * time.Millisecond)
	require.Equal(t, credit.Limit{Node: leader.node.id, Resource: credit.ResourceDisk}, leader.group.FindCreditLimit(1))
	c.runFor(200 * time.Millisecond)
	require.False(t, leader.group.FindCreditLimit(1).IsReached())
}

func TestFailedFollowerStopsCreditOnlyUntilItCountsAsSlow(t *testing.T) {
	c, leader := newIdleCluster(t)
	follower := c.getNode(leader.node.id%3 + 1)
	follower.crash()
	require.Positive(t, proposeWithCredit(leader))
	const stallTimeout = 100 * time.Millisecond
	c.runFor(stallTimeout / 2)
	require.Equal(t, follower.id, leader.group.FindCreditLimit(1).Node)
	c.runFor(stallTimeout)
	for range 40 {
		require.Positive(t, proposeWithCredit(leader))
		c.runFor(50 * time.Millisecond)
	}
	follower.start()
	c.isLoadStopped = false
	c.requireConvergence()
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
