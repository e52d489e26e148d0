package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestPrefixLockInTheLogIsShortAndIsNoLockOfARow(t *testing.T) {
	const prefix = "{7}booking/"
	var grants grantLog
	for range model.MaxTxnLocks {
		grants.appendGrant(loggedGrant{key: []byte(model.MakePrefixLockKey(prefix)), mode: model.Exclusive, token: 1, epoch: 1})
	}
	require.False(t, grants.hasOverflowed)
	require.False(t, grants.coversWrites([]*pb.Write{{Key: []byte(prefix)}}))
	var claimed []wire.ClaimedGrant
	grants.visitGrants(func(grant loggedGrant) { claimed = append(claimed, grant.makeClaimedGrant()) })
	require.Len(t, claimed, model.MaxTxnLocks)
	require.Equal(t, wire.ClaimedGrant{Key: model.MakePrefixLockKey(prefix), Mode: model.Exclusive}, claimed[0])
}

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
