package coordinator

import (
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// reservedIDCount is the size of a range, and so the nanoseconds by which it advances the loop's Timestamps.
	reservedIDCount = 1 << 14
	// maxReservedIDAge keeps IDs close to their transactions' begin, from which retention is counted.
	maxReservedIDAge = 900 * time.Millisecond
	// A lock call needs no particular ID, and gets a new one unless its own is from one of the last recentRangeCount ranges.
	recentRangeCount = 4
	// maxRangeCount bounds the memory of an idle input. It allows a pipelined call an upload of at least 229 s.
	maxRangeCount = 256
)

// reservedIDs are the Timestamps that only one Input may use as a TxnID.Sequence.
type reservedIDs struct {
	// starts has the first number of each range, newest first. Calls arrive in order, so one of any range from that of lastUsed may be on its way.
	starts []uint64
	// lastUsed only rises, so a repeated call cannot run a second time.
	lastUsed uint64
}

// ReserveIDs returns the input's current range, after replacing it if it is old or a quarter is used.
func (i *Input) ReserveIDs() *pb.ReservedIDs {
	context, r := i.session.coordinator.Context, &i.reserved
	if now := uint64(context.NextTimestamp()); len(r.starts) == 0 || now > r.starts[0]+uint64(maxReservedIDAge) || r.lastUsed >= r.starts[0]+reservedIDCount/4 {
		r.addRange(now)
		context.ObserveTimestamp(model.Timestamp(now + reservedIDCount))
	}
	return &pb.ReservedIDs{Coordinator: i.session.coordinator.txns.coordinatorID, FirstSequence: r.starts[0], Count: reservedIDCount}
}

func (r *reservedIDs) addRange(start uint64) {
	r.starts = slices.Insert(r.starts[:min(len(r.starts), maxRangeCount-1)], 0, start)
	for len(r.starts) > recentRangeCount && r.starts[len(r.starts)-2] <= r.lastUsed {
		r.starts = r.starts[:len(r.starts)-1]
	}
}

// takeSequence marks sequence, unless it is 0, as used, or returns why the call cannot have it.
func (r *reservedIDs) takeSequence(sequence uint64) ending {
	switch {
	case sequence == 0:
	case sequence <= r.lastUsed:
		return makeInvalid("txn_sequence %d is not above %d, which this stream has used", sequence, r.lastUsed)
	case slices.ContainsFunc(r.starts, func(start uint64) bool { return sequence-start < reservedIDCount }):
		r.lastUsed = sequence
	case r.precedesRanges(sequence, maxRangeCount):
		return ending{outcome: model.OutcomeOverloaded, detail: "the call arrived after its txn_sequence had expired"}
	default:
		return makeInvalid("txn_sequence %d is not reserved for this stream", sequence)
	}
	return ending{}
}

// precedesRanges reports whether the input has had rangeCount ranges after sequence.
func (r *reservedIDs) precedesRanges(sequence uint64, rangeCount int) bool {
	return len(r.starts) >= rangeCount && sequence < r.starts[rangeCount-1]
}
