package cputime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestComputingIncreasesTheTimesOfTheProcessAndItsCores(t *testing.T) {
	start, err := Read()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		current, err := Read()
		increase := current.Subtract(start)
		return err == nil && increase.GetProcessSeconds() > 0.01 && increase.User+increase.Kernel > 0.01
	}, time.Minute, time.Microsecond)
}

func TestSubtractReturnsNoNegativeTime(t *testing.T) {
	require.Equal(t, Times{User: 2}, Times{User: 3, IOWait: 1}.Subtract(Times{User: 1, IOWait: 2}))
}
