package deadlock_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/timers"
)

// sharedLockHost has one lock with many holders. It counts calls, and completes no sync, so no pin request is answered.
type sharedLockHost struct {
	deadlock.Host
	detector *deadlock.Detector
	holders  []deadlock.TxnID
	now      time.Duration
	timers   timers.Queue

	// sweepDelay is the delay of each sweep message.
	sweepDelay time.Duration

	edgeCount, probeCount, sweepMessageCount int
	// maxProbeBatch is the most probes that one callback has sent.
	maxProbeBatch int
	pinnedVictims map[deadlock.TxnID]bool
}

func newSharedLockHost(t *testing.T, holderCount uint64) *sharedLockHost {
	host := &sharedLockHost{now: time.Hour, sweepDelay: time.Microsecond, pinnedVictims: map[deadlock.TxnID]bool{}}
	for sequence := range holderCount {
		host.holders = append(host.holders, deadlock.TxnID{Sequence: sequence})
	}
	host.detector = newDetector(t, host)
	return host
}

func (h *sharedLockHost) Now() time.Duration                 { return h.now }
func (h *sharedLockHost) SendToCoordinator(deadlock.Message) { h.probeCount++ }

func (h *sharedLockHost) SendToShard(_ deadlock.ShardID, message deadlock.Message) {
	delay := time.Microsecond
	if message.IsProbe() {
		h.sweepMessageCount++
		delay = h.sweepDelay
	}
	h.Schedule(delay, func() { h.detector.HandleMessage(message) })
}

func (*sharedLockHost) GetLeaseExpiry() time.Duration                       { return math.MaxInt64 }
func (*sharedLockHost) SyncRecords(deadlock.Timestamp, func())              {}
func (*sharedLockHost) RecordUnpin(deadlock.AttemptID, time.Duration, bool) {}

// RecordPin relies on the victim order, in which the larger of two IDs loses.
func (h *sharedLockHost) RecordPin(_ deadlock.AttemptID, waiter deadlock.WaitID, holder deadlock.TxnID, _ time.Duration) {
	if waiter.Txn.Compare(holder) > 0 {
		h.pinnedVictims[waiter.Txn] = true
	}
}

func (h *sharedLockHost) Schedule(delay time.Duration, callback func()) {
	h.timers.Schedule(h.now+delay, func() {
		earlierCount := h.probeCount
		callback()
		h.maxProbeBatch = max(h.maxProbeBatch, h.probeCount-earlierCount)
	})
}

func (h *sharedLockHost) AppendHolders(holders []deadlock.TxnID, _ string) []deadlock.TxnID {
	return append(holders, h.holders...)
}

func (*sharedLockHost) HoldsLocks(deadlock.TxnID) bool { return true }

func (h *sharedLockHost) DescribeEdge(deadlock.WaitID, deadlock.TxnID) (deadlock.CertificateEdge, bool) {
	h.edgeCount++
	return deadlock.CertificateEdge{}, true
}

func (h *sharedLockHost) runFor(duration time.Duration) {
	end := h.now + duration
	for h.timers.GetNextDeadline() <= end {
		h.now = h.timers.GetNextDeadline()
		h.timers.Run(h.now)
	}
	h.now = end
}

// addWait queues a request whose floor forces the lock to rise.
func (h *sharedLockHost) addWait(txn deadlock.TxnID, isUpgrade bool) {
	h.Schedule(0, func() {
		h.detector.AddWait(deadlock.Wait{
			ID: deadlock.WaitID{Txn: txn, Request: 2}, Key: "row", IsUpgrade: isUpgrade,
			QueuedAt: deadlock.Timestamp(h.now), Floor: h.detector.GetGrantFloor("row"),
		})
	})
}

// No pin request is answered, so this also shows that unfinished resolutions do not block the others.
func TestBurstOfUpgradersCostsLinearWork(t *testing.T) {
	const upgraderCount = 1000
	host := newSharedLockHost(t, upgraderCount)
	for _, txn := range host.holders {
		host.addWait(txn, true)
	}
	host.runFor(10 * time.Millisecond)
	require.LessOrEqual(t, len(host.pinnedVictims), upgraderCount/8, "resolutions are not paced")
	host.runFor(5 * makeValidOptions().PinDuration)
	require.Equal(t, upgraderCount-1, len(host.pinnedVictims))
	require.LessOrEqual(t, host.edgeCount, 2*3*upgraderCount, "the two edges of a pair are checked by its probe, and by the pins of two attempts")
	require.LessOrEqual(t, host.probeCount, 2*upgraderCount)
}

func TestProbesOfOneLockStayWithinTheirBound(t *testing.T) {
	const holderCount, eventCount, eventInterval = 3000, 1000, time.Millisecond
	// The budget allows 10 fan-outs per second, and Repair 20.
	const maxFanOuts = 22
	for name, injectEvent := range map[string]func(*sharedLockHost, deadlock.TxnID){
		"new waits": func(host *sharedLockHost, txn deadlock.TxnID) { host.addWait(txn, false) },
		"canceled waits": func(host *sharedLockHost, txn deadlock.TxnID) {
			host.detector.RemoveWait(deadlock.TxnID{Sequence: txn.Sequence - 1})
			host.addWait(txn, false)
		},
		"repairs": func(host *sharedLockHost, _ deadlock.TxnID) { host.detector.Repair() },
	} {
		t.Run(name, func(t *testing.T) {
			host := newSharedLockHost(t, holderCount)
			host.addWait(deadlock.TxnID{Sequence: holderCount}, false)
			for index := range uint64(eventCount) {
				host.runFor(eventInterval)
				injectEvent(host, deadlock.TxnID{Sequence: holderCount + 1 + index})
			}
			require.LessOrEqual(t, host.probeCount, maxFanOuts*holderCount)
			require.LessOrEqual(t, host.maxProbeBatch, 256)

			earlierCount := host.probeCount
			host.runFor(time.Minute)
			require.Equal(t, holderCount, host.probeCount-earlierCount, "the last event needs exactly one fan-out")
		})
	}
}

func TestLockThatStaysWithinItsRateStillSweeps(t *testing.T) {
	const holderCount = 100
	host := newSharedLockHost(t, holderCount)
	for index := range uint64(4) {
		require.Zero(t, host.sweepMessageCount)
		host.addWait(deadlock.TxnID{Sequence: holderCount + index}, false)
		host.runFor(time.Second)
	}
	require.Positive(t, host.sweepMessageCount)
}

func TestLockResumesLateIfItsSweepsTimeOut(t *testing.T) {
	const holderCount = 200
	host := newSharedLockHost(t, holderCount)
	host.sweepDelay = time.Hour
	host.addWait(deadlock.TxnID{Sequence: holderCount}, false)
	host.addWait(deadlock.TxnID{Sequence: holderCount + 1}, false)
	host.runFor(1500 * time.Millisecond)
	require.Zero(t, host.probeCount, "the lock added probes to the backlog")
	host.runFor(time.Minute)
	require.Equal(t, holderCount, host.probeCount, "the lock did not send the probe that it had withheld")
}
