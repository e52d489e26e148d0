package transport

import (
	"sync/atomic"
	"time"
)

const (
	// rerouteTicks without a receipt move a connection's traffic to other paths. Receipts
	// are delayed by up to one tick, and the sum must be well below the election timeout.
	rerouteTicks = 3
	// A long round trip and each late receipt extend that, together by up to maxToleranceTicks, because
	// rerouting adds load to a saturated node. One late receipt expires per toleranceDecayTicks.
	maxToleranceTicks   = 3
	toleranceDecayTicks = 100
	// redialTicks without a receipt start the search for a new connection,
	// because TCP's own retransmissions back off for up to minutes.
	redialTicks = 6
	// lossTicks covers two of TCP's retransmission timeouts, which a full link causes by dropping packets.
	lossTicks = 12
	// closeTicks without a receipt close a connection.
	closeTicks = 100
	// lazyTicks extends the timeouts for kindLazyFrames. It exceeds the default interval of liveness queries.
	lazyTicks = 11
)

// connectionHealth detects that a connection has stopped working in either direction.
type connectionHealth struct {
	// The counts are of packets with needsReceipt: written, confirmed by the peer, read, and confirmed to the peer.
	writtenCount, confirmedCount, readCount, reportedCount atomic.Uint32
	// promptWrittenCount and promptReadCount are the counts as of the last packet other than kindLazyFrames.
	promptWrittenCount, promptReadCount atomic.Uint32
	// unreportedTicks is the age of the oldest packet whose receipt has not been written.
	unreportedTicks atomic.Int32
	baseRoundTrip   time.Duration // belongs to congestionMeter
	// isDelivering and hasPartialPacket show that input arrives although readCount does not advance.
	isDelivering, hasPartialPacket atomic.Bool
	isPeerBusy                     atomic.Bool
	isStalled                      atomic.Bool
	// isWithdrawn excludes a main connection from the routes, while its own link still uses it.
	isWithdrawn atomic.Bool

	// The remaining fields belong to the monitor goroutine. The previous counts are those of the last tick.
	previousConfirmedCount, previousReadCount uint32
	stallTicks                                int   // since the last receipt, while one is outstanding
	lazyWaitTicks                             int   // precede stallTicks while only receipts of kindLazyFrames are outstanding
	lossWaitTicks                             int   // precede stallTicks while the control connection gets receipts
	receiptTick                               int64 // of the last receipt
	stallStartTick                            int64 // the first that stallTicks has counted
	silentTicks                               int   // since a receipt was last outstanding
	roundTripTicks, lateReceiptCount          int
}

func (h *connectionHealth) setRoundTrip(roundTrip time.Duration) {
	h.baseRoundTrip = roundTrip
	h.roundTripTicks = int(roundTrip.Round(tickInterval) / tickInterval)
}

func countPacket(kind packetKind, count, promptCount *atomic.Uint32) {
	if updated := count.Add(1); kind != kindLazyFrames {
		promptCount.Store(updated)
	}
}

// isCountAhead compares two counts that may have wrapped around.
func isCountAhead(count, reference uint32) bool { return int32(count-reference) > 0 }

// recordWrite returns the receiptCount of the packet.
func (h *connectionHealth) recordWrite(kind packetKind) uint32 {
	if kind.needsReceipt() {
		countPacket(kind, &h.writtenCount, &h.promptWrittenCount)
	}
	h.unreportedTicks.Store(0)
	readCount := h.readCount.Load()
	h.reportedCount.Store(readCount)
	return readCount
}

func (h *connectionHealth) recordRead(received *packet) {
	h.hasPartialPacket.Store(false)
	h.confirmedCount.Store(received.receiptCount)
	if received.kind.needsReceipt() {
		countPacket(received.kind, &h.readCount, &h.promptReadCount)
	} else if received.kind == kindBusy {
		h.isPeerBusy.Store(true)
	}
}

// advanceTimeouts updates isStalled. It reports whether a long frame, a queue or backpressure, which are not stalls, delay receipts.
// control is that of the control connection to the same peer, or nil if there is none or h is that one.
//
// A full link must not look like a failed one: another path shares it, and would carry all unacknowledged frames once more.
func (h *connectionHealth) advanceTimeouts(tick int64, control *connectionHealth) (isBusy bool) {
	confirmedCount, isPeerBusy := h.confirmedCount.Load(), h.isPeerBusy.Swap(false)
	// Receipts wait behind a packet that is still arriving. A new connection would start it again, and it might never complete.
	isReaderBlocked := (h.hasPartialPacket.Load() || h.isDelivering.Load()) && h.readCount.Load() == h.previousReadCount
	// They also wait behind earlier packets. If instead this direction is cut, the peer stops sending, and control does not wait for that.
	isReaderBlocked = isReaderBlocked || control != nil && h.readCount.Load() != h.previousReadCount && !h.isStalled.Load()
	switch {
	case confirmedCount != h.previousConfirmedCount || isPeerBusy:
		if h.isStalled.Load() {
			h.lateReceiptCount = min(h.lateReceiptCount+1, maxToleranceTicks)
		}
		h.previousConfirmedCount, h.stallTicks, h.silentTicks, h.lazyWaitTicks, h.lossWaitTicks = confirmedCount, 0, 0, 0, 0
		h.receiptTick = tick
		h.isStalled.Store(false)
	case confirmedCount == h.writtenCount.Load():
		h.silentTicks++
	case h.lazyWaitTicks < lazyTicks && !isCountAhead(h.promptWrittenCount.Load(), confirmedCount):
		h.lazyWaitTicks++
	case isReaderBlocked:
		h.lossWaitTicks = 0
	case control != nil && tick-control.receiptTick <= rerouteTicks && h.lossWaitTicks < lossTicks && !h.isStalled.Load():
		h.lossWaitTicks++
	default:
		if h.stallTicks == 0 {
			h.stallStartTick = tick
		}
		h.stallTicks, h.silentTicks = h.stallTicks+1, 0
		if h.stallTicks >= rerouteTicks+min(h.roundTripTicks+h.lateReceiptCount, maxToleranceTicks) {
			h.isStalled.Store(true)
		}
	}
	if tick%toleranceDecayTicks == 0 {
		h.lateReceiptCount = max(h.lateReceiptCount-1, 0)
	}
	return isPeerBusy || isReaderBlocked
}

// sharesStall reports whether control has stalled, and the receipts of h, its main connection, ended at about the start of that stall.
func (h *connectionHealth) sharesStall(tick int64, control *connectionHealth) bool {
	return control.isStalled.Load() && h.receiptTick < control.stallStartTick+rerouteTicks && tick-h.receiptTick >= rerouteTicks-1
}

// takeDuePacket returns the kind of packet, if any, that this tick must write.
func (h *connectionHealth) takeDuePacket(needsKeepAlive bool) (kind packetKind, isDue bool) {
	readCount := h.readCount.Load()
	isBusy := (h.hasPartialPacket.Swap(false) || h.isDelivering.Load()) && readCount == h.previousReadCount
	h.previousReadCount = readCount
	switch {
	case isBusy:
		return kindBusy, true
	case needsKeepAlive:
		return kindKeepAlive, true
	case readCount == h.reportedCount.Load():
		return kindReceipt, false
	default:
		return kindReceipt, h.unreportedTicks.Add(1) > lazyTicks || isCountAhead(h.promptReadCount.Load(), h.reportedCount.Load())
	}
}
