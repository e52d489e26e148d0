package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// tryDefer keeps a message that has to wait for a hold or a cut, and reports whether it did.
func (c *snapshotCutter) tryDefer(from model.NodeID, envelope wire.Envelope) bool {
	isDeferred := false
	if hold := c.holds.blockingHold; hold != nil {
		isDeferred = hold.blocksMessage(&c.env.buffers.codec, envelope)
	} else if len(c.cuts) > 0 && envelope.Kind == wire.KindDecision {
		isDeferred = c.isDecisionEarly(envelope)
	}
	if isDeferred {
		c.holds.deferred = append(c.holds.deferred, makeDeferredMessage(from, envelope))
	}
	return isDeferred
}

// blocksMessage lets the detector continue, because a deferred pin would expire and leave its cycle unbroken (P3).
func (h *snapshotHold) blocksMessage(decoder *codec.Codec, envelope wire.Envelope) bool {
	switch envelope.Kind {
	case wire.KindCommitHoldReply, wire.KindDelegationRecall:
		return false
	case wire.KindSnapshotControl:
		var request wire.SnapshotControl
		return decoder.Decode(envelope.Payload, &request) == nil && h.blocksStep(&request)
	case wire.KindShardDetection:
		var detection wire.ShardDetection
		return envelope.IsProbe() && decoder.Decode(envelope.Payload, &detection) == nil && h.deferredTxns[detection.GetTxn()]
	case wire.KindLockRequest:
		var request wire.LockRequest
		if decoder.Decode(envelope.Payload, &request) == nil {
			h.deferredTxns[request.Wait.Txn] = true
		}
		return true
	default:
		return true
	}
}

func (h *snapshotHold) blocksStep(request *wire.SnapshotControl) bool {
	switch request.Step {
	case wire.StepHoldAndCut:
		return true
	case wire.StepHold: // Two holds of all shards would wait for each other, so checkOpening refuses the second.
		return h.request.Step == wire.StepHoldAndCut
	case wire.StepClose: // It must not overtake its own deferred hold, which nothing would then end early.
		return request.Snapshot != h.request.Snapshot
	default:
		return false
	}
}

// isDecisionEarly reports whether a decision would add rows to the view of a cut that excludes its transaction.
// A decision writes at once, but a view is taken only when its cut is applied.
func (c *snapshotCutter) isDecisionEarly(envelope wire.Envelope) bool {
	var decision wire.Decision
	return c.env.buffers.codec.Decode(envelope.Payload, &decision) == nil && slices.ContainsFunc(c.cuts, func(cut *snapshotCut) bool {
		_, isIncluded := cut.owners[c.holds.txns.find(decision.Txn)]
		return !cut.isCutApplied && !isIncluded
	})
}
