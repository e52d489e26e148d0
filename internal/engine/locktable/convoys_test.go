package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// convoyRow is one row, and a clock. The state of a transaction says whether it is open.
type convoyRow struct {
	*Table[bool]
	now model.Timestamp
}

var convoyKey = []byte("tariff")

func isOpenTxn(txn *Txn[bool]) bool { return txn.State }

// requestLock grants or queues a request of txn, as a shard does.
func (r *convoyRow) requestLock(txn *Txn[bool], mode model.Mode, class Class) *Txn[bool] {
	request := r.TryAcquire(txn, convoyKey, mode, 1)
	if request == nil && mode == model.Shared {
		request = r.TryPass(txn, convoyKey, model.Shared, 1, r.now, isOpenTxn)
	}
	if request == nil {
		request = r.Enqueue(txn, convoyKey, mode, 1, class)
	}
	r.now++
	request.Since = r.now
	return txn
}

func (r *convoyRow) beginTxn(mode model.Mode) *Txn[bool] {
	return r.requestLock(&Txn[bool]{State: true}, mode, ClassEntrant)
}

func (r *convoyRow) advanceTime(duration model.Timestamp) {
	r.now += duration
	onGrant := func(grant *Request[bool]) { grant.Since = r.now }
	r.GrantWaiters(0, onGrant)
	r.PassConvoys(r.now, isOpenTxn, onGrant)
}

func TestWriterWaitsForOneGenerationOfPassingReaders(t *testing.T) {
	r := &convoyRow{Table: New[bool]()}
	holder, writer, queued := r.beginTxn(model.Shared), r.beginTxn(model.Exclusive), r.beginTxn(model.Shared)
	r.advanceTime(minSlowHoldTime / 2)
	require.NotNil(t, queued.Wait)
	r.advanceTime(minSlowHoldTime / 2)
	require.Nil(t, queued.Wait)
	require.False(t, r.HasConvoys())
	secondWriter, passer := r.beginTxn(model.Exclusive), r.beginTxn(model.Shared)
	require.Nil(t, passer.Wait)

	r.Release(holder)
	r.advanceTime(2 * minSlowHoldTime)
	late := r.beginTxn(model.Shared)
	r.advanceTime(minSlowHoldTime)
	require.NotNil(t, late.Wait)
	r.Release(queued)
	r.Release(passer)
	r.advanceTime(1)
	require.Nil(t, writer.Wait)
	require.NotNil(t, secondWriter.Wait)
	require.False(t, r.HasConvoys())
}

func TestReadersDoNotPass(t *testing.T) {
	for name, block := range map[string]func(r *convoyRow, holder *Txn[bool]){
		"an upgrade": func(r *convoyRow, _ *Txn[bool]) {
			r.requestLock(r.beginTxn(model.Shared), model.Exclusive, ClassHolder)
		},
		"behind a holder that is ending": func(_ *convoyRow, holder *Txn[bool]) { holder.State = false },
		"a new writer that others wait for": func(r *convoyRow, _ *Txn[bool]) {
			r.requestLock(&Txn[bool]{State: true}, model.Exclusive, ClassQueueBlocker)
		},
	} {
		r := &convoyRow{Table: New[bool]()}
		holder := r.beginTxn(model.Shared)
		r.beginTxn(model.Exclusive)
		r.advanceTime(minSlowHoldTime)
		require.Nil(t, r.beginTxn(model.Shared).Wait)
		block(r, holder)
		reader := r.beginTxn(model.Shared)
		r.advanceTime(minSlowHoldTime / 2)
		require.NotNil(t, reader.Wait, name)
	}
}
