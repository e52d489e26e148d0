package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/edgechase/edgechase/client"
)

// execution runs one memberPlan and records it.
type execution struct {
	plan   memberPlan
	store  *client.Client
	txn    *client.Txn
	record *attempt
}

// runMember returns the record of one transaction. It reaches barrier even if a call fails.
func runMember(ctx context.Context, store *client.Client, label string, member memberPlan, barrier *sync.WaitGroup) *attempt {
	e := execution{
		plan: member, store: store,
		txn:    store.Begin(client.TxnOptions{Label: label, Priority: member.priority}),
		record: &attempt{Label: label, Priority: member.priority, Writes: map[string]int{}},
	}
	defer e.txn.Rollback(ctx)
	err := e.runRequests(ctx, member.initialRequests)
	barrier.Done()
	if err == nil {
		barrier.Wait()
		time.Sleep(member.requestDelay)
		err = e.runRequests(ctx, member.requests)
	}
	if err == nil {
		time.Sleep(member.finishDelay)
		err = e.finishTxn(ctx)
	}
	e.record.End = readClock()
	e.record.TxnID = e.txn.ID()
	e.record.Age = e.txn.Age()
	if err != nil {
		e.record.Outcome, e.record.Error = client.GetOutcome(err).String(), err.Error()
		e.record.Deadlock, _ = errors.AsType[*client.DeadlockError](err)
	}
	return e.record
}

func (e *execution) runRequests(ctx context.Context, requests []lockRequest) error {
	for _, request := range requests {
		call := &lockCall{lockRequest: request, Start: readClock()}
		e.record.Calls = append(e.record.Calls, call)
		rows, err := e.lockRows(ctx, request)
		call.End = readClock()
		for index, row := range rows {
			call.Versions = append(call.Versions, decodeVersion(call.Keys[index], row))
		}
		if err == nil && request.IsExclusive {
			err = e.writeNextVersions(ctx, call)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) lockRows(ctx context.Context, request lockRequest) ([]client.Row, error) {
	if request.CancelDelay > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.CancelDelay)
		defer cancel()
	}
	option := client.WithLockTimeout(request.Timeout)
	if request.IsNoWait {
		option = client.WithNoWait()
	}
	if request.IsScan {
		scanned, err := e.txn.Scan(ctx, request.Keys[0], client.ScanOptions{}, option)
		if err != nil {
			return nil, err
		} else if len(scanned) == 0 {
			return []client.Row{{}}, nil
		}
		return []client.Row{{Value: scanned[0].Value, Exists: true}}, nil
	}
	if request.IsExclusive {
		return e.txn.GetManyForUpdate(ctx, request.Keys, option)
	}
	return e.txn.GetMany(ctx, request.Keys, option)
}

func (e *execution) writeNextVersions(ctx context.Context, call *lockCall) (err error) {
	if e.record.FirstWriteKey == "" {
		e.record.FirstWriteKey = call.Keys[0]
	}
	var next version
	for index, key := range call.Keys {
		if isMirrorKey(key) {
			next = next.getMirrorVersion()
		} else {
			next = version{Sequence: call.Versions[index].Sequence + 1, Writer: e.record.Label}
			e.record.Writes[key] = next.Sequence
		}
		if next == (version{}) {
			err = e.txn.Delete(ctx, key)
		} else {
			err = e.txn.Put(ctx, key, encodeVersion(key, next))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) finishTxn(ctx context.Context) error {
	e.record.FinishStart = readClock()
	if e.plan.rollsBack {
		e.record.Outcome = rolledBack
		e.txn.Rollback(ctx)
		return nil
	}
	if e.plan.disconnectDelay > 0 {
		e.record.IsDisconnected = true
		time.AfterFunc(e.plan.disconnectDelay, e.store.Close)
	}
	e.record.Outcome = committed
	err := e.txn.Commit(ctx)
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		e.record.FirstWriteKey = unknown.FirstWriteKey
	}
	return err
}

// lookUpOutcome resolves an unknown outcome, retrying until ctx ends. As a cross-check it also looks up
// a sample of known outcomes of single-key transactions, whose first write is unambiguous.
func lookUpOutcome(ctx context.Context, store *client.Client, record *attempt) {
	isSampled := len(record.Writes) == 1 && len(record.Calls) == 1 && len(record.Calls[0].Keys) == 1 && rand.N(4) == 0
	if record.Outcome != outcomeUnknown && !isSampled {
		return
	}
	record.LookupOutcome = waitForOutcome(ctx, store, record.TxnID, record.FirstWriteKey)
	record.LookupEnd = readClock()
}

// waitForOutcome repeats a lookup until it is answered, or returns outcomeUnknown when ctx ends.
func waitForOutcome(ctx context.Context, store *client.Client, txnID, firstWriteKey string) string {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		if isCommitted, err := store.LookUpOutcome(ctx, txnID, firstWriteKey); isCommitted {
			return committed
		} else if err == nil {
			return lockLost
		}
	}
	return outcomeUnknown
}
