package clocks

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// sampledEvent is one record of a sampled transaction.
type sampledEvent struct {
	source.Instant
	recordType eventlog.Type
	request    uint32
	key        string
}

// txnSample is the records of one transaction whose order in real time is known.
type txnSample struct {
	mutex  sync.Mutex
	events []sampledEvent
}

func (s *txnSample) addRecord(origin *source.Stream, record *eventlog.Record) {
	isFinalRelease := record.Type == eventlog.Release &&
		(record.Outcome == model.OutcomeCommitted || record.Outcome == model.OutcomeDeadlock)
	if isFinalRelease || record.Type == eventlog.Abort || source.IsSampledRequest(record) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.events = append(s.events, sampledEvent{
			Instant: origin.GetInstant(record), recordType: record.Type, request: record.Request, key: strings.Clone(record.Key),
		})
	}
}

// linkProcesses uses that a grant precedes the transaction's later requests, and that
// a grant or an abort precedes the releases of a commit or of a victim.
func (s *txnSample) linkProcesses() {
	slices.SortFunc(s.events, func(a, b sampledEvent) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Stream.Node, b.Stream.Node))
	})
	var cause sampledEvent
	for _, e := range s.events {
		if cause.IsSet() && (e.recordType == eventlog.Release || e.request > cause.request) {
			cause.Stream.Process.AddOrder(cause.Time, &e.Stream.Process.Anchor, e.Time)
		}
		if e.recordType == eventlog.Abort || e.recordType == eventlog.Grant && e.request > cause.request {
			cause = e
		}
	}
}

// linkHost uses that the first grant of a key lies between the first call for it and that call's reply.
func (s *txnSample) linkHost(host *steady.Anchor, attempt *history.Attempt) {
	calls := attempt.Locks[:min(len(attempt.Locks), source.MaxSampledRequest)]
	for index, call := range calls {
		grantIndex := slices.IndexFunc(s.events,
			func(e sampledEvent) bool { return e.recordType == eventlog.Grant && e.key == call.Key })
		isRepeated := slices.ContainsFunc(calls[:index], func(earlier history.LockCall) bool { return earlier.Key == call.Key })
		if grantIndex < 0 || isRepeated {
			continue
		}
		granted := s.events[grantIndex].Instant
		host.AddOrder(call.StartTime*steady.Microsecond, &granted.Stream.Process.Anchor, granted.Time)
		if call.Granted {
			granted.Stream.Process.AddOrder(granted.Time, host, (call.EndTime+1)*steady.Microsecond)
		}
	}
}

// linkClocks reads all input for the sampled transactions, and fills in the links of every Anchor.
func (c *Alignment) linkClocks(ctx context.Context) error {
	samples, err := c.collectSamples(ctx)
	if err != nil {
		return err
	}
	for _, sample := range samples {
		sample.linkProcesses()
	}
	for _, p := range c.input.Processes {
		if next := p.Successor; next != nil {
			p.AddOrder(p.LastTime, &next.Anchor, next.FirstTime)
		}
	}
	var mutex sync.Mutex
	return c.input.ScanAttempts(ctx, func(file *source.HistoryFile, attempt *history.Attempt) {
		if sample := samples[attempt.Txn]; sample != nil {
			mutex.Lock()
			defer mutex.Unlock()
			sample.linkHost(&c.GetHostClock(file).Anchor, attempt)
		}
	})
}

func (c *Alignment) collectSamples(ctx context.Context) (map[model.TxnID]*txnSample, error) {
	samples := make(map[model.TxnID]*txnSample)
	for _, s := range c.input.ListSegments() {
		for _, txn := range s.Sampler.Txns {
			samples[txn] = new(txnSample)
		}
	}
	return samples, c.input.ScanRecords(ctx, func(origin *source.Stream, record *eventlog.Record) {
		if sample := samples[record.Txn]; sample != nil {
			sample.addRecord(origin, record)
		}
	})
}
