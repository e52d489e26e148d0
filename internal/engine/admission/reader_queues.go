package admission

// maxQueuedReaders is how many transactions of one gate may wait to read a first row after which others have blocked.
const maxQueuedReaders = 16

// readerQueues bounds the transactions that a row can release at once. All readers behind a writer are granted together, and
// then hold a lock, so no gate may delay them. Further transactions for such a row, which would wait anyway, wait here instead.
type readerQueues struct {
	// blockedFirstKeys caches the first keys of recently blocked holders. Members of a healthy queue do not block again.
	blockedFirstKeys [64]uint64
	byKeyHash        map[uint64]*readerQueue
}

// readerQueue exists while queuedCount readers wait at the row's shard.
type readerQueue struct {
	queuedCount int
	overflow    delayQueue
}

func (r *readerQueues) getCacheEntry(keyHash uint64) *uint64 {
	return &r.blockedFirstKeys[keyHash%uint64(len(r.blockedFirstKeys))]
}

func (r *readerQueues) recordBlockedHolder(firstKeyHash uint64) {
	*r.getCacheEntry(firstKeyHash) = firstKeyHash
}

func (r *readerQueues) addReader(keyHash uint64) {
	if r.byKeyHash == nil {
		r.byKeyHash = map[uint64]*readerQueue{}
	}
	if r.byKeyHash[keyHash] == nil {
		r.byKeyHash[keyHash] = new(readerQueue)
	}
	r.byKeyHash[keyHash].queuedCount++
}

// removeReader returns the overflow once the row's last reader has left.
func (r *readerQueues) removeReader(keyHash uint64) (released delayQueue) {
	queue := r.byKeyHash[keyHash]
	if queue.queuedCount--; queue.queuedCount > 0 {
		return nil
	}
	delete(r.byKeyHash, keyHash)
	return queue.overflow
}

// findOverflow returns the queue that a transaction with this first key must join, or nil.
// Nobody passes an overflow, or its row might never be without readers.
func (r *readerQueues) findOverflow(keyHash uint64) *delayQueue {
	queue := r.byKeyHash[keyHash]
	if queue != nil && (len(queue.overflow) > 0 || queue.queuedCount >= maxQueuedReaders && *r.getCacheEntry(keyHash) == keyHash) {
		return &queue.overflow
	}
	return nil
}
