package recoveryplan

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// TxnResult is what becomes of an open commit on one participant.
type TxnResult uint8

const (
	// TxnCommitted has its prepare and its decision.
	TxnCommitted TxnResult = iota
	// TxnLookedUp has its prepare. It commits if its primary has a record of the commit, which outlasts the decision.
	TxnLookedUp
	// TxnAborted has its prepare, but its primary can have lost the decision, with its own writes.
	TxnAborted
	// TxnPartial has its decision, but the participant can have lost the prepare.
	TxnPartial
)

// TxnPlan is an open commit on one participant.
type TxnPlan struct {
	Txn                  model.TxnID
	Primary, Participant model.ShardID
	Result               TxnResult
}

// addOtherShards compares the shards that can lose entries with the states of all others.
func (p *Plan) addOtherShards(shards []shardSurvey) {
	states, isLossy := make([]ShardState, len(shards)), map[model.ShardID]bool{}
	for index := range shards {
		if leader := shards[index].findServingReplica(); leader != nil {
			states[index] = leader.State
		}
	}
	for index := range p.Shards {
		planned := &p.Shards[index]
		states[planned.Shard], isLossy[planned.Shard] = planned.state, planned.Loss != LossNone
	}
	restore := findIncompleteRestore(states)
	for index := range p.Shards {
		if planned := &p.Shards[index]; isLossy[planned.Shard] {
			planned.Restore = restore
		}
	}
	p.Txns = listOpenCommits(states, isLossy)
}

// findIncompleteRestore returns the furthest state of the latest restore that some shard has not finished, or zero.
func findIncompleteRestore(states []ShardState) (result model.RestoreState) {
	for _, state := range states {
		if state.Restore.IsIncomplete() && result.IsBehind(state.Restore) {
			result = state.Restore
		}
	}
	return result
}

// listOpenCommits only predicts. The shards decide by the commit protocol, also those that a later run recovers.
func listOpenCommits(states []ShardState, isLossy map[model.ShardID]bool) (txns []TxnPlan) {
	results := map[TxnPlan]TxnResult{}
	for primary, state := range states {
		for _, decision := range state.Decisions {
			for _, participant := range decision.Participants {
				results[TxnPlan{Txn: decision.Txn, Primary: model.ShardID(primary), Participant: participant}] = TxnPartial
			}
		}
	}
	for participant, state := range states {
		for _, prepare := range state.Prepares {
			key := TxnPlan{Txn: prepare.Txn, Primary: prepare.Primary, Participant: model.ShardID(participant)}
			switch _, isDecided := results[key]; {
			case isDecided:
				results[key] = TxnCommitted
			case isLossy[key.Participant]:
				results[key] = TxnLookedUp
			default:
				results[key] = TxnAborted
			}
		}
	}
	for txn, result := range results {
		if txn.Result = result; isLossy[txn.Participant] || isLossy[txn.Primary] && result != TxnPartial {
			txns = append(txns, txn)
		}
	}
	slices.SortFunc(txns, func(left, right TxnPlan) int {
		return cmp.Or(left.Txn.Compare(right.Txn), cmp.Compare(left.Participant, right.Participant), cmp.Compare(left.Primary, right.Primary))
	})
	return txns
}
