package deadlock

import "slices"

// takeBatch removes and returns the first maxCount elements of queue, or all of them.
func takeBatch[T any](queue *[]T, maxCount int) []T {
	count := min(len(*queue), maxCount)
	batch := (*queue)[:count:count]
	*queue = (*queue)[count:]
	return batch
}

// takeFirst removes and returns the first element of queue, which keeps no reference to it.
func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear(takeBatch(queue, 1))
	return first
}

func deleteElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}
