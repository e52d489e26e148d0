package coordinator

import (
	"math"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// addIncrement joins an INCREMENT step to the earlier steps of the row, and returns the mode that it needs. Steps that can never
// succeed together need the exclusive mode, in which they run like ADD, and fail.
func (r *stepRow) addIncrement(step *pb.Step) model.Mode {
	minimum, maximum := int64(math.MinInt64), int64(math.MaxInt64)
	if step.Minimum != nil {
		minimum = step.GetMinimum()
	}
	if step.Maximum != nil {
		maximum = step.GetMaximum()
	}
	change, isPossible := model.MakeBoundedDelta(step.GetDelta(), minimum, maximum)
	if isPossible && r.mode == model.Increment {
		change, isPossible = r.change.Append(change)
	}
	if r.change = change; !isPossible {
		return model.Exclusive
	}
	return model.Increment
}

// getChange returns zero unless key, which belongs to the pending call, has model.Increment mode or mayDowngrade.
func (c *pipelinedCall) getChange(key callKey) model.BoundedDelta {
	if key.mode != model.Increment && !key.mayDowngrade {
		return model.BoundedDelta{}
	}
	return c.program.rows[key.callerIndex].change
}

// requireExclusiveMode makes the increments of the key at index in the pipelined call of txn run like ADD.
func requireExclusiveMode(txn *transaction, index int32) {
	key := &txn.call.keys[index]
	if key.mode == model.Increment {
		key.mode, key.isUnread, txn.pipeline.program.rows[index].mode = model.Exclusive, false, model.Exclusive
	}
}

// applyDowngrade precedes the use of a grant. With model.Shared, the steps of the row run like ADD, and fail.
func applyDowngrade(txn *transaction, mode model.Mode) {
	key := &txn.call.keys[txn.call.grantedCount]
	if key.mayDowngrade && mode != 0 {
		key.mode, key.isUnread, txn.pipeline.program.rows[key.callerIndex].mode = mode, mode == model.Increment, mode
	}
	key.mayDowngrade = false
}

// markRefused ends a request that has left the transaction on its shard, possibly without a lock. The release must reach that shard.
func (l *lockCall) markRefused() {
	l.isNextKeyBlocked, l.hasWaitNotice, l.queuedAt, l.triedCount = true, false, 0, max(l.triedCount, l.grantedCount+1)
}

// convertCallWrite is convertWrite for a write of the pending commit, which may stand for a reserved increment.
func (c *pipelinedCall) convertCallWrite(write *pb.Write) wire.RowWrite {
	if p := c.program; p != nil && p.hasIncrements {
		if index := p.findRow(write.GetKey()); index >= 0 && p.rows[index].mode == model.Increment {
			return wire.RowWrite{Key: write.GetKey(), IsIncrement: true, Delta: p.rows[index].change.Delta}
		}
	}
	return convertWrite(write)
}

func isIncrement(write wire.RowWrite) bool { return write.IsIncrement }
