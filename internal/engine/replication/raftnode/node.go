// Package raftnode adapts etcd raft's RawNode to a caller that owns the clock and applies entries itself.
//
// It is the only code that uses the library's private fields or sends it local messages.
// Each method that relies on undocumented behavior has a contract test, which must pass
// before the library is upgraded.
package raftnode

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The caller limits the bytes in flight. These limits only bound one message, and the library's record of the unacknowledged ones.
const (
	maxAppendBytes     = 64 << 10
	maxInflightAppends = 16 << 10
)

// PlaceholderID is the voter that exists only during ResetProgress. The caller drops messages to it.
const PlaceholderID = model.MaxNodeID + 1

// Node is one member of a Raft group. While it is stopped, Step and the methods built on it do nothing.
type Node struct {
	id      uint64
	storage raft.Storage
	onWork  func()
	raw     *raft.RawNode // nil while stopped
	buffers *readyBuffers
}

// New returns a stopped Node. It calls onWork whenever HasReady may have become true.
func New(id model.NodeID, storage raft.Storage, onWork func()) *Node {
	return &Node{id: uint64(id), storage: storage, onWork: onWork}
}

// Start discards all volatile state, and continues as a follower from what the storage holds.
func (n *Node) Start(appliedIndex uint64) {
	raw, err := raft.NewRawNode(&raft.Config{
		ID: n.id,
		// The library requires these two values, but is never ticked.
		HeartbeatTick:      1,
		ElectionTick:       2,
		Storage:            n.storage,
		Applied:            appliedIndex,
		AsyncStorageWrites: true,
		// The caller leaves the first MsgStorageApply unanswered, which stops the library from building more.
		MaxCommittedSizePerReady:  1,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		PreVote:                   true,
		DisableProposalForwarding: true,
		// The library does not know the applied index, so the caller allows one change at a time.
		DisableConfChangeValidation: true,
		StepDownOnRemoval:           true,
		Logger:                      discardingLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		panic(fmt.Sprintf("create Raft node %d: %v", n.id, err))
	}
	n.raw, n.buffers = raw, newReadyBuffers(raw)
	n.onWork()
}

// Stop ends all participation in the group until the next Start.
func (n *Node) Stop() { n.raw = nil }

// IsRunning reports whether the Node is between Start and Stop.
func (n *Node) IsRunning() bool { return n.raw != nil }

// RequestFlush calls onWork for input that the caller has buffered.
func (n *Node) RequestFlush() { n.onWork() }

// HasReady reports whether TakeReady has work.
func (n *Node) HasReady() bool { return n.raw.HasReady() }

// TakeReady returns the pending work. It is valid until ReleaseReady.
func (n *Node) TakeReady() raft.Ready { return n.raw.Ready() }

// ReleaseReady lets the Node reuse the memory of the last Ready.
func (n *Node) ReleaseReady() { n.buffers.recycleArrays() }

// Step passes message to the library. Its errors report a response from a
// non-member or a proposal after the end of a term, both of which are to be dropped.
func (n *Node) Step(message *raftpb.Message) {
	if n.raw != nil {
		_ = n.raw.Step(*message)
		n.onWork()
	}
}

// stepLocal uses the one sender from which RawNode.Step accepts a local message type.
func (n *Node) stepLocal(messageType raftpb.MessageType) {
	n.Step(&raftpb.Message{Type: messageType, From: raft.LocalAppendThread})
}

// Propose appends entries to a leader's log, and sends them all at once. It does not retain the slice.
func (n *Node) Propose(entries []raftpb.Entry) {
	// The library sends one message for each proposal, and what exceeds maxAppendBytes only after an acknowledgment.
	const maxEntryHeaderBytes = 32
	start, byteCount := 0, 0
	for index := range entries {
		entryBytes := len(entries[index].Data) + maxEntryHeaderBytes
		if byteCount += entryBytes; byteCount > maxAppendBytes && index > start {
			n.Step(&raftpb.Message{Type: raftpb.MsgProp, From: n.id, Entries: entries[start:index]})
			start, byteCount = index, entryBytes
		}
	}
	n.Step(&raftpb.Message{Type: raftpb.MsgProp, From: n.id, Entries: entries[start:]})
}

// SendHeartbeats makes a leader send one heartbeat to each member.
func (n *Node) SendHeartbeats() { n.stepLocal(raftpb.MsgBeat) }

// ReportApplied must precede a MsgTimeoutNow, because the library does not
// campaign while it considers a committed membership entry unapplied.
func (n *Node) ReportApplied(appliedIndex uint64) {
	n.Step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp, From: raft.LocalApplyThread, Entries: []raftpb.Entry{{Index: appliedIndex}},
	})
}

// StartPreVote starts a campaign, unless a membership entry after appliedIndex is committed.
func (n *Node) StartPreVote(appliedIndex uint64) {
	n.ReportApplied(appliedIndex)
	n.stepLocal(raftpb.MsgHup)
}

// StepDown makes a leader of several voters a follower in the same term.
func (n *Node) StepDown() {
	n.stepLocal(raftpb.MsgCheckQuorum) // marks all followers inactive
	n.stepLocal(raftpb.MsgCheckQuorum) // finds no active quorum
}

// ChangeMember changes the configuration of a running Node, in memory only.
func (n *Node) ChangeMember(member model.NodeID, changeType raftpb.ConfChangeType) {
	n.raw.ApplyConfChange(raftpb.ConfChange{Type: changeType, NodeID: uint64(member)})
	n.onWork()
}

// ResetProgress makes a leader forget which entries member holds. The library lowers a match
// index only for a new member, so member is removed and added again with addType.
// The placeholder keeps the quorum from shrinking in between.
func (n *Node) ResetProgress(member model.NodeID, addType raftpb.ConfChangeType) {
	n.ChangeMember(PlaceholderID, raftpb.ConfChangeAddNode)
	n.ChangeMember(member, raftpb.ConfChangeRemoveNode)
	n.ChangeMember(member, addType)
	n.ChangeMember(PlaceholderID, raftpb.ConfChangeRemoveNode)
}

// VisitMatchIndexes passes visit the last index that each member, this one included, has acknowledged to a leader.
func (n *Node) VisitMatchIndexes(visit func(member model.NodeID, matchIndex uint64)) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		visit(model.NodeID(id), progress.Match)
	})
}

// ReportUnreachable makes a leader resend the unacknowledged entries after member's next heartbeat response.
func (n *Node) ReportUnreachable(member model.NodeID) { n.raw.ReportUnreachable(uint64(member)) }

// FindPendingProbe reports whether a leader waits for member's answer to an append that follows previousIndex, and sends no other.
func (n *Node) FindPendingProbe(member model.NodeID) (previousIndex uint64, isPending bool) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(member) && progress.State == tracker.StateProbe && progress.MsgAppFlowPaused {
			previousIndex, isPending = progress.Next-1, true
		}
	})
	return previousIndex, isPending
}

// ExtendProbes makes a leader repeat each unanswered probe at once, with the entries that were proposed after it.
func (n *Node) ExtendProbes() {
	var members []uint64
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != n.id && progress.State == tracker.StateProbe {
			members = append(members, id)
		}
	})
	for _, member := range members {
		n.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: member, To: n.id, Term: n.raw.BasicStatus().Term})
	}
}

// ReportSnapshotEnd makes a leader probe member after its next heartbeat response. It reports
// success even after a failure: the probe then starts at a recent index, not at the match index,
// which is 0 for a restarted follower that may need no snapshot.
func (n *Node) ReportSnapshotEnd(member model.NodeID) {
	n.raw.ReportSnapshot(uint64(member), raft.SnapshotFinish)
}

// discardingLogger also skips the formatting of the lines that each pre-vote logs.
type discardingLogger struct{ *raft.DefaultLogger }

// Infof implements raft.Logger.
func (discardingLogger) Infof(string, ...any) {}
