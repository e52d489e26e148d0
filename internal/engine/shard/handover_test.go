package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestTableWithLongKeysIsMeasuredWithoutEncoding(t *testing.T) {
	lockTable := openTestTable()
	lockRows(lockTable, 1)
	require.Less(t, lockTable.measureImage(), maxHandoverBytes)
	for index := range maxHandoverBytes / model.MaxKeyBytes {
		lockTable.locks.Restore(lockTable.txns.list[0], fmt.Sprintf("%0*d", model.MaxKeyBytes, index), model.Shared, 1)
	}
	var sizeBytes int
	require.Zero(t, testing.AllocsPerRun(20, func() { sizeBytes = lockTable.measureImage() }))
	require.Greater(t, sizeBytes, maxHandoverBytes)
}
