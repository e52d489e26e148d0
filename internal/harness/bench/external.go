package bench

import (
	"context"
	"fmt"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// ExternalStore is a target whose driver is outside this module. Its errors carry the outcome codes of package client.
type ExternalStore interface {
	GetName() string
	// NewTxn returns one attempt. It must not block.
	NewTxn(isFinalRead bool) ExternalTxn
}

// ExternalTxn is one attempt on an ExternalStore. RollBack follows every call that fails.
type ExternalTxn interface {
	LockRows(ctx context.Context, keys []string, mode model.Mode) ([]client.Row, error)
	CommitWrites(ctx context.Context, writes []client.Write) error
	RollBack(ctx context.Context)
}

type externalTarget struct {
	runContext context.Context
	store      ExternalStore
}

func (t externalTarget) newTxnFactory(post func(func())) (txnFactory, error) {
	return func(handler client.ResultHandler) targetTxn {
		return &externalTxn{goroutineTxn{runContext: t.runContext, post: post, handler: handler}, t.store}
	}, nil
}

func (t externalTarget) addToSummary(summary *Summary) { summary.Target = t.store.GetName() }

// close does nothing, because the caller of Run owns the store.
func (externalTarget) close() {}

type externalTxn struct {
	goroutineTxn
	store ExternalStore
}

func (t *externalTxn) Begin(options client.TxnOptions) {
	t.calls = externalCalls{t.store.NewTxn(options.Label == finalReadLabel)}
}

// externalCalls adapts an ExternalTxn to blockingTxn.
type externalCalls struct{ txn ExternalTxn }

// lockRows ignores limit.noWait: only the final read sets it, after the load has ended.
func (c externalCalls) lockRows(ctx context.Context, keys []string, mode model.Mode, limit lockLimit) ([]client.Row, error) {
	if limit.timeout > 0 {
		return nil, fmt.Errorf("%w: lock timeout is %v; this target supports none", client.ErrInvalidArgument, limit.timeout)
	}
	return c.txn.LockRows(ctx, keys, mode)
}

func (c externalCalls) commitWrites(ctx context.Context, writes []client.Write) error {
	return c.txn.CommitWrites(ctx, writes)
}

func (c externalCalls) rollBack(ctx context.Context) { c.txn.RollBack(ctx) }
