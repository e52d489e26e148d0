package deadlock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
)

// syncRecorder is one shard on which transaction N holds the key with byte N, and
// records its wait at timestamp N. It delivers only probes, so nothing is pinned.
type syncRecorder struct {
	deadlock.Host
	detector *deadlock.Detector
	txns     [4]deadlock.Transaction
	pending  []func()
	synced   []deadlock.Timestamp
}

func newSyncRecorder(t *testing.T) *syncRecorder {
	host := new(syncRecorder)
	host.detector = newDetector(t, host)
	return host
}

func (*syncRecorder) Now() time.Duration { return 0 }

func (h *syncRecorder) SendToCoordinator(message deadlock.Message) {
	h.txns[message.GetTxn().Sequence].HandleMessage(message, h.SendToShard)
}

func (h *syncRecorder) Schedule(delay time.Duration, callback func()) {
	if delay < time.Millisecond {
		h.pending = append(h.pending, callback)
	}
}

func (h *syncRecorder) SendToShard(_ deadlock.ShardID, message deadlock.Message) {
	if message.IsProbe() {
		h.pending = append(h.pending, func() { h.detector.HandleMessage(message) })
	}
}

func (*syncRecorder) AppendHolders(holders []deadlock.TxnID, key string) []deadlock.TxnID {
	return append(holders, deadlock.TxnID{Sequence: uint64(key[0])})
}

func (*syncRecorder) DescribeEdge(waiter deadlock.WaitID, _ deadlock.TxnID) (deadlock.CertificateEdge, bool) {
	return deadlock.CertificateEdge{WaitedAt: deadlock.Timestamp(waiter.Txn.Sequence)}, true
}

func (h *syncRecorder) SyncRecords(through deadlock.Timestamp, _ func()) {
	h.synced = append(h.synced, through)
}

func (h *syncRecorder) addWait(waiter, holder byte) {
	h.detector.AddWait(deadlock.Wait{
		ID:  deadlock.WaitID{Txn: deadlock.TxnID{Sequence: uint64(waiter)}},
		Key: string([]byte{holder}), QueuedAt: deadlock.Timestamp(waiter) * deadlock.Timestamp(time.Millisecond),
		Floor: h.txns[waiter].Floor,
	})
	for ; len(h.pending) > 0; h.pending = h.pending[1:] {
		h.pending[0]()
	}
}

func TestEdgesAreSyncedEarlyOnlyOnceAChainCloses(t *testing.T) {
	host := newSyncRecorder(t)
	host.addWait(1, 3)
	host.addWait(2, 1)
	require.Empty(t, host.synced)
	host.addWait(3, 2)
	require.ElementsMatch(t, []deadlock.Timestamp{1, 2, 3}, host.synced)
}
