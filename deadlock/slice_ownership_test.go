package deadlock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// overwritingHost reuses each slice that it gets.
type overwritingHost struct{ *scriptedHost }

func (overwritingHost) HoldsLocks(TxnID) bool { return true }

func (overwritingHost) GetLeaseExpiry() time.Duration { return 0 }

func (overwritingHost) AppendHolders(holders []TxnID, _ string) []TxnID { return holders }

func (overwritingHost) CommitFence(_ WaitID, shards []ShardID, _ func()) { clear(shards) }

func TestDetectorSharesNoSliceWithItsHost(t *testing.T) {
	host, d := newScriptedDetector(t)
	d.env.host = overwritingHost{host}
	waiter, restored, fenced := WaitID{Txn: TxnID{Sequence: 1}}, WaitID{Txn: TxnID{Sequence: 2}}, WaitID{Txn: TxnID{Sequence: 3}}
	expected, buffer := []ShardID{1, 2}, []ShardID{1, 2}
	d.RestoreWaits(SearchState{}, func() { d.AddWait(Wait{ID: waiter, Key: "row", HeldShards: buffer}) })
	d.RestoreFence(restored, buffer)
	clear(buffer)
	wait, _ := d.GetWait(waiter.Txn)
	clear(wait.HeldShards)
	d.fences.handleFenceRequest(&fenceRequest{victim: waitLocation{wait: fenced}, shards: []ShardID{1, 2}})

	wait, _ = d.GetWait(waiter.Txn)
	require.Equal(t, expected, wait.HeldShards)
	require.Equal(t, expected, d.fences.fences.Get(restored.Txn).shards)
	require.Equal(t, expected, d.fences.fences.Get(fenced.Txn).shards)
}
