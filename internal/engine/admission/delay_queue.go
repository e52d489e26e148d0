package admission

// delayQueue implements heap.Interface, with the oldest transaction first.
type delayQueue[T any] []*Ticket[T]

func (q delayQueue[T]) Len() int           { return len(q) }
func (q delayQueue[T]) Less(i, j int) bool { return q[i].age < q[j].age }

func (q delayQueue[T]) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = int32(i), int32(j)
}

func (q *delayQueue[T]) Push(element any) {
	added, _ := element.(*Ticket[T])
	added.queueIndex = int32(len(*q))
	*q = append(*q, added)
}

func (q *delayQueue[T]) Pop() any {
	lastIndex := len(*q) - 1
	last := (*q)[lastIndex]
	(*q)[lastIndex] = nil
	*q = (*q)[:lastIndex]
	return last
}
