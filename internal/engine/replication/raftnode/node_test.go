package raftnode

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// These tests state what the adapter and its caller assume about the library.

const (
	baseIndex  = 10 // the log is compacted through this index
	leaderTerm = 2
)

// fixture is member 1 of the voters 1 to 3. The test plays the others.
type fixture struct {
	t                 *testing.T
	node              *Node
	storage           *raft.MemoryStorage
	applyMessageCount int
}

func newFollower(t *testing.T) *fixture {
	f := &fixture{t: t, storage: raft.NewMemoryStorage()}
	require.NoError(t, f.storage.ApplySnapshot(raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{
		Term: 1, Index: baseIndex, ConfState: raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}}))
	require.NoError(t, f.storage.SetHardState(raftpb.HardState{Term: 1, Commit: baseIndex}))
	f.node = New(1, f.storage, func() {})
	f.node.Start(baseIndex)
	return f
}

// newLeader returns a leader whose first entry, at baseIndex+1, no follower holds.
func newLeader(t *testing.T) *fixture {
	f := newFollower(t)
	f.node.StartPreVote(baseIndex)
	f.flush()
	f.deliver(2, raftpb.Message{Type: raftpb.MsgPreVoteResp})
	f.deliver(2, raftpb.Message{Type: raftpb.MsgVoteResp})
	require.Equal(t, raft.StateLeader, f.getStatus().RaftState)
	return f
}

func (f *fixture) getStatus() raft.BasicStatus { return f.node.raw.BasicStatus() }

// flush completes all writes, and returns the messages to other members.
func (f *fixture) flush() (sent []raftpb.Message) {
	for f.node.HasReady() {
		for _, message := range f.node.TakeReady().Messages {
			switch message.Type {
			case raftpb.MsgStorageAppend:
				require.NoError(f.t, f.storage.Append(message.Entries))
				for _, response := range message.Responses {
					if response.To == 1 {
						f.node.Step(&response)
					}
				}
			case raftpb.MsgStorageApply:
				f.applyMessageCount++
			default:
				message.Entries = slices.Clone(message.Entries)
				sent = append(sent, message)
			}
		}
		f.node.ReleaseReady()
	}
	return sent
}

func (f *fixture) deliver(from uint64, message raftpb.Message) (sent []raftpb.Message) {
	message.From, message.To, message.Term = from, 1, leaderTerm
	f.node.Step(&message)
	return f.flush()
}

// acknowledgeIndex delivers an acknowledgment from member 2.
func (f *fixture) acknowledgeIndex(index uint64) {
	f.deliver(2, raftpb.Message{Type: raftpb.MsgAppResp, Index: index})
}

func (f *fixture) getMatchIndexes() map[model.NodeID]uint64 {
	indexes := map[model.NodeID]uint64{}
	f.node.VisitMatchIndexes(func(member model.NodeID, matchIndex uint64) { indexes[member] = matchIndex })
	return indexes
}

func listTypes(messages []raftpb.Message) (types []raftpb.MessageType) {
	for _, message := range messages {
		types = append(types, message.Type)
	}
	return types
}

func TestReadyUsesTheRecycledArrays(t *testing.T) {
	f := newLeader(t)
	f.node.Propose([]raftpb.Entry{{Data: []byte("x")}})
	messages, buffers := f.node.TakeReady().Messages, f.node.buffers
	write := messages[len(messages)-1]
	require.Same(t, &buffers.messageArray[0], &messages[0])
	require.Same(t, &buffers.entryArray[0], &write.Entries[0])
	require.Same(t, &buffers.responseArray[0], &write.Responses[0])
}

func TestRecyclingChangesNoMessage(t *testing.T) {
	recycling, plain := newLeader(t), newLeader(t)
	plain.node.buffers = &readyBuffers{messages: new([]raftpb.Message), responses: new([]raftpb.Message), entries: new([]raftpb.Entry)}
	proposeBatch := func(f *fixture, size int) []raftpb.Message {
		f.acknowledgeIndex(f.getMatchIndexes()[1])
		f.node.Propose(slices.Repeat([]raftpb.Entry{{Data: []byte{byte(size)}}}, size))
		f.node.SendHeartbeats()
		return f.flush()
	}
	for _, size := range []int{1, 4, 5, 2, 20, 1} {
		sent := proposeBatch(recycling, size)
		require.Equal(t, proposeBatch(plain, size), sent)
		require.Equal(t, []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeat}, listTypes(sent))
		require.Len(t, sent[0].Entries, size)
	}
	require.Equal(t, 1, recycling.applyMessageCount, "an unanswered MsgStorageApply must be the last")
}

func TestHeartbeatResponseRepeatsTheContext(t *testing.T) {
	sent := newFollower(t).deliver(2, raftpb.Message{Type: raftpb.MsgHeartbeat, Context: []byte("send time")})
	require.Equal(t, []byte("send time"), sent[0].Context)
}

func TestStepDownKeepsTheTermAndVote(t *testing.T) {
	f := newLeader(t)
	f.acknowledgeIndex(baseIndex + 1)
	f.node.StepDown()
	require.Equal(t, raft.SoftState{RaftState: raft.StateFollower}, f.getStatus().SoftState)
	require.Equal(t, raftpb.HardState{Term: leaderTerm, Vote: 1, Commit: baseIndex + 1}, f.getStatus().HardState)
}

func TestResetProgressForgetsAcknowledgmentsAndCommitsNothing(t *testing.T) {
	f := newLeader(t)
	f.node.ChangeMember(3, raftpb.ConfChangeRemoveNode) // without member 2, the leader alone would be a quorum
	f.acknowledgeIndex(baseIndex + 1)
	f.node.Propose([]raftpb.Entry{{Data: []byte("x")}})
	f.flush()
	f.node.ResetProgress(2, raftpb.ConfChangeAddNode)
	require.Equal(t, map[model.NodeID]uint64{1: baseIndex + 2, 2: 0}, f.getMatchIndexes())
	require.EqualValues(t, baseIndex+1, f.getStatus().Commit)
	f.acknowledgeIndex(baseIndex + 2)
	require.EqualValues(t, baseIndex+2, f.getStatus().Commit)
}

func TestCampaignWaitsForACommittedMembershipEntry(t *testing.T) {
	f := newFollower(t)
	f.deliver(2, raftpb.Message{
		Type: raftpb.MsgApp, LogTerm: 1, Index: baseIndex, Commit: baseIndex + 1,
		Entries: []raftpb.Entry{{Type: raftpb.EntryConfChange, Term: leaderTerm, Index: baseIndex + 1}},
	})
	f.node.StartPreVote(baseIndex)
	require.Empty(t, f.flush())
	f.node.StartPreVote(baseIndex + 1)
	require.Equal(t, []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgPreVote}, listTypes(f.flush()))
}

func TestUnreachableMemberGetsItsEntriesAgain(t *testing.T) {
	f := newLeader(t)
	f.acknowledgeIndex(baseIndex + 1)
	f.node.Propose([]raftpb.Entry{{Data: []byte("x")}})
	lost := f.flush()
	f.node.ReportUnreachable(2)
	require.Equal(t, lost, f.deliver(2, raftpb.Message{Type: raftpb.MsgHeartbeatResp}))
}

func TestSnapshotEndProbesAtTheSnapshotAndAcknowledgesNothing(t *testing.T) {
	f := newLeader(t)
	sent := f.deliver(3, raftpb.Message{Type: raftpb.MsgAppResp, Index: baseIndex, Reject: true})
	require.Equal(t, []raftpb.MessageType{raftpb.MsgSnap}, listTypes(sent))
	f.node.ReportSnapshotEnd(3)
	sent = f.deliver(3, raftpb.Message{Type: raftpb.MsgHeartbeatResp})
	require.Equal(t, []raftpb.MessageType{raftpb.MsgApp}, listTypes(sent))
	require.EqualValues(t, baseIndex, sent[0].Index)
	require.Zero(t, f.getMatchIndexes()[3])
}

func TestExtendedProbeHasLaterEntriesAndCommitsNothing(t *testing.T) {
	f := newLeader(t)
	f.node.Propose([]raftpb.Entry{{Data: []byte("x")}})
	require.Empty(t, f.flush())
	f.node.ExtendProbes()
	sent := f.flush()
	require.Equal(t, []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgApp}, listTypes(sent))
	require.Len(t, sent[0].Entries, 2)
	require.EqualValues(t, baseIndex, f.getStatus().Commit)
	f.acknowledgeIndex(baseIndex + 2)
	require.EqualValues(t, baseIndex+2, f.getStatus().Commit)
}
