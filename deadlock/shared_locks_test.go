package deadlock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
)

// sharedLockHost has one lock with many holders. It counts calls, and delivers no message.
type sharedLockHost struct {
	deadlock.Host
	holders                 []deadlock.TxnID
	timers                  []func()
	edgeCount, messageCount int
}

func (*sharedLockHost) Now() time.Duration                 { return time.Hour }
func (*sharedLockHost) SendToCoordinator(deadlock.Message) {}

func (h *sharedLockHost) SendToShard(deadlock.ShardID, deadlock.Message) { h.messageCount++ }

func (h *sharedLockHost) Schedule(delay time.Duration, callback func()) {
	if delay == time.Millisecond { // the pairing interval
		h.timers = append(h.timers, callback)
	}
}

func (h *sharedLockHost) AppendHolders(holders []deadlock.TxnID, _ string) []deadlock.TxnID {
	return append(holders, h.holders...)
}

func (h *sharedLockHost) DescribeEdge(deadlock.WaitID, deadlock.TxnID) (deadlock.CertificateEdge, bool) {
	h.edgeCount++
	return deadlock.CertificateEdge{}, false
}

func TestBurstOfUpgradersCostsLinearWork(t *testing.T) {
	const upgraderCount = 1000
	host := new(sharedLockHost)
	for sequence := range uint64(upgraderCount) {
		host.holders = append(host.holders, deadlock.TxnID{Sequence: sequence})
	}
	detector := newDetector(t, host)
	for _, txn := range host.holders {
		detector.AddWait(deadlock.Wait{ID: deadlock.WaitID{Txn: txn, Request: 2}, Key: "row", IsUpgrade: true, Floor: 1})
	}
	require.Less(t, host.messageCount, upgraderCount/10, "each arrival paired all upgraders")
	for ; len(host.timers) > 0; host.timers = host.timers[1:] {
		host.timers[0]()
	}
	require.GreaterOrEqual(t, host.messageCount, upgraderCount-1, "the periodic check left an upgrader without a pin request")
	require.LessOrEqual(t, host.edgeCount, upgraderCount)
}
