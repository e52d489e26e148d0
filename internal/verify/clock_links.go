package verify

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	// maxSampledRequest bounds the records that are kept of a sampled transaction.
	maxSampledRequest = 8
	// The distance between two sampled requests of a segment is 1/sampleDistanceDivisor of their index.
	sampleDistanceDivisor = 16
)

// txnSampler selects transactions at geometrically growing distances, about 200 in a full segment.
type txnSampler struct {
	txns                    []model.TxnID
	requestCount, nextIndex int
}

func (s *txnSampler) addRecord(record *eventlog.Record) {
	if !isSampledRequest(record) {
		return
	}
	s.requestCount++
	if s.requestCount > s.nextIndex {
		s.txns = append(s.txns, record.Txn)
		s.nextIndex = s.requestCount + s.requestCount/sampleDistanceDivisor
	}
}

func isSampledRequest(record *eventlog.Record) bool {
	return (record.Type == eventlog.Grant || record.Type == eventlog.Wait) && !record.Carried &&
		record.Request <= maxSampledRequest
}

// txnSample is the records of one transaction whose order in real time is known.
type txnSample struct {
	mutex  sync.Mutex
	events []event
}

func (s *txnSample) addRecord(source *stream, record *eventlog.Record) {
	isFinalRelease := record.Type == eventlog.Release &&
		(record.Outcome == model.OutcomeCommitted || record.Outcome == model.OutcomeDeadlock)
	if isFinalRelease || record.Type == eventlog.Abort || isSampledRequest(record) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.events = append(s.events, event{
			instant: source.getInstant(record), recordType: record.Type, request: record.Request, key: strings.Clone(record.Key),
		})
	}
}

// linkProcesses uses that a grant precedes the transaction's later requests, and that
// a grant or an abort precedes the releases of a commit or of a victim.
func (s *txnSample) linkProcesses() {
	slices.SortFunc(s.events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.stream.Node, b.stream.Node))
	})
	var cause event
	for _, e := range s.events {
		if cause.isSet() && (e.recordType == eventlog.Release || e.request > cause.request) {
			cause.stream.process.addOrder(cause.time, &e.stream.process.clockAnchor, e.time)
		}
		if e.recordType == eventlog.Abort || e.recordType == eventlog.Grant && e.request > cause.request {
			cause = e
		}
	}
}

// linkHost uses that the first grant of a key lies between the first call for it and that call's reply.
func (s *txnSample) linkHost(host *clockAnchor, attempt *history.Attempt) {
	calls := attempt.Locks[:min(len(attempt.Locks), maxSampledRequest)]
	for index, call := range calls {
		grantIndex := slices.IndexFunc(s.events,
			func(e event) bool { return e.recordType == eventlog.Grant && e.key == call.Key })
		isRepeated := slices.ContainsFunc(calls[:index], func(earlier history.LockCall) bool { return earlier.Key == call.Key })
		if grantIndex < 0 || isRepeated {
			continue
		}
		granted := s.events[grantIndex].instant
		host.addOrder(call.StartTime*microsecond, &granted.stream.process.clockAnchor, granted.time)
		if call.Granted {
			granted.stream.process.addOrder(granted.time, host, (call.EndTime+1)*microsecond)
		}
	}
}

// linkClocks reads all input for the sampled transactions, and fills in the links of every clockAnchor.
func (v *verifier) linkClocks(ctx context.Context) error {
	samples, err := v.collectSamples(ctx)
	if err != nil {
		return err
	}
	for _, sample := range samples {
		sample.linkProcesses()
	}
	for _, p := range v.survey.processes {
		if next := p.successor; next != nil {
			p.addOrder(p.lastTime, &next.clockAnchor, next.firstTime)
		}
	}
	var mutex sync.Mutex
	return v.scanAttempts(ctx, func(file *historyFile, attempt *history.Attempt) {
		if sample := samples[attempt.Txn]; sample != nil {
			mutex.Lock()
			defer mutex.Unlock()
			sample.linkHost(&file.clock.clockAnchor, attempt)
		}
	})
}

func (v *verifier) collectSamples(ctx context.Context) (map[model.TxnID]*txnSample, error) {
	samples := make(map[model.TxnID]*txnSample)
	for _, s := range v.listSegments() {
		for _, txn := range s.sampler.txns {
			samples[txn] = new(txnSample)
		}
	}
	return samples, v.scanRecords(ctx, func(source *stream, record *eventlog.Record) {
		if sample := samples[record.Txn]; sample != nil {
			sample.addRecord(source, record)
		}
	})
}
