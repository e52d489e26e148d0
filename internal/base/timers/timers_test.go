package timers

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

func TestRandomTimersRunInTheOrderOfAStableSort(t *testing.T) {
	const timerCount, deadlineCount = 2000, 100
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue
	var expected, actual []int
	scheduled, deadlines := make([]*Timer, timerCount), make([]time.Duration, timerCount)
	for index := range timerCount {
		deadlines[index] = time.Duration(random.IntN(deadlineCount))
		scheduled[index] = queue.Schedule(deadlines[index], func() { actual = append(actual, index) })
		scheduled[random.IntN(timerCount)].Stop()
	}
	for index, timer := range scheduled {
		if timer.IsPending() {
			expected = append(expected, index)
		}
	}
	slices.SortStableFunc(expected, func(left, right int) int { return cmp.Compare(deadlines[left], deadlines[right]) })
	queue.Run(deadlineCount)
	require.Equal(t, expected, actual)
}
