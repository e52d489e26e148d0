package coordinator

const (
	// maxSmallCommitBytes is the size of a commit's writes up to which it bypasses the window.
	maxSmallCommitBytes = 1 << 10
	// commitWindowBytes of writes in flight make further large commits wait.
	commitWindowBytes = 2 << 20
	// maxQueuedCommitBytes of waiting writes make the coordinator refuse new transactions.
	maxQueuedCommitBytes = 64 << 20
)

// windowPosition says where a commit is in the commitWindow.
type windowPosition uint8

const (
	// windowOutside is the position of a small commit, and of one that has ended.
	windowOutside windowPosition = iota
	windowQueued
	windowInFlight
	// windowSuspended waits for a route. It takes no space, or one unreachable shard would
	// delay the large commits of all others.
	windowSuspended

	windowPositionCount
)

// windowEntry is a transaction's part of the commitWindow.
type windowEntry struct {
	writeBytes int32
	position   windowPosition
}

// isWaiting reports whether the window holds the commit's requests back.
func (e windowEntry) isWaiting() bool {
	return e.position == windowQueued || e.position == windowSuspended
}

// commitWindow limits the large commits that one event loop has in flight. Admission cannot, because
// a transaction's size is unknown until it commits. Without it, a burst of large commits overflows the
// peer links and delays heartbeats beyond the election timeout. See journal/independent-check.md.
type commitWindow struct {
	// bytesAt sums the entries' writeBytes by position. The sum for windowOutside is not used.
	bytesAt [windowPositionCount]int
	// queue has every queued commit, and those that ended while queued.
	queue []*transaction
}

func (w *commitWindow) isBacklogged() bool {
	return w.bytesAt[windowQueued]+w.bytesAt[windowSuspended] >= maxQueuedCommitBytes
}

func (w *commitWindow) moveCommit(txn *transaction, position windowPosition) {
	entry := &txn.window
	w.bytesAt[entry.position] -= int(entry.writeBytes)
	w.bytesAt[position] += int(entry.writeBytes)
	entry.position = position
	if position == windowQueued {
		w.queue = append(w.queue, txn)
	}
}

// admitNext returns the first queued commit, now in flight, or nil if there is none or no space.
func (w *commitWindow) admitNext() *transaction {
	for len(w.queue) > 0 && w.bytesAt[windowInFlight] < commitWindowBytes {
		txn := w.queue[0]
		w.queue[0] = nil
		w.queue = w.queue[1:]
		if txn.window.position == windowQueued {
			w.moveCommit(txn, windowInFlight)
			return txn
		}
	}
	return nil
}
