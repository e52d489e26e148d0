package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/verify/history"
)

func TestCallIsOverdueOnlyAfterItsLimitAndTheGracePeriod(t *testing.T) {
	for _, test := range []struct {
		call     history.LockCall
		expected bool
	}{
		{history.LockCall{EndTime: 9_000_000}, false},
		{history.LockCall{NoWait: true, EndTime: 200_000}, false},
		{history.LockCall{NoWait: true, EndTime: 260_000}, true},
		{history.LockCall{Timeout: 100_000, EndTime: 300_000}, false},
		{history.LockCall{Timeout: 100_000, EndTime: 360_000}, true},
		{history.LockCall{Timeout: 100_000, EndTime: 360_000, Granted: true}, false},
	} {
		require.Equal(t, test.expected, isOverdue(test.call), "%+v", test.call)
	}
}
