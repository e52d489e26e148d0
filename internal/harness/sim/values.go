package sim

import (
	"slices"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	largeValueSizeCount = 10
	minLargeValueBytes  = model.MaxValueBytes >> largeValueSizeCount
)

// mayHaveLargeValue selects half of the keys. They get no add, which needs a number.
func (w *world) mayHaveLargeValue(key string) bool {
	return w.plan.workload.largeValuePercent > 0 && key[len(key)-1]%2 == 0
}

// getMaxReadBytes returns an upper bound of the size of the rows of keys.
func (o *rowOracle) getMaxReadBytes(keys []string) (byteCount int) {
	for _, key := range keys {
		byteCount += max(o.maxValueBytes[key], minLargeValueBytes)
	}
	return byteCount
}

// mayExceedReadLimit reports whether the rows of the current call can be too large for one reply.
func (a *attempt) mayExceedReadLimit() bool {
	byteCount := a.rows.getMaxReadBytes(a.steps[0].keys)
	if a.IsPipelined { // A row that is read and then written can be locked twice.
		byteCount *= 2
	}
	return byteCount > model.MaxReadBytes
}

// drawValue returns a unique value, or the deletion of a row that the attempt has read. Every write thus changes its row.
func (a *attempt) drawValue(key string) model.Value {
	if a.random.drawBool(a.plan.workload.deletePercent) &&
		slices.ContainsFunc(a.Locks, func(lock history.LockCall) bool { return lock.Key == key && lock.Value.Exists }) {
		return model.Value{}
	}
	data := strconv.AppendInt(nil, a.rows.nextInstant(), 10)
	if a.fixedValueBytes > 0 {
		data = append(data, make([]byte, a.fixedValueBytes-len(data))...)
	} else if a.mayHaveLargeValue(key) && a.random.drawBool(a.plan.workload.largeValuePercent) {
		if size := minLargeValueBytes << a.random.drawInt(0, largeValueSizeCount); a.largeValueBytes+size <= model.MaxTxnWriteBytes/2 {
			a.rows.maxValueBytes[key] = max(a.rows.maxValueBytes[key], size)
			a.largeValueBytes += size
			data = append(data, make([]byte, size-len(data))...)
		}
	}
	return model.Value{Data: data, Exists: true}
}
