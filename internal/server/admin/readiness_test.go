package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestOnlyVotersAffectReadiness(t *testing.T) {
	var counts unreadyVoters
	for _, replica := range []replication.ReplicaStatus{
		{}, {IsRecovering: true}, {IsVoter: true, Leader: 1}, {IsVoter: true}, {IsVoter: true, IsRecovering: true},
	} {
		counts.addReplica(&replica)
	}
	require.Equal(t, unreadyVoters{recoveringCount: 1, leaderlessCount: 1}, counts)
}
