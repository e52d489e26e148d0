package coordinator

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestLargeCallAllocatesItsKeysOnce(t *testing.T) {
	const keyBytes = 900
	c, call := newTestCoordinator(), makeBeginCall("{0}key")
	for index := range model.MaxTxnLocks - 1 {
		call.Keys = append(call.Keys, fmt.Appendf(nil, "{0}%0*d", keyBytes, index))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	txn := beginTestTxn(c, call)
	runtime.ReadMemStats(&after)
	require.True(t, txn.lifecycle.isLocking())
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(3*keyBytes*model.MaxTxnLocks))
}
