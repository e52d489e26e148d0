package coordinator

const (
	// maxSmallCommitBytes is the size of a commit's writes up to which it bypasses the window.
	maxSmallCommitBytes = 1 << 10
	// commitWindowBytes of writes in flight make further large commits wait.
	commitWindowBytes = 2 << 20
	// maxQueuedCommitBytes of waiting writes make the coordinator refuse new transactions.
	maxQueuedCommitBytes = 64 << 20
)

// commitWindow limits the large commits that one event loop has in flight. Admission cannot, because
// a transaction's size is unknown until it commits. Without it, a burst of large commits overflows the
// peer links and delays heartbeats beyond the election timeout. See journal/independent-check.md.
type commitWindow struct {
	inFlightBytes int
	queuedBytes   int
	queue         []*transaction
}

func (w *commitWindow) isBacklogged() bool { return w.queuedBytes >= maxQueuedCommitBytes }

// admitCommit sends the first requests of a commit with writeBytes of writes, once the window has space.
func (c *Coordinator) admitCommit(txn *transaction, writeBytes int) {
	if writeBytes <= maxSmallCommitBytes {
		c.sendCommitRequests(txn, nil)
		return
	}
	txn.windowBytes, txn.isCommitQueued = int32(writeBytes), true
	c.window.queue = append(c.window.queue, txn)
	c.window.queuedBytes += writeBytes
	c.sendQueuedCommits()
}

// releaseWindowSpace gives the space of an ended transaction to the queued commits.
func (c *Coordinator) releaseWindowSpace(txn *transaction) {
	if txn.windowBytes > 0 && !txn.isCommitQueued {
		c.window.inFlightBytes -= int(txn.windowBytes)
		c.sendQueuedCommits()
	}
}

func (c *Coordinator) sendQueuedCommits() {
	for window := &c.window; len(window.queue) > 0 && window.inFlightBytes < commitWindowBytes; {
		txn := window.queue[0]
		window.queue[0] = nil
		window.queue = window.queue[1:]
		window.queuedBytes -= int(txn.windowBytes)
		if txn.isCommitting() {
			txn.isCommitQueued = false
			window.inFlightBytes += int(txn.windowBytes)
			c.sendCommitRequests(txn, nil)
		}
	}
}
