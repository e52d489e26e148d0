package replication

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

const sendTimeBytes = 8

// setSendTime uses the heartbeat's Context, which the library copies to the response.
func setSendTime(heartbeat *raftpb.Message, now time.Duration) {
	heartbeat.Context = binary.LittleEndian.AppendUint64(nil, uint64(now))
}

// takeSendTime also clears the Context, which the library would treat as a read request.
func takeSendTime(response *raftpb.Message) time.Duration {
	sendTime := time.Duration(binary.LittleEndian.Uint64(response.Context))
	response.Context = nil
	return sendTime
}

// heartbeatFields is what this package adds to a heartbeat and its response.
type heartbeatFields struct {
	// ReplicatedIndex and Holds are those of the leader's replicaLog.
	ReplicatedIndex uint64
	Holds           []memberHold
	AbsentVoters    []model.NodeID // see peerSet.absentVoters
	Silences        []silence
	Displacements   []displacement
	// Lag is credit.LagBudget.GetLag for the node of the follower.
	Lag time.Duration
	// Period is the leader's Timers.Heartbeat, and thus the length of the ticks in Silences and Displacements.
	Period time.Duration
	Next   nextHeartbeatFields
	// TimeoutExtension is that of the sender, in both directions; see timeout_extension.go.
	TimeoutExtension time.Duration
	// The remaining fields describe the follower.
	AcceptsLeadership bool
	IsOccupied        bool
	Damage            storage.Damage
	Copy              copyProgress
	Health            health.Level
	TokenIssuer       model.NodeID // see peerSet.findTokenIssuer
}

// convertTicks changes the tick counts to ticks of ownPeriod.
func (f *heartbeatFields) convertTicks(ownPeriod time.Duration) {
	convertCount := func(tickCount *int) { *tickCount = int(time.Duration(*tickCount) * f.Period / ownPeriod) }
	for index := range f.Silences {
		convertCount(&f.Silences[index].TickCount)
	}
	for index := range f.Displacements {
		convertCount(&f.Displacements[index].RemainingTicks)
	}
}

func (f *heartbeatFields) Code(c *codec.Codec) {
	codec.Int(c, &f.ReplicatedIndex)
	codec.Slice(c, &f.Holds, codec.Struct[memberHold])
	codec.Slice(c, &f.AbsentVoters, codec.Int[model.NodeID])
	codec.ReusedSlice(c, &f.Silences, codec.Struct)
	codec.ReusedSlice(c, &f.Displacements, codec.Struct)
	codec.Int(c, &f.Lag)
	codec.Int(c, &f.Period)
	codec.Int(c, &f.TimeoutExtension)
	codec.Bool(c, &f.AcceptsLeadership)
	codec.Bool(c, &f.IsOccupied)
	codec.Int(c, &f.Damage)
	codec.Int(c, &f.Copy.Index)
	codec.Int(c, &f.Copy.Sender)
	codec.Int(c, &f.Health)
	codec.Int(c, &f.TokenIssuer)
	f.Next.Code(c)
}

// raftMessage is the wire form of a raftpb.Message. The link supplies From and To.
type raftMessage struct {
	Cookie    uint64
	Message   raftpb.Message
	Heartbeat heartbeatFields // only in MsgHeartbeat and MsgHeartbeatResp
	// RenewalAge, only in MsgVoteResp, is the time since the voter's leaseBound.renewalTime.
	RenewalAge time.Duration
	Receipt    syncReceipt // only in MsgAppResp
	isUrgent   bool        // encoded as the kind
	// entryBuffer backs the Entries of all messages decoded since releaseEntries.
	entryBuffer []raftpb.Entry
}

func (m *raftMessage) Kind() wire.Kind {
	switch {
	case m.isUrgent:
		return kindUrgentRaft
	case m.Message.Type == raftpb.MsgHeartbeat || m.Message.Type == raftpb.MsgHeartbeatResp:
		return kindHeartbeat
	default:
		return kindRaft
	}
}

// getLastIndex returns the last index that an append contains or that its response confirms.
func getLastIndex(message *raftpb.Message) uint64 {
	return message.Index + uint64(len(message.Entries))
}

// Code implements codec.Value. Message must be zero before decoding.
func (m *raftMessage) Code(c *codec.Codec) {
	message := &m.Message
	codec.Fixed64(c, &m.Cookie)
	codec.Int(c, &message.Type)
	codec.Int(c, &message.Term)
	codec.Int(c, &message.Index)
	codec.Int(c, &message.LogTerm)
	codec.Int(c, &message.Commit)
	switch message.Type {
	case raftpb.MsgApp:
		m.codeEntries(c)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		codec.Bytes(c, &message.Context)
		m.Heartbeat.Code(c)
	case raftpb.MsgVoteResp:
		codec.Bool(c, &message.Reject)
		codec.Int(c, &m.RenewalAge)
	case raftpb.MsgAppResp:
		m.Receipt.Code(c)
		fallthrough
	default:
		codec.Bool(c, &message.Reject)
		codec.Int(c, &message.RejectHint)
	}
}

func (m *raftMessage) codeEntries(c *codec.Codec) {
	entryCount := uint64(len(m.Message.Entries))
	codec.Int(c, &entryCount)
	if len(m.Message.Entries) > 0 {
		for index := range m.Message.Entries {
			codeEntry(c, &m.Message.Entries[index])
		}
		return
	}
	start := len(m.entryBuffer)
	for offset := range entryCount {
		m.entryBuffer = append(m.entryBuffer, raftpb.Entry{Index: m.Message.Index + 1 + offset})
		entry := &m.entryBuffer[len(m.entryBuffer)-1]
		codeEntry(c, entry)
		if entry.Term == 0 {
			break // truncated or invalid input
		}
	}
	end := len(m.entryBuffer)
	m.Message.Entries = m.entryBuffer[start:end:end]
}

func codeEntry(c *codec.Codec, entry *raftpb.Entry) {
	codec.Int(c, &entry.Term)
	codec.Int(c, &entry.Type)
	codec.Bytes(c, &entry.Data)
}

// releaseEntries reuses entryBuffer. No group may have an unhandled Ready.
func (m *raftMessage) releaseEntries() {
	clear(m.entryBuffer)
	m.entryBuffer = m.entryBuffer[:0]
}

func (m *raftMessage) isValid() bool {
	message := &m.Message
	if message.Term == 0 { // the library treats term 0 as a local message
		return false
	}
	switch message.Type {
	case raftpb.MsgApp:
		return areEntriesValid(message.Entries)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(message.Context) == sendTimeBytes
	case raftpb.MsgAppResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgTimeoutNow, raftpb.MsgForgetLeader:
		return true
	default:
		return false
	}
}

func areEntriesValid(entries []raftpb.Entry) bool {
	for index := range entries {
		entry := &entries[index]
		if entry.Term == 0 || entry.Type != raftpb.EntryNormal && decodeMembershipEntry(entry) == nil {
			return false
		}
	}
	return true
}

// copyMessageData makes message independent of the payload that it was decoded from.
func copyMessageData(message *raftpb.Message) {
	message.Context = bytes.Clone(message.Context)
	for index := range message.Entries {
		entry := &message.Entries[index]
		entry.Data = bufferpool.Clone(entry.Data)
	}
}
