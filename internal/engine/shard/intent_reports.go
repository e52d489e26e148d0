package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// missedIntents describes the last lost table, if this replica was not among its witnesses. Each of those has all
// of the table's intents. So one report spares a restarted leader from refusing every transaction that was waiting.
type missedIntents struct {
	witnessIDs []uint64
	// earlierFloor is restrictionSet.unsettledFloor without that table.
	earlierFloor uint64
}

// queryMissedIntents does not delay the opening, whose end settles the floor with or without a report.
func (r *replica) queryMissedIntents() {
	if len(r.state.missedIntents.witnessIDs) > 0 {
		for _, node := range r.group.GetReplicaNodes() {
			r.context.Send(node, wire.Route(r.id), &wire.IntentReportRequest{Epoch: r.state.epoch})
		}
	}
}

// reportIntents closes the earlier epochs, because a late intent could otherwise become complete without being in the report.
func (r *replica) reportIntents(leader model.NodeID, epoch uint64) {
	r.state.minIntentEpoch = max(r.state.minIntentEpoch, epoch)
	r.context.Send(leader, wire.Route(r.id),
		&wire.IntentReport{Epoch: epoch, WitnessID: r.getWitnessID(), Victims: r.state.restrictions.listUnloggedIntents()})
}

func (r *replica) handleIntentReport(report *wire.IntentReport) {
	state := &r.state
	if r.opening == nil || report.Epoch != state.epoch || !slices.Contains(state.missedIntents.witnessIDs, report.WitnessID) {
		return
	}
	state.restrictions.unsettledFloor = state.missedIntents.earlierFloor
	for _, victim := range report.Victims {
		state.restrictions.add(victim, restriction{hasIntent: true})
	}
}
