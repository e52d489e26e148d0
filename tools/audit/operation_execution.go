package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/client"
)

// runOperation runs the plan of buildPlan through a random interface that supports it, and resolves its outcome.
func (r *recorder) runOperation(ctx context.Context, buildPlan func(label string) operationPlan) *operation {
	o := &operation{Label: r.createLabel(), API: sessionAPI, Start: readClock()}
	switch plan := buildPlan(o.Label); {
	case plan.isSnapshot:
		r.runSnapshot(ctx, o, plan, false)
	case len(plan.calls) == 0 && rand.N(3) == 0:
		r.runIdempotentCalls(ctx, o, plan.buildSteps(nil))
	default:
		r.runTransaction(ctx, o, plan)
	}
	return o
}

// chooseHoldTime returns a pause between two calls. A fault is more likely to hit the long ones.
func chooseHoldTime() time.Duration {
	if rand.N(50) == 0 {
		return rand.N(300 * time.Millisecond)
	}
	return rand.N(2 * time.Millisecond)
}

// runTransaction makes one attempt or, half of the times, lets RunTransaction retry.
func (r *recorder) runTransaction(ctx context.Context, o *operation, plan operationPlan) {
	store, options := chooseOne(r.stores[:]...), client.TxnOptions{Label: o.Label, AcceptProvisional: rand.N(2) == 0}
	var txn *client.Txn
	var err error
	if rand.N(2) == 0 {
		err = store.RunTransaction(ctx, options, func(attempt *client.Txn) error {
			txn, o.AbortedActions, o.Actions = attempt, append(o.AbortedActions, o.Actions...), nil
			return o.runPlan(ctx, txn, plan)
		})
	} else {
		txn = store.Begin(options)
		defer txn.Rollback(ctx)
		if err = o.runPlan(ctx, txn, plan); err == nil && txn.Err() == nil {
			err = txn.Commit(ctx)
		}
	}
	if txn != nil {
		o.TxnID = txn.ID()
	}
	o.setOutcome(err)
	o.Deadlock, _ = errors.AsType[*client.DeadlockError](err)
	if errors.Is(err, client.ErrRowsLost) {
		o.LookupOutcome = committed
	} else if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		o.TxnID = unknown.TxnID
		o.LookupOutcome = waitForOutcome(ctx, chooseOne(r.stores[:]...), unknown.TxnID, unknown.FirstWriteKey)
	}
	o.Acknowledgment = readClock()
}

func (o *operation) setOutcome(err error) {
	o.End = readClock()
	o.Outcome, o.Error = describeError(err)
}

// describeError returns the outcome code and the text of err.
func describeError(err error) (outcome, text string) {
	switch {
	case err == nil:
		return committed, ""
	case errors.Is(err, client.ErrSnapshotExpired):
		return snapshotExpired, err.Error()
	case errors.Is(err, client.ErrKeyReused):
		return keyReused, err.Error()
	default:
		return client.GetOutcome(err).String(), err.Error()
	}
}

func (o *operation) runCalls(ctx context.Context, txn *client.Txn, calls []action) error {
	for _, call := range calls {
		err := call.runInTxn(ctx, txn)
		o.Actions = append(o.Actions, call)
		if err != nil {
			return err
		}
		time.Sleep(chooseHoldTime())
	}
	return nil
}

func (a *action) runInTxn(ctx context.Context, txn *client.Txn) (err error) {
	get, scan := txn.Get, txn.Scan
	if a.IsExclusive {
		get, scan = txn.GetForUpdate, txn.ScanForUpdate
	}
	var found client.Row
	var rows []client.KeyValue
	switch a.Kind {
	case putAction:
		return txn.Put(ctx, a.Key, encodeValue(a.Key, a.Value))
	case deleteAction:
		return txn.Delete(ctx, a.Key)
	case readAction:
		found, err = get(ctx, a.Key)
	case scanAction:
		rows, err = scan(ctx, a.Key, a.Range)
	default:
		rows, err = txn.ScanForUpdate(ctx, a.Key, a.Range, client.WithSkipLocked())
	}
	a.HasResult, a.Result = err == nil, decodeValue(a.Key, found)
	for _, scanned := range rows {
		a.addRow(scanned)
	}
	return err
}

func (a *action) addRow(scanned client.KeyValue) {
	a.Rows = append(a.Rows, row{scanned.Key, decodeValue(scanned.Key, client.Row{Value: scanned.Value, Exists: true})})
}

// runPlan commits with the steps of plan or, half of the times that this is possible, runs them as calls and leaves txn open.
func (o *operation) runPlan(ctx context.Context, txn *client.Txn, plan operationPlan) error {
	if err := o.runCalls(ctx, txn, plan.calls); err != nil {
		return err
	}
	var steps []action
	if plan.buildSteps != nil {
		steps = plan.buildSteps(o.Actions)
	}
	if len(steps) == 0 || rand.N(2) == 0 && !slices.ContainsFunc(steps, func(a action) bool { return a.Kind != putAction && a.Kind != deleteAction }) {
		err := o.runCalls(ctx, txn, steps)
		o.CommitStart = readClock()
		return err
	}
	o.CommitStart = readClock()
	if rand.N(20) == 0 {
		o.CancelDelay = time.Microsecond + rand.N(200*time.Microsecond<<rand.N(6))
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, o.CancelDelay)
		defer cancel()
	}
	rows, err := txn.CommitSteps(ctx, convertSteps(steps))
	o.Actions = append(o.Actions, addStepResults(steps, rows, err)...)
	return err
}

func convertSteps(actions []action) (steps []client.Step) {
	kinds := map[string]client.StepKind{
		readAction: client.StepRead, putAction: client.StepPut, deleteAction: client.StepDelete,
		expectAbsentAction: client.StepExpectAbsent, addAction: client.StepAdd, incrementAction: client.StepIncrement,
	}
	for _, a := range actions {
		step := client.Step{Kind: kinds[a.Kind], Key: a.Key, Delta: a.Delta, Minimum: a.Minimum, Maximum: a.Maximum}
		if a.Kind == putAction {
			step.Value = encodeValue(a.Key, a.Value)
		}
		steps = append(steps, step)
	}
	return steps
}

// addStepResults returns a copy of steps with the rows or the failed condition of their call.
func addStepResults(steps []action, rows []client.Row, err error) []action {
	steps = slices.Clone(steps)
	for index := range steps {
		step := &steps[index]
		if failure, ok := errors.AsType[*client.ConditionError](err); ok && failure.StepIndex == index {
			step.HasFailed, step.HasResult, step.Result = true, true, decodeFailedValue(step.Key, failure.Row)
		} else if err == nil && (step.Kind == readAction || step.Kind == addAction) {
			step.HasResult, step.Result = true, decodeValue(step.Key, rows[index])
		}
	}
	return steps
}

// runSnapshot returns the closed snapshot, or nil if it did not open or a scan failed.
func (r *recorder) runSnapshot(ctx context.Context, o *operation, plan operationPlan, hasCursor bool) *client.Snapshot {
	o.API = snapshotAPI
	snapshot, err := chooseOne(r.stores[:]...).BeginSnapshot(ctx, client.SnapshotOptions{Prefix: plan.snapshotPrefix, WithCursor: hasCursor})
	o.Acknowledgment = readClock()
	if err == nil {
		defer snapshot.Close()
		err = o.scanSnapshot(ctx, snapshot, plan.calls)
	}
	if o.setOutcome(err); err != nil {
		return nil
	}
	return snapshot
}

func (o *operation) scanSnapshot(ctx context.Context, snapshot *client.Snapshot, scans []action) error {
	for _, scan := range scans {
		time.Sleep(5 * chooseHoldTime())
		for scanned, err := range snapshot.Scan(ctx, scan.Key) {
			if err != nil {
				return err
			}
			scan.addRow(scanned)
		}
		scan.HasResult = true
		o.Actions = append(o.Actions, scan)
	}
	return nil
}
