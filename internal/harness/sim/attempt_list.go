package sim

import "container/list"

// attemptList keeps attempts in the order of their start. A backlog has hundreds of thousands, of which the oldest end first.
type attemptList struct{ elements list.List }

func (l *attemptList) add(a *attempt) { a.listElement = l.elements.PushBack(a) }

// remove does nothing if a is not in l.
func (l *attemptList) remove(a *attempt) { l.elements.Remove(a.listElement) }

func (l *attemptList) getCount() int { return l.elements.Len() }

// listAttempts returns a copy, oldest first.
func (l *attemptList) listAttempts() []*attempt {
	attempts := make([]*attempt, 0, l.getCount())
	for element := l.elements.Front(); element != nil; element = element.Next() {
		attempts = append(attempts, element.Value.(*attempt))
	}
	return attempts
}
