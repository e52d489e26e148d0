package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each view waits for the paused node until its request timeout. The first one shows the shards of that node without a leader.
func TestPreconditionUsesAViewFromAfterTheElections(t *testing.T) {
	f := startFixture(t, 3)
	added := f.reserveMachine()
	require.NoError(t, f.PauseNodes(3))
	defer func() { require.NoError(t, f.ResumeNodes(3)) }()
	f.operate("add-node", "--host", added.PeerAddress)
}
