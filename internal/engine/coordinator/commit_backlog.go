package coordinator

import "github.com/edgechase/edgechase/internal/base/memorybudget"

// A session with under minBlockedSessionBytes of unfinished commits is never blocked, so small commits continue beside a flood.
const minBlockedSessionBytes = 64 << 10

// commitBacklog is one Input's share of the unfinished commits. A commit waits for no call of any
// client, so blocking the session's input cannot keep it from finishing. Admission cannot bound them: a client
// may open any number of slow transactions, each of which holds locks, and then commit them all at once.
type commitBacklog struct {
	byteCount int
	// loopByteCount is the sum of byteCount over the loop's inputs of the same kind, closed ones included.
	loopByteCount *int
	waiters       []func()
}

func (b *commitBacklog) isFull() bool {
	return *b.loopByteCount > memorybudget.CommitValues.GetBytes() && b.byteCount >= minBlockedSessionBytes
}

func (b *commitBacklog) addCommit(writeBytes int) {
	b.byteCount += writeBytes
	*b.loopByteCount += writeBytes
}

func (b *commitBacklog) removeCommit(writeBytes int) {
	b.byteCount -= writeBytes
	*b.loopByteCount -= writeBytes
	if len(b.waiters) > 0 && !b.isFull() {
		for _, waiter := range b.waiters {
			waiter()
		}
		b.waiters = nil
	}
}

// IsBlocked reports whether the caller should stop reading calls, because too many values wait for their commit.
func (i *Input) IsBlocked() bool { return i.commits.isFull() }

// NotifyWhenUnblocked requires IsBlocked. It has notify called once, which must not use the Coordinator.
func (i *Input) NotifyWhenUnblocked(notify func()) {
	i.commits.waiters = append(i.commits.waiters, notify)
}
