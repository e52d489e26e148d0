package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func TestRecoveriesOfARunningNodeAreRecorded(t *testing.T) {
	type durations = map[model.ShardID]time.Duration
	tracker := recoveryTracker{incarnation: 2, recoveries: []eventlog.Recovery{{Incarnation: 1, Durations: durations{0: 0}}}}
	var changedPolls []int
	for index, recovering := range []shardsByFollower{{0: {0}}, {}, {}, {3: {0, 1}}, {3: {0}}, {3: {0}, 0: {2}}, {0: {2}}, {0: {2}}} {
		if tracker.addPoll(time.Duration(index+1), recovering) {
			changedPolls = append(changedPolls, index+1)
		}
	}
	require.Equal(t, []int{1, 2, 4, 5, 6, 7}, changedPolls)
	require.Equal(t, []eventlog.Recovery{
		{Incarnation: 1, Durations: durations{0: 0}},
		{Incarnation: 2, Durations: durations{0: 1}},
		{Incarnation: 2, Follower: 3, StartOffset: 4, Durations: durations{0: 6}},
		{Incarnation: 2, StartOffset: 6, Durations: durations{2: 0}},
	}, tracker.recoveries)
}

func TestRecoveriesOfLearnersAreNotRecorded(t *testing.T) {
	shards := shardsByFollower{}
	for _, replica := range []replication.ReplicaStatus{
		{Shard: 0, IsRecovering: true, IsVoter: true},
		{Shard: 1, IsRecovering: true},
		{Shard: 2, IsVoter: true, Voters: []model.NodeID{1, 2, 3}, Learners: []model.NodeID{4}, SnapshotNodes: []model.NodeID{3, 4}},
	} {
		shards.addRecoveringVoters(&replica)
	}
	require.Equal(t, shardsByFollower{0: {0}, 3: {2}}, shards)
}
