package deadlock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowReportsExtendTheMergeAge(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		budgetWindow: 250 * time.Millisecond, 300 * time.Millisecond: 1600 * time.Millisecond, time.Minute: 4 * time.Second,
	} {
		s := sweep{requests: newRequestBatcher(0)}
		s.addRoot(vertexID{shard: 1})
		s.requests.sendRequests(s.id, time.Hour, 0, func(ShardID, messageBody) {})
		s.requests.markAnswered(1, time.Hour+roundTrip)
		require.Equal(t, expected, s.getMaxMergeAge())
	}
}
