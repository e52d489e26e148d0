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
)

// reservedIDs are the Timestamps that only one Input may use as a TxnID.Sequence.
type reservedIDs struct {
	// starts has the first number of each recent range, newest first. Calls of the older ones may still be on their way.
	starts [4]uint64
	// lastUsed only rises, so a repeated call cannot run a second time.
	lastUsed uint64
}

// ReserveIDs returns the input's current range, after replacing it if it is old or a quarter is used.
func (i *Input) ReserveIDs() *pb.ReservedIDs {
	context, r := i.session.coordinator.Context, &i.reserved
	if now := uint64(context.NextTimestamp()); now > r.starts[0]+uint64(maxReservedIDAge) || r.lastUsed >= r.starts[0]+reservedIDCount/4 {
		copy(r.starts[1:], r.starts[:])
		r.starts[0] = now
		context.ObserveTimestamp(model.Timestamp(now + reservedIDCount))
	}
	return &pb.ReservedIDs{Coordinator: i.session.coordinator.txns.coordinatorID, FirstSequence: r.starts[0], Count: reservedIDCount}
}

// takeSequence marks sequence, unless it is 0, as used, or returns why the call cannot have it.
func (r *reservedIDs) takeSequence(sequence uint64) ending {
	switch {
	case sequence == 0:
	case sequence <= r.lastUsed:
		return makeInvalid("txn_sequence %d is not above %d, which this stream has used", sequence, r.lastUsed)
	case slices.ContainsFunc(r.starts[:], func(start uint64) bool { return start != 0 && sequence-start < reservedIDCount }):
		r.lastUsed = sequence
	case r.hasExpired(sequence):
		return ending{outcome: model.OutcomeOverloaded, detail: "the call arrived after its txn_sequence had expired"}
	default:
		return makeInvalid("txn_sequence %d is not reserved for this stream", sequence)
	}
	return ending{}
}

func (r *reservedIDs) hasExpired(sequence uint64) bool { return sequence < r.starts[len(r.starts)-1] }
