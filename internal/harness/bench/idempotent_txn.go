package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// maxDuplicateDelay lets a duplicate precede, overlap or follow the commit of its original.
const maxDuplicateDelay = 4 * time.Millisecond

// idempotentTxn sends a transaction of one pipelined call, without a deadline, as the unary RunSteps. Any other uses the session.
type idempotentTxn struct {
	clusterTxn
	runContext     context.Context
	store          *client.Client
	post           func(func())
	handler        client.ResultHandler
	duplicateShare float64

	options     client.TxnOptions
	usesSession bool
	cancelCall  context.CancelFunc
	result      client.StepsResult
	request     history.Request
}

func (t *idempotentTxn) Begin(options client.TxnOptions) {
	t.options, t.usesSession, t.result, t.request = options, false, client.StepsResult{}, history.Request{}
}

func (t *idempotentTxn) useSession() clusterTxn {
	if !t.usesSession {
		t.usesSession = true
		t.clusterTxn.Begin(t.options)
	}
	return t.clusterTxn
}

func (t *idempotentTxn) Lock(keys []string, mode model.Mode, limit lockLimit) {
	t.useSession().Lock(keys, mode, limit)
}

func (t *idempotentTxn) LockInOrder(keys []string, modes []client.LockMode, option client.LockOption) {
	t.useSession().LockInOrder(keys, modes, option)
}

func (t *idempotentTxn) Commit(writes []client.Write) { t.useSession().Commit(writes) }

func (t *idempotentTxn) Rollback() { t.useSession().Rollback() }

func (t *idempotentTxn) Cancel() {
	if t.usesSession {
		t.clusterTxn.Cancel()
	} else {
		t.cancelCall()
	}
}

func (t *idempotentTxn) ID() string {
	if t.usesSession {
		return t.clusterTxn.ID()
	}
	return t.result.TxnID
}

func (t *idempotentTxn) LockPoint() uint64 {
	if t.usesSession {
		return t.clusterTxn.LockPoint()
	}
	return t.result.LockPoint
}

func (t *idempotentTxn) addToHistory(attempt *history.Attempt) {
	if attempt.Request = t.request; t.usesSession {
		t.clusterTxn.addToHistory(attempt)
	} else {
		attempt.LockPoint = int64(t.result.LockPoint)
	}
}

func (t *idempotentTxn) CommitSteps(writes []client.Write, steps []client.Step, option client.LockOption) {
	if t.usesSession || !t.options.DeadlineHint.IsZero() {
		t.useSession().CommitSteps(writes, steps, option)
		return
	}
	ctx, cancel := context.WithCancel(t.runContext)
	t.cancelCall, t.request.Key, steps = cancel, rand.Text(), slices.Clone(steps)
	go func() {
		defer cancel()
		var duplicate sync.WaitGroup
		var replies [2]requestReply
		if mathrand.Float64() < t.duplicateShare {
			duplicate.Go(func() {
				time.Sleep(mathrand.N(maxDuplicateDelay))
				replies[1] = t.sendRequest(ctx, steps)
			})
		}
		replies[0] = t.sendRequest(ctx, steps)
		duplicate.Wait()
		t.post(func() { t.finishRequest(replies) })
	}()
}

type requestReply struct {
	client.StepsResult
	err error
}

// sendRequest repeats the request until it has a result, or ctx ends.
func (t *idempotentTxn) sendRequest(ctx context.Context, steps []client.Step) (reply requestReply) {
	for {
		reply.StepsResult, reply.err = t.store.RunStepsOnce(ctx, t.request.Key, t.options, steps...)
		if !errors.Is(reply.err, client.ErrOutcomeUnknown) || errors.Is(reply.err, client.ErrCanceled) {
			return reply
		}
	}
}

func (t *idempotentTxn) finishRequest(replies [2]requestReply) {
	for _, reply := range replies {
		if reply.TxnID != "" {
			t.request.ResultHashes = append(t.request.ResultHashes, reply.computeHash())
		}
	}
	t.result = replies[0].StepsResult
	t.handler(t.result.Rows, replies[0].err)
}

func (r *requestReply) computeHash() uint64 {
	encoded := []byte(r.TxnID)
	if r.err != nil {
		encoded = append(encoded, r.err.Error()...)
	}
	for _, row := range r.Rows {
		encoded = append(fmt.Appendf(encoded, "|%t %d ", row.Exists, len(row.Value)), row.Value...)
	}
	return xxhash.Sum64(encoded)
}
