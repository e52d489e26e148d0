package coordinator

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestLookupResultFollowsFromTheAnswers(t *testing.T) {
	const committed, absent, unknown = model.OutcomeCommitted, model.OutcomeLockLost, model.OutcomeUnknown
	// Each round has the answers of shards 0 and 1. The key is on shard 0.
	type rounds [][]model.Outcome
	for name, test := range map[string]struct {
		isKeyShardOnly bool
		answers        rounds
		expected       LookupResult
	}{
		"right key":                {false, rounds{{committed}}, LookupResult{committed, false}},
		"wrong key":                {false, rounds{{absent}, {absent, committed}}, LookupResult{committed, false}},
		"commit during the lookup": {false, rounds{{absent}, {absent, absent}, {committed}}, LookupResult{committed, false}},
		"no commit":                {false, rounds{{absent}, {absent, absent}, {absent, absent}}, LookupResult{absent, true}},
		"expired":                  {false, rounds{{unknown}}, LookupResult{unknown, false}},
		"expired on another shard": {false, rounds{{absent}, {absent, unknown}}, LookupResult{unknown, true}},
		"silent key shard":         {false, nil, LookupResult{unknown, false}},
		"silent other shard":       {false, rounds{{absent}, {absent}}, LookupResult{unknown, true}},
		"key shard only":           {true, rounds{{absent}}, LookupResult{unknown, true}},
	} {
		c := newTestCoordinator()
		var results []LookupResult
		var replies []*wire.OutcomeReply
		c.LookUpOutcome(LookupRequest{FirstWriteKey: "{0}key", IsKeyShardOnly: test.isKeyShardOnly},
			func(result LookupResult) { results = append(results, result) })
		for _, answers := range test.answers {
			require.Empty(t, results, name)
			number := slices.Collect(maps.Keys(c.lookups.byQuery))[0]
			for shard, outcome := range answers {
				replies = append(replies, &wire.OutcomeReply{Number: number, Shard: model.ShardID(shard), Outcome: outcome})
			}
			for _, reply := range replies { // Those of earlier rounds are duplicates.
				c.lookups.handleReply(reply)
			}
		}
		advanceUntil(c, func() bool { return len(results) > 0 })
		require.Equal(t, []LookupResult{test.expected}, results, name)
	}
}
