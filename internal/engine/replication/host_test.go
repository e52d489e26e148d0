package replication

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/replicacopy"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestBatchOfProposalsCostsFourMessagesAndOneSyncPerNode(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isLoadStopped = true
	c.runFor(time.Second)
	leader, before := c.findServingMachine(0), c.sumStats()
	const batchCount, maxHeartbeatMessages = 200, 4 * 11
	for range batchCount {
		leader.node.runInput(func() {
			leader.proposeEntry()
			leader.proposeEntry()
		})
		c.runFor(time.Second / batchCount)
	}
	after := c.sumStats()
	require.Equal(t, leader.proposalCount, leader.state.last.sequence)
	require.LessOrEqual(t, after.MessagesSent-before.MessagesSent, uint64(4*batchCount+2*maxHeartbeatMessages))
	require.LessOrEqual(t, after.Syncs-before.Syncs, uint64(3*batchCount+maxHeartbeatMessages))
}

func TestLinkResetResendsAtOnce(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	leader := c.findServingMachine(0)
	c.isolateNode(1)
	c.runFor(300 * time.Millisecond)
	c.isLoadStopped = true
	clear(c.cutLinks)
	c.resetLink(leader.node, c.getNode(2))
	c.runFor(5 * time.Millisecond)
	require.Equal(t, leader.proposalCount, leader.state.last.sequence)
}

func TestLogIsRetainedOnlyForLaggingReplicas(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(3).crash()
	c.runFor(time.Minute)
	require.Greater(t, c.sumStats().RetainedEntriesAppended, uint64(2*maxApplyBytes/entryOverheadBytes))
	c.getNode(3).start()
	c.requireConvergence()
	require.Zero(t, c.sumStats().SnapshotsInstalled)
	require.Zero(t, c.sumStats().MemoryLogBytes+c.sumStats().RetainedLogBytes)
}

func TestMemoryLogDiscardsToItsLimits(t *testing.T) {
	log := memoryLog{base: getInitialPosition()}
	for index := uint64(2); index <= 100; index++ {
		log.appendEntries([]raftpb.Entry{{Term: 2, Index: index}})
	}
	log.discardPrefix(log.findExcessIndex(50 * entryOverheadBytes))
	require.Equal(t, position{Term: 2, Index: 50}, log.base)
	log.discardPrefix(90)
	require.Equal(t, uint64(91), log.entries[0].Index)
	require.Equal(t, 10*entryOverheadBytes, log.sizeBytes)
}

// FuzzDeliver checks that bytes without a valid cookie neither panic nor break an invariant.
func FuzzDeliver(f *testing.F) {
	nodes := []model.NodeID{1, 2}
	members := membership{Voters: nodes, Desired: nodes}
	entry := encodeMembershipEntry(&members)
	entry.Term = 2
	for _, message := range []wire.Message{
		&raftMessage{Message: raftpb.Message{Type: raftpb.MsgApp, Term: 2, Entries: []raftpb.Entry{entry}}},
		&query{Membership: members}, &report{Membership: members}, &replicacopy.Piece{Data: []byte("x")}, &replicacopy.Reply{},
		&createdShards{Bitmap: []byte{0xff, 0xff}}, &tokenOffer{}, &report{Membership: members, RestartToken: &restartToken{}},
	} {
		payload := codec.Marshal(message)
		f.Add(uint8(message.Kind()), payload)
		f.Add(uint8(message.Kind()), payload[:len(payload)-1])
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		c := newTestCluster(t, 1, 2, 1)
		c.runFor(creationDelay + 150*time.Millisecond)
		node := c.getNode(1)
		node.runInput(func() {
			if node.host.Deliver(2, wire.Envelope{Kind: wire.Kind(kind), Payload: payload}) == nil {
				extended := append(bytes.Clone(payload), 0)
				require.ErrorIs(t, node.host.Deliver(2, wire.Envelope{Kind: wire.Kind(kind), Payload: extended}), codec.ErrMalformed)
			}
		})
		c.runFor(200 * time.Millisecond)
	})
}
