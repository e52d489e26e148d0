package client

import "time"

const minHandleSlots = 16

// handleTable has the open attempts of a stream. It does not reuse a handle: a node may answer one
// that an attempt has left at any later time, and that reply must not reach another attempt.
type handleTable struct {
	// slots is indexed by handle modulo its length, which is a power of two. At least half of it is free.
	slots      []handleSlot
	usedCount  int
	lastHandle uint64
}

// handleSlot is what a stream knows of an attempt, in one cache line. The stream's mutex guards it, and the fields of the attempt that do not change while it has a slot.
type handleSlot struct {
	handle  uint64
	attempt *attempt // nil if the slot is free
	// executor is that of attempt, whose memory the stream's receiver then need not load.
	executor executor
	// sequence is pb.Call.TxnSequence of the first call, once that is sent.
	sequence uint64
	// pinnedInput, unless it is nil, has an unanswered call with values or a resume, which further calls must not overtake.
	pinnedInput *input
	// commitTime, unless it is 0, is when its commit was queued on the main input. It counts from processStart.
	commitTime time.Duration
	// mainBytes is the attempt's share of stream.mainBytesByClass.
	mainBytes int32
	// isFirstCallPinned means that the unanswered call begins the transaction.
	isFirstCallPinned bool
	isReplyDue        bool
}

func makeHandleTable() handleTable { return handleTable{slots: make([]handleSlot, minHandleSlots)} }

func (h *handleTable) getSlot(handle uint64) *handleSlot {
	return &h.slots[handle&uint64(len(h.slots)-1)]
}

// allocateHandle returns a new handle for a, which is never 0.
func (h *handleTable) allocateHandle(a *attempt) uint64 {
	if h.usedCount++; 2*h.usedCount > len(h.slots) {
		h.growSlots()
	}
	for {
		h.lastHandle++
		if slot := h.getSlot(h.lastHandle); slot.attempt == nil {
			*slot = handleSlot{handle: h.lastHandle, attempt: a, executor: a.executor}
			return h.lastHandle
		}
	}
}

// growSlots causes no collision, because handles that differ modulo a length also differ modulo its double.
func (h *handleTable) growSlots() {
	previous := h.slots
	h.slots = make([]handleSlot, 2*len(previous))
	for _, slot := range previous {
		if slot.attempt != nil {
			*h.getSlot(slot.handle) = slot
		}
	}
}

func (h *handleTable) freeHandle(handle uint64) {
	*h.getSlot(handle) = handleSlot{}
	h.usedCount--
}

// findSlot returns nil unless handle is in use. The result is valid until the next allocateHandle.
func (h *handleTable) findSlot(handle uint64) *handleSlot {
	if slot := h.getSlot(handle); slot.handle == handle && slot.attempt != nil {
		return slot
	}
	return nil
}

// listHandles yields the handles that are in use.
func (h *handleTable) listHandles(yield func(uint64) bool) {
	for index := range h.slots {
		if slot := &h.slots[index]; slot.attempt != nil && !yield(slot.handle) {
			return
		}
	}
}
