package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	maxRecordsPerFinding = 200
	maxRecordTextBytes   = 2000
)

// evidence is the input that concerns the findings.
type evidence struct {
	mutex        sync.Mutex
	transactions map[model.TxnID]*txnEvidence
	// exclusiveGrants holds, for the keys that findings name, the grants to transactions outside the histories.
	exclusiveGrants map[string]map[model.TxnID]model.Timestamp
}

type txnEvidence struct {
	records  []nodeRecord
	attempts []string
}

type nodeRecord struct {
	eventlog.Record
	node model.NodeID
}

// hasRecord reports whether a record of txn satisfies matches.
func (e *evidence) hasRecord(txn model.TxnID, matches func(nodeRecord) bool) bool {
	return slices.ContainsFunc(e.transactions[txn].records, matches)
}

// reviewFindings reads all input again for the findings' records, and fills in the report's findings.
func (v *verifier) reviewFindings(ctx context.Context) error {
	e, err := v.collectEvidence(ctx)
	if err != nil {
		return err
	}
	for _, f := range v.findings.kept {
		if f.review != nil {
			f.review(f, e)
		}
	}
	slices.SortFunc(v.findings.kept, func(a, b *finding) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise),
			slices.CompareFunc(a.Transactions, b.Transactions, model.TxnID.Compare), cmp.Compare(a.Message, b.Message))
	})
	for class, count := range v.findings.omittedCounts {
		if class.severity == severitySuspect {
			v.findings.kept = append(v.findings.kept, newUnverified(class.promise, nil,
				"%d possible violations exceed the limit of %d that are reviewed", count, maxSuspects))
		}
	}
	v.report.Violations, v.report.ViolationCounts = v.listFindings(severityViolation, e)
	v.report.Unverified, v.report.UnverifiedCounts = v.listFindings(severityUnverified, e)
	return nil
}

func (v *verifier) listFindings(selected severity, e *evidence) ([]Finding, map[Promise]int) {
	listed, counts := []Finding{}, make(map[Promise]int)
	for _, f := range v.findings.kept {
		if f.severity != selected {
			continue
		}
		counts[f.Promise]++
		if counts[f.Promise] <= maxListedFindings {
			listed = append(listed,
				Finding{f.Promise, f.Message, append([]model.TxnID{}, f.Transactions...), e.formatRecords(f.Transactions)})
		}
	}
	for class, count := range v.findings.omittedCounts {
		if class.severity == selected {
			counts[class.promise] += count
		}
	}
	return listed, counts
}

func (v *verifier) collectEvidence(ctx context.Context) (*evidence, error) {
	e := &evidence{
		transactions: make(map[model.TxnID]*txnEvidence), exclusiveGrants: make(map[string]map[model.TxnID]model.Timestamp),
	}
	for _, f := range v.findings.kept {
		for _, txn := range f.Transactions {
			e.transactions[txn] = new(txnEvidence)
		}
		if f.key != "" {
			e.exclusiveGrants[f.key] = make(map[model.TxnID]model.Timestamp)
		}
	}
	if len(e.transactions) == 0 {
		return e, nil
	}
	if err := v.scanRecords(ctx, e.addRecord); err != nil {
		return nil, err
	}
	return e, v.scanAttempts(ctx, e.addAttempt)
}

func (e *evidence) addRecord(source *stream, record *eventlog.Record) {
	txn := record.Txn
	if record.Certificate != nil && len(record.Certificate.Edges) > 0 {
		txn = record.Certificate.Edges[0].Waiter.Txn
	}
	target, grants := e.transactions[txn], e.exclusiveGrants[record.Key]
	if target == nil && grants == nil || txn == (model.TxnID{}) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if grants != nil && record.Type == eventlog.Grant && record.Mode == model.Exclusive {
		grants[txn] = record.Timestamp
	}
	if target != nil {
		record.Key = strings.Clone(record.Key)
		target.records = append(target.records, nodeRecord{*record, source.Node})
	}
}

func (e *evidence) addAttempt(_ *historyFile, attempt *history.Attempt) {
	for index := range attempt.Locks {
		if grants := e.exclusiveGrants[attempt.Locks[index].Key]; grants != nil {
			e.mutex.Lock()
			delete(grants, attempt.Txn)
			e.mutex.Unlock()
		}
	}
	if target := e.transactions[attempt.Txn]; target != nil && attempt.Txn != (model.TxnID{}) {
		text, _ := attempt.MarshalJSON() // an Attempt has no value that JSON cannot represent
		e.mutex.Lock()
		target.attempts = append(target.attempts, "client "+string(text))
		e.mutex.Unlock()
	}
}

func (e *evidence) formatRecords(transactions []model.TxnID) []string {
	var records []nodeRecord
	var attempts []string
	for index, txn := range transactions {
		if len(records) < maxRecordsPerFinding && !slices.Contains(transactions[:index], txn) {
			records = append(records, e.transactions[txn].records...)
			attempts = append(attempts, e.transactions[txn].attempts...)
		}
	}
	slices.SortFunc(records, func(a, b nodeRecord) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.node, b.node))
	})
	lines := []string{}
	for _, record := range records[:min(len(records), maxRecordsPerFinding)] {
		lines = append(lines, fmt.Sprintf("node=%d %s", record.node, &record.Record))
	}
	lines = append(lines, attempts...)
	for index, line := range lines {
		if len(line) > maxRecordTextBytes {
			lines[index] = strings.ToValidUTF8(line[:maxRecordTextBytes], "") + "..."
		}
	}
	return lines
}
