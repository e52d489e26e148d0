package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheReusesAndPoisonsSmallBuffers(t *testing.T) {
	var cache Cache
	for byteCount := 1; byteCount <= maxCachedBytes; byteCount++ {
		released := cache.Clone(make([]byte, byteCount))
		cache.Release(released)
		require.EqualValues(t, poisonByte, released[byteCount-1])
		reused := cache.Allocate(byteCount)
		require.Same(t, &released[0], &reused[0])
		require.Len(t, reused, byteCount)
	}
}

func TestCacheIsBounded(t *testing.T) {
	var cache Cache
	for range 100 {
		cache.Release(make([]byte, maxCachedBytes))
		cache.Release(make([]byte, 2*maxCachedBytes))
	}
	cachedBytes := 0
	for class, free := range cache.free {
		for range free {
			cachedBytes += computeClassBytes(class)
		}
	}
	require.Equal(t, maxClassBytes, cachedBytes)
}
