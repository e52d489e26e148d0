package explain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestNodeWithAStalledRowStoreIsDiskStalled(t *testing.T) {
	require.Equal(t, "disk-stalled", getNodeState(&admin.NodeStatus{IsRowStoreStalled: true}, false, false))
}
