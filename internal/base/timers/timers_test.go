package timers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimersRunInOrderUnlessStopped(t *testing.T) {
	var queue Queue
	var order []string
	record := func(name string) func() { return func() { order = append(order, name) } }
	queue.Schedule(20, record("second"))
	stopped := queue.Schedule(5, record("stopped"))
	queue.Schedule(20, record("third"))
	first := queue.Schedule(10, record("first"))
	late := queue.Schedule(21, record("late"))
	stopped.Stop()
	queue.Run(20)
	first.Stop()
	require.Equal(t, []string{"first", "second", "third"}, order)
	require.True(t, late.IsPending())
	require.EqualValues(t, 21, queue.GetNextDeadline())
}
