package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGCHeadroomExcludesRowCaches(t *testing.T) {
	const ballastBytes = 100
	assert.EqualValues(t, gcPercent, computeGCPercent(0, 0, 0, ballastBytes), "before the first collection")
	assert.EqualValues(t, gcPercent, computeGCPercent(300, 300, 0, ballastBytes))
	assert.EqualValues(t, gcPercent/4, computeGCPercent(1200, 1200, 900, ballastBytes))
	assert.EqualValues(t, gcPercent/2, computeGCPercent(200, 200, 900, ballastBytes), "caches grew since the last collection")
	assert.EqualValues(t, minGCPercent, computeGCPercent(100_100, 100_100, 100_000, ballastBytes))
}

func TestGCHeadroomFollowsTheBytesWithPointers(t *testing.T) {
	const ballastBytes = 100
	assert.EqualValues(t, gcPercent, computeGCPercent(1000, 225, 0, ballastBytes))
	assert.EqualValues(t, gcPercent/5, computeGCPercent(1000, 25, 0, ballastBytes))
}

func TestGarbageWithPointersDoesNotRaiseTheGCHeadroom(t *testing.T) {
	const garbageBytes, pointerBytes = 32 << 20, 8
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var sample collectionSample
	runtime.GC()
	sample.update()
	expected := sample
	pointers := make([]*byte, garbageBytes/pointerBytes)
	sample.update()
	assert.Equal(t, expected, sample, "before the next collection")

	runtime.GC()
	sample.update()
	assert.GreaterOrEqual(t, sample.scannedBytes, int64(garbageBytes), "after a collection that found them live")
	runtime.KeepAlive(pointers)
}
