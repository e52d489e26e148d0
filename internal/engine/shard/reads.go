package shard

import (
	"slices"
	"unsafe"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// sendGrant answers the last request of txn with the rows of its granted keys.
func (t *table) sendGrant(txn *transaction, keys [][]byte) {
	t.values, t.valueBytes = t.values[:0], t.valueBytes[:0]
	for _, key := range keys {
		// ReadCached does not retain its argument, so the key needs no copy.
		value, isCached := t.rows.ReadCached(unsafe.String(unsafe.SliceData(key), len(key)))
		const maxReusedValueBytes = 64 << 10
		byteCount := len(t.valueBytes) + len(value.Data)
		if !isCached || byteCount > maxReusedValueBytes || !t.pacer.canSend(byteCount) {
			t.startRead(newGrantRead(txn, keys))
			return
		}
		start := len(t.valueBytes)
		t.valueBytes = append(t.valueBytes, value.Data...)
		t.values = append(t.values, model.Value{Data: t.valueBytes[start:], Exists: value.Exists})
	}
	t.pacer.addSentBytes(len(t.valueBytes))
	t.sendValues(txn, t.values)
}

// grantRead is a grant whose reply waits for the disk or the pacer. The locks keep its rows unchanged meanwhile.
type grantRead struct {
	txn     *transaction
	request uint32
	keys    []string
	// isResumed means that the pacer has admitted and counted the reply.
	isResumed bool
	// hasFailed means that a row is damaged. It must not be sent as absent.
	hasFailed bool
	// values is nil once the reply cannot be sent.
	values                    []model.Value
	remainingCount, byteCount int
}

func newGrantRead(txn *transaction, keys [][]byte) *grantRead {
	read := &grantRead{txn: txn, request: txn.State.request, keys: make([]string, len(keys))}
	for index, key := range keys {
		read.keys[index] = string(key)
	}
	return read
}

func (t *table) isReadPending(read *grantRead) bool {
	return t.isCurrent() && read.txn.State.request == read.request && read.txn.State.phase == phaseLocking
}

func (t *table) startRead(read *grantRead) {
	read.values = make([]model.Value, len(read.keys))
	read.remainingCount = len(read.keys)
	read.byteCount = 0
	for index, key := range read.keys {
		t.rows.Read(key, func(value model.Value, err error) {
			read.hasFailed = read.hasFailed || err != nil
			read.byteCount += len(value.Data)
			if read.byteCount > model.MaxReadBytes || !read.isResumed && !t.pacer.canSend(read.byteCount) {
				read.values = nil
			} else if read.values != nil {
				read.values[index] = model.Value{Data: slices.Clone(value.Data), Exists: value.Exists}
			}
			read.remainingCount--
			if read.remainingCount == 0 && t.isReadPending(read) {
				t.finishRead(read)
			}
		})
	}
}

func (t *table) finishRead(read *grantRead) {
	switch {
	case read.hasFailed:
		t.failRequest(read.txn, model.OutcomeUnavailable)
	case read.byteCount > model.MaxReadBytes:
		t.failRequest(read.txn, model.OutcomeInvalidArgument)
	case read.values == nil:
		t.pacer.deferRead(deferredRead{read.byteCount, func() bool { return t.resumeRead(read) }})
	default:
		if !read.isResumed {
			t.pacer.addSentBytes(read.byteCount)
		}
		t.sendValues(read.txn, read.values)
	}
}

// resumeRead reads the rows again, so that a deferred reply holds no values. It reports whether they are still needed.
func (t *table) resumeRead(read *grantRead) bool {
	if !t.isReadPending(read) {
		return false
	}
	if read.txn.State.isReleased {
		t.sendLockFailure(getLastRequestID(read.txn), model.OutcomeLockLost, nil)
		return false
	}
	read.isResumed = true
	t.startRead(read)
	return true
}

func (t *table) sendValues(txn *transaction, values []model.Value) {
	if txn.State.isReleased {
		t.sendLockFailure(getLastRequestID(txn), model.OutcomeLockLost, nil)
		return
	}
	t.lockReply = wire.LockReply{Wait: getLastRequestID(txn), Token: txn.State.token, Floor: txn.State.floor, Values: values}
	t.Context.SendToCoordinator(txn.ID.Coordinator, &t.lockReply)
}
