package bench

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

// retryTarget fails the first lock of the key "retried", and grants the key "late" only after the second.
type retryTarget struct {
	faultyTarget
	hasFailed   atomic.Bool
	retried     chan struct{}
	grantedKeys chan string
}

func (r *retryTarget) newTxnFactory(post func(func())) (txnFactory, error) {
	return func(handler client.ResultHandler) targetTxn {
		return &goroutineTxn{runContext: context.Background(), post: post, handler: handler, calls: r}
	}, nil
}

func (r *retryTarget) lockRows(_ context.Context, keys []string, _ model.Mode, _ lockLimit) ([]client.Row, error) {
	switch keys[0] {
	case "retried":
		if !r.hasFailed.Swap(true) {
			return nil, client.ErrLockLost
		}
		close(r.retried)
	case "late":
		<-r.retried
	default:
		r.grantedKeys <- keys[0]
	}
	return make([]client.Row, 1), nil
}

func TestRetryWaitsAtBarrierWithoutCountingTwice(t *testing.T) {
	const lockStep, barrierStep = `{"op":"lock","key":%q,"mode":"shared"},`, `{"op":"barrier","name":"b","parties":2},`
	text := fmt.Sprintf(`{"id":"a","max_attempts":2,"retry_barriers":true,"steps":[`+lockStep+barrierStep+lockStep+`{"op":"commit"}]}
{"id":"b","steps":[`+lockStep+`{"op":"sleep","duration_us":20000},`+lockStep+barrierStep+`{"op":"commit"}]}`, "retried", "after", "late", "before")
	store := &retryTarget{retried: make(chan struct{}), grantedKeys: make(chan string, 2)}
	summary, err := runOnTarget(t, store, trace.NewReader(strings.NewReader(text), trace.Part{}), Options{})
	require.NoError(t, err)
	require.EqualValues(t, 2, summary.Committed)
	require.Equal(t, "before", <-store.grantedKeys)
}
