package bench

import (
	"context"
	"slices"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// blockingTxn is a reusable transaction whose calls block.
type blockingTxn interface {
	lockRows(ctx context.Context, keys []string, mode model.Mode, limit lockLimit) ([]client.Row, error)
	commitWrites(ctx context.Context, writes []client.Write) error
	rollBack(ctx context.Context)
}

// goroutineTxn is a targetTxn that runs each call of a blockingTxn on its own goroutine.
type goroutineTxn struct {
	runContext context.Context
	post       func(func())
	handler    client.ResultHandler
	calls      blockingTxn
	cancelCall context.CancelFunc
}

func (*goroutineTxn) Begin(client.TxnOptions) {}

func (*goroutineTxn) ID() string { return "" }

func (*goroutineTxn) Age() uint64 { return 0 }

func (t *goroutineTxn) Cancel() { t.cancelCall() }

func (t *goroutineTxn) Lock(keys []string, mode model.Mode, limit lockLimit) {
	keys = slices.Clone(keys)
	t.startCall(func(ctx context.Context) ([]client.Row, error) { return t.calls.lockRows(ctx, keys, mode, limit) })
}

func (t *goroutineTxn) Commit(writes []client.Write) {
	writes = slices.Clone(writes)
	t.startCall(func(ctx context.Context) ([]client.Row, error) { return nil, t.calls.commitWrites(ctx, writes) })
}

func (t *goroutineTxn) Rollback() {
	t.startCall(func(ctx context.Context) ([]client.Row, error) {
		t.calls.rollBack(ctx)
		return nil, nil
	})
}

func (t *goroutineTxn) startCall(call func(context.Context) ([]client.Row, error)) {
	ctx, cancel := context.WithCancel(t.runContext)
	t.cancelCall = cancel
	go func() {
		defer cancel()
		rows, err := call(ctx)
		if err != nil {
			t.calls.rollBack(t.runContext)
		}
		t.post(func() { t.handler(rows, err) })
	}()
}
