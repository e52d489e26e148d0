package node

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestDefaultRowCacheFollowsTheMemory(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	cluster := config.New([]config.Node{config.NewNode(1, "a", 7000), config.NewNode(2, "a", 7010), config.NewNode(3, "b", 7000)}, 4)
	assert.EqualValues(t, 2<<30, computeRowCacheBytes(cluster, 1, 32<<30))
	assert.EqualValues(t, 4<<30, computeRowCacheBytes(cluster, 3, 32<<30))
	debug.SetMemoryLimit(8 << 30)
	assert.EqualValues(t, 1<<30, computeRowCacheBytes(cluster, 3, 32<<30))
	cluster.Limits.RowCacheMiB = 5
	assert.EqualValues(t, 5<<20, computeRowCacheBytes(cluster, 3, 32<<30))
}
