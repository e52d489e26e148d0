package node

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBallastFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	require.Equal(t, 1<<30, limitBallast(1<<30))
	debug.SetMemoryLimit(1 << 30)
	require.Equal(t, 64<<20, limitBallast(1<<30))
}
