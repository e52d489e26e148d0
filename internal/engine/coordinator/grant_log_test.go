package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestClaimsOfAllShardsDecodeALargeLogOnce(t *testing.T) {
	const shardCount = 50
	var grants grantLog
	expected := map[model.ShardID][]loggedGrant{}
	decodedCount, grantCount := 0, 0
	findShard := func(key []byte) model.ShardID {
		decodedCount++
		return model.ShardID(key[0])
	}
	for _, addedCount := range []int{10, 5000, 7} {
		for range addedCount {
			grantCount++
			grant := loggedGrant{key: []byte{byte(grantCount % shardCount)}, mode: model.Shared, token: uint64(grantCount), epoch: 1}
			grants.appendGrant(grant)
			shard := model.ShardID(grant.key[0])
			expected[shard] = append(expected[shard], grant)
		}
		decodedCount = 0
		for shard := range model.ShardID(shardCount) {
			var visited []loggedGrant
			grants.visitShardGrants(shard, findShard, func(grant loggedGrant) { visited = append(visited, grant) })
			require.Equal(t, expected[shard], visited)
		}
		if len(grants.encoded) >= minIndexedLogBytes {
			require.LessOrEqual(t, decodedCount, grantCount)
		}
	}
}
