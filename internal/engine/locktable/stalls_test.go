package locktable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestStallNeedsTwoWaitsAndNoRecentGrant(t *testing.T) {
	table, _ := buildQueue(model.Exclusive)
	detectStallAt := func(now time.Duration) bool { return enqueueWriter(table, "", ClassEntrant).DetectStall(now) }
	require.False(t, detectStallAt(time.Second), "the first wait")
	require.True(t, detectStallAt(time.Second+minStallTime))
	require.False(t, detectStallAt(time.Second+minStallTime+time.Millisecond), "just reported")
	passRow(table, 2*time.Second)
	require.False(t, detectStallAt(2*time.Second+time.Millisecond), "just granted")
}

func TestExpeditedWaitsPassOthersWithoutStarvingThem(t *testing.T) {
	for _, class := range []Class{ClassQueueBlocker, ClassHolder, ClassEntrant} {
		table, _ := buildQueue(model.Exclusive)
		enqueueWriter(table, "oldest", class)
		var grantOrder []string
		for index := range model.Timestamp(4 * maxPassCount) {
			wait := enqueueWriter(table, "expedited", ClassHolder)
			wait.Since = index + 1
			table.Expedite(wait)
			grantOrder = append(grantOrder, passRow(table, 0))
		}
		require.NotContains(t, grantOrder[:maxPassCount-1], "oldest", "class %d", class)
		require.Contains(t, grantOrder, "oldest", "class %d", class)
	}
}
