package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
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
