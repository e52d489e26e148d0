package sim

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// message is one envelope of a frame.
type message struct {
	wire.Envelope
	from, to  model.NodeID
	timestamp model.Timestamp
}

// decodePayload returns nil for a replication message.
func (m message) decodePayload() wire.Message {
	for _, payload := range []wire.Message{
		new(wire.LockRequest), new(wire.Withdrawal), new(wire.Release), new(wire.LivenessReply), new(wire.CommitRequest),
		new(wire.Decision), new(wire.DecisionAck), new(wire.DecisionQuery), new(wire.OutcomeQuery), new(wire.ShardDetection),
		new(wire.LeaderQuery), new(wire.LockReply), new(wire.CommitReply), new(wire.OutcomeReply), new(wire.LivenessQuery),
		new(wire.CoordinatorDetection), new(wire.LeaderInfo), new(wire.Redirect), new(wire.WaitNotice),
		new(wire.LivenessPing), new(wire.LivenessPong), new(wire.Mark), new(wire.WaiterNotice), new(wire.CreditMarker),
		new(wire.Fragment), new(wire.StallNotice), new(wire.ExpediteRequest),
		new(wire.StagingCheck),
		new(wire.RepeatRequest), new(wire.BlockerQuery), new(wire.BlockerReply), new(wire.ClockReading), new(wire.LateLoopNotice),
		new(wire.Claim), new(wire.ClaimReply), new(wire.Intent), new(wire.IntentAck),
		new(wire.IntentReportRequest), new(wire.IntentReport), new(wire.FailureQuery), new(wire.FailureReply),
		new(wire.RevocationRequest), new(wire.RevocationReply), new(wire.AbandonNotice),
		new(wire.SnapshotControl), new(wire.CommitHold), new(wire.CommitHoldReply), new(wire.SnapshotRead), new(wire.CallReply),
	} {
		if payload.Kind() == m.Kind && codec.Unmarshal(m.Payload, payload) == nil {
			return payload
		}
	}
	return nil
}

func (m message) String() string {
	payload := m.decodePayload()
	return fmt.Sprintf("%d->%d route %d %T %+v", m.from, m.to, m.Route, payload, payload)
}
