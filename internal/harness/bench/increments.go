package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// initialScanTimeout bounds the delay of a run's start on a large table.
const initialScanTimeout = 30 * time.Second

// incrementSource is a trace.Source that knows whether its first transactions have an increment.
type incrementSource interface{ HasIncrements() bool }

func isIncrement(step trace.Step) bool { return step.Op == trace.OpIncrement }

// readInitialValues precedes a run with increments. They return no value, so only this scan shows what their rows must have in the end.
func (r *runner) readInitialValues(ctx context.Context, source trace.Source) {
	cluster, isCluster := r.target.(clusterTarget)
	if increments, mayHave := source.(incrementSource); !isCluster || !mayHave || !increments.HasIncrements() || r.options.SkipFinalRead {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, initialScanTimeout)
	defer cancel()
	values, err := scanBalances(ctx, cluster.client)
	if r.ledger.initialValues = values; err != nil {
		fmt.Fprintf(r.options.Progress, "bench: incremented rows will not be checked, because the scan of their initial values failed: %v\n", err)
	}
}

// scanBalances returns the balances other than 0, by the hash of their key.
func scanBalances(ctx context.Context, store *client.Client) (map[uint64]int64, error) {
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	var decoder document.Decoder
	values := map[uint64]int64{}
	for row, err := range snapshot.Scan(ctx, "") {
		if err != nil {
			return nil, err
		}
		if balance, _ := strconv.ParseInt(string(decoder.Decode(row.Key, row.Value)), 10, 64); balance != 0 {
			values[xxhash.Sum64String(row.Key)] = balance
		}
	}
	return values, nil
}

// expandIncrements returns steps for a target without increments. Each becomes a lock and an add, before the commit.
func expandIncrements(steps []trace.Step) []trace.Step {
	last, expanded := steps[len(steps)-1], slices.DeleteFunc(slices.Clone(steps[:len(steps)-1]), isIncrement)
	for _, step := range steps {
		if isIncrement(step) && last.Op == trace.OpCommit {
			step.Op = trace.OpAdd
			expanded = append(expanded, trace.Step{Op: trace.OpLock, Key: step.Key, Mode: model.Exclusive}, step)
		}
	}
	return append(expanded, last)
}

// appendIncrementSteps records all increments of the transaction, and appends their steps. They run with its commit.
func (e *execution) appendIncrementSteps(sent []client.Step) []client.Step {
	initialValues := e.loop.ledger.initialValues
	for index := range e.transaction.Steps {
		step := &e.transaction.Steps[index]
		if step.Op != trace.OpIncrement {
			continue
		}
		minimum, maximum := step.GetBounds()
		e.record.Increments = append(e.record.Increments, history.Increment{
			Key: step.Key, Delta: step.Delta, Minimum: minimum, Maximum: maximum,
			InitialValue: initialValues[xxhash.Sum64String(step.Key)], IsInitialKnown: initialValues != nil,
		})
		sent = append(sent, client.Step{Kind: client.StepIncrement, Key: step.Key, Delta: step.Delta, Minimum: step.Minimum, Maximum: step.Maximum})
	}
	return sent
}

// finishIncrements records the lock calls of the increments, after those that return rows.
func (e *execution) finishIncrements(isCanceled bool) {
	r := &e.record
	for _, increment := range r.Increments {
		r.Locks = append(r.Locks, history.LockCall{
			Key: increment.Key, Mode: model.Increment, StartTime: r.FinishTime, EndTime: e.loop.clock.getUnixMicro(), Canceled: isCanceled,
		})
	}
}

// errConditionFailed rolls a transaction back without failing the run.
var errConditionFailed = errors.New("a sum is out of bounds, or an expected row does not exist")

// isExpectedFailure reports whether err is the failure of an expect_exists or of an increment's bound, and not that of a row without a number.
func (e *execution) isExpectedFailure(err error) bool {
	failure, isCondition := errors.AsType[*client.ConditionError](err)
	if isCondition && !failure.Row.Exists { // No add or insert fails for an absent row.
		return true
	}
	if !isCondition || failure.StepIndex < e.sentStepCount-len(e.record.Increments) {
		return false
	}
	_, parseErr := strconv.ParseInt(string(failure.Row.Value), 10, 64)
	return parseErr == nil
}

// applyIncrements follows the end of a commit that has succeeded, or whose outcome is unknown.
func (l *ledger) applyIncrements(increments []history.Increment, isOutcomeUnknown bool) {
	for _, increment := range increments {
		shard, hash := l.lockShard(increment.Key)
		if l.applyChange(shard, hash, change{key: increment.Key, newValue: increment.Delta}) && (isOutcomeUnknown || l.initialValues == nil) {
			shard.isUncertain[hash] = true
		}
		shard.mutex.Unlock()
	}
}
