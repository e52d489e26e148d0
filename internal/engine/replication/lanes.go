package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// selectLane returns the control lane for the messages that keep or elect a leader.
// MsgForgetLeader must follow its sender's appends, each of which would restore the leader.
func selectLane(message wire.Message) wire.Lane {
	if message.Kind() == kindWatermarks { // Behind a backlog of appends they would be out of date.
		return wire.LaneControl
	}
	if outbound, isRaft := message.(*raftMessage); isRaft {
		switch outbound.Message.Type {
		case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgForgetLeader:
		case raftpb.MsgTimeoutNow:
			if outbound.Message.Index == 0 { // See sendEarlyTimeoutNow.
				return wire.LaneControl
			}
		default:
			return wire.LaneControl
		}
	}
	return wire.LaneMain
}

// repeatProbe reports whether node has an unanswered probe, in which case the library must not see its heartbeat response.
// The library would take the probe for lost and repeat its entries, although the heartbeat may merely have overtaken it.
// An empty append follows the probe on its lane instead, and gets the same answer if the probe is lost.
func (l *leadership) repeatProbe(node model.NodeID) (isRepeated bool) {
	index, isPending := l.raft.FindPendingProbe(node)
	if !isPending {
		return false
	}
	term, err := l.log.memory.getTerm(index)
	if err != nil { // the library starts a snapshot
		return false
	}
	l.peers.sendRaftMessage(&raftpb.Message{
		Type: raftpb.MsgApp, To: uint64(node), Term: l.log.getTerm(), Index: index, LogTerm: term, Commit: l.log.getCommitIndex(),
	})
	return true
}
