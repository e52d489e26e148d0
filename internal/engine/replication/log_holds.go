package replication

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/replicacopy"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
)

const (
	// A member that lacks more than 1/retainedShareDivisor of its shard's size, and more than minRetainedBytes, gets a copy.
	retainedShareDivisor = 10
	minRetainedBytes     = 16 << 20
	// The entries that follow a copy may be as large as the shard, or minCopyRetainedBytes. Dropping them would waste that copy.
	minCopyRetainedBytes = 1 << 30
	// A shard is measured once a member has lagged for measurementDelayTicks, and again after each measurementTicks.
	measurementDelayTicks, measurementTicks = 10, 100
)

// memberHold keeps entries for a member that is not caught up. Heartbeats carry it to all replicas,
// so that each can serve that member when it leads, and then knows what the member needs although it is down.
type memberHold struct {
	retention.Hold
	Node model.NodeID
	// IsCopy marks a second hold, from the start of a copy to the member until that has caught up.
	IsCopy bool
}

func (h *memberHold) Code(c *codec.Codec) {
	codec.Int(c, &h.Index)
	codec.Int(c, &h.MaxBytes)
	codec.Int(c, &h.Node)
	codec.Bool(c, &h.IsCopy)
}

// copyProgress is what a follower reports about the copy that it receives or replays.
type copyProgress = replicacopy.Progress

// holdPlanner derives a leader's replicaLog.replicatedIndex and replicaLog.holds from the progress of its followers.
type holdPlanner struct {
	leader *leadership
	// shardBytes is 0 until it has been measured.
	shardBytes          int64
	nextMeasurementTick int
}

// inheritHolds sets what was known about the follower before this leader has heard from it.
func (f *follower) inheritHolds(log *replicaLog) {
	f.heldIndex = log.replicatedIndex
	for _, hold := range log.holds {
		switch {
		case hold.Node != f.node:
		case hold.IsCopy:
			f.copyHeldIndex, f.copy.Index = hold.Index, hold.Index
		default:
			f.heldIndex = hold.Index
		}
	}
}

// runTick must follow followerSet.runTick.
func (p *holdPlanner) runTick() {
	leader, log := p.leader, p.leader.log
	if !leader.applier.hasRows { // All members keep their entries for rows that an operator restores.
		log.replicatedIndex, log.holds = 0, nil
		return
	}
	replicatedIndex, holds := log.applied.Index, []memberHold(nil)
	for _, f := range leader.followers.known {
		if !log.membership.hasMember(f.node) {
			continue
		}
		switch f.heldIndex = max(f.heldIndex, f.matchIndex); {
		case f.isCaughtUp:
			replicatedIndex = min(replicatedIndex, f.matchIndex)
		case !f.isBehindLog:
			holds = append(holds, memberHold{Hold: retention.Hold{Index: f.heldIndex, MaxBytes: p.computeMaxBytes(false)}, Node: f.node})
		}
		switch copyIndex := cmp.Or(f.copy.Index, leader.snapshots.FindIndex(f.node)); {
		case copyIndex != 0:
			f.copyHeldIndex = copyIndex
		case f.isCaughtUp:
			f.copyHeldIndex = 0
		case f.copyHeldIndex != 0:
			f.copyHeldIndex = max(f.copyHeldIndex, f.matchIndex)
		}
		if f.copyHeldIndex != 0 {
			holds = append(holds, memberHold{Hold: retention.Hold{Index: f.copyHeldIndex, MaxBytes: p.computeMaxBytes(true)}, Node: f.node, IsCopy: true})
		}
		if f.laggingTicks > measurementDelayTicks || f.copyHeldIndex != 0 {
			p.measureShard()
		}
	}
	log.replicatedIndex, log.holds = replicatedIndex, holds
}

func (p *holdPlanner) measureShard() {
	if tickCount := p.leader.env.tickCount; tickCount >= p.nextMeasurementTick {
		p.nextMeasurementTick = tickCount + measurementTicks
		p.leader.applier.rows.MeasureBytes(func(byteCount int64) { p.shardBytes = max(byteCount, 1) })
	}
}

func (p *holdPlanner) computeMaxBytes(isCopy bool) int64 {
	switch {
	case p.shardBytes == 0:
		return retention.Unlimited
	case isCopy:
		return max(p.shardBytes, minCopyRetainedBytes)
	default:
		return max(p.shardBytes/retainedShareDivisor, minRetainedBytes)
	}
}
