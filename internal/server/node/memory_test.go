package node

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/edgechase/edgechase/internal/base/config"
)

func setConfiguredMemoryLimit(t *testing.T, limit int64) {
	previous := configuredMemoryLimit
	configuredMemoryLimit = limit
	t.Cleanup(func() { configuredMemoryLimit = previous })
}

func TestTooLittleMemoryIsRefused(t *testing.T) {
	setConfiguredMemoryLimit(t, math.MaxInt64)
	assert.NoError(t, checkMemory(512<<20))
	assert.ErrorContains(t, checkMemory(256<<20), "allows 256 MiB of memory; a node requires at least 384 MiB")
	setConfiguredMemoryLimit(t, 100<<20)
	assert.ErrorContains(t, checkMemory(32<<30), "allows 100 MiB")
}

func TestDefaultRowCacheFollowsTheMemory(t *testing.T) {
	setConfiguredMemoryLimit(t, math.MaxInt64)
	cluster := config.New([]config.Node{config.NewNode(1, "a", 7000), config.NewNode(2, "a", 7010), config.NewNode(3, "b", 7000)}, 4)
	assert.EqualValues(t, 2<<30, computeRowCacheBytes(cluster, 1, 32<<30))
	assert.EqualValues(t, 4<<30, computeRowCacheBytes(cluster, 3, 32<<30))
	setConfiguredMemoryLimit(t, 8<<30)
	assert.EqualValues(t, 1<<30, computeRowCacheBytes(cluster, 3, 32<<30))
	cluster.Limits.RowCacheMiB = 5
	assert.EqualValues(t, 5<<20, computeRowCacheBytes(cluster, 3, 32<<30))
	cluster.Limits.RowCacheMiB = 1024
	assert.EqualValues(t, 1<<30, computeRowCacheBytes(cluster, 3, 3<<30))
	assert.EqualValues(t, 64<<20, computeRowCacheBytes(cluster, 3, 512<<20))
}
