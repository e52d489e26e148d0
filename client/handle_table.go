package client

const (
	// The handle of an AsyncTxn packs its pipeline's number and a sequence number.
	// Pipelines are numbered from 1, so the handles of Txns belong to none.
	sequenceBits     = 48
	maxPipelineCount = 1<<(64-sequenceBits) - 1

	minHandleSlots = 16
)

// handleTable has the open transactions of a pipeline. It does not reuse a handle: a stream that a transaction
// has left may answer its handle at any later time, and that reply must not reach another transaction.
type handleTable struct {
	// slots is indexed by handle modulo its length, which is a power of two. At least half of it is free.
	slots      []handleSlot
	txnCount   int
	lastHandle uint64
}

type handleSlot struct {
	handle uint64
	txn    *AsyncTxn // nil if the slot is free
}

func makeHandleTable(pipelineNumber uint64) handleTable {
	return handleTable{slots: make([]handleSlot, minHandleSlots), lastHandle: pipelineNumber << sequenceBits}
}

func (h *handleTable) getSlot(handle uint64) *handleSlot {
	return &h.slots[handle&uint64(len(h.slots)-1)]
}

// allocateHandle routes the replies to a new handle to txn. The sequence lasts for years at a million handles per second.
func (h *handleTable) allocateHandle(txn *AsyncTxn) uint64 {
	if h.txnCount++; 2*h.txnCount > len(h.slots) {
		h.growSlots()
	}
	for {
		h.lastHandle = h.lastHandle>>sequenceBits<<sequenceBits | (h.lastHandle+1)%(1<<sequenceBits)
		if slot := h.getSlot(h.lastHandle); slot.txn == nil {
			*slot = handleSlot{h.lastHandle, txn}
			return h.lastHandle
		}
	}
}

// growSlots causes no collision, because handles that differ modulo a length also differ modulo its double.
func (h *handleTable) growSlots() {
	previous := h.slots
	h.slots = make([]handleSlot, 2*len(previous))
	for _, slot := range previous {
		if slot.txn != nil {
			*h.getSlot(slot.handle) = slot
		}
	}
}

func (h *handleTable) freeHandle(handle uint64) {
	*h.getSlot(handle) = handleSlot{}
	h.txnCount--
}

// findTxn returns nil if handle has been freed.
func (h *handleTable) findTxn(handle uint64) *AsyncTxn {
	if slot := h.getSlot(handle); slot.handle == handle {
		return slot.txn
	}
	return nil
}

// visitTxns yields each transaction that stays open meanwhile at least once. If yield allocates handles, it may also yield ended ones.
func (h *handleTable) visitTxns(yield func(*AsyncTxn) bool) {
	for _, slot := range h.slots {
		if slot.txn != nil && !yield(slot.txn) {
			return
		}
	}
}
