package findings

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
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

const (
	maxRecordsPerFinding = 200
	maxRecordTextBytes   = 2000
)

// Evidence is the input that concerns the findings.
type Evidence struct {
	mutex        sync.Mutex
	Transactions map[model.TxnID]*txnEvidence
	// ExclusiveGrants holds, for the keys that findings name, the grants to transactions outside the histories.
	ExclusiveGrants map[string]map[model.TxnID]model.Timestamp
}

type txnEvidence struct {
	records []NodeRecord // in Timestamp order
	// FirstGrants has the Timestamp of the first grant on each shard.
	FirstGrants map[model.ShardID]model.Timestamp
	attempts    []string
}

// NodeRecord is a record and the node that wrote it.
type NodeRecord struct {
	eventlog.Record
	node model.NodeID
}

// HasRecord reports whether a record of txn satisfies matches.
func (e *Evidence) HasRecord(txn model.TxnID, matches func(NodeRecord) bool) bool {
	return slices.ContainsFunc(e.Transactions[txn].records, matches)
}

// FindFirstTimestamp returns that of the first record of txn that satisfies matches, or steady.MaxTimestamp.
func (e *Evidence) FindFirstTimestamp(txn model.TxnID, matches func(NodeRecord) bool) model.Timestamp {
	records := e.Transactions[txn].records
	if index := slices.IndexFunc(records, matches); index >= 0 {
		return records[index].Timestamp
	}
	return steady.MaxTimestamp
}

func (c *Collection) collectEvidence(ctx context.Context, input *source.Input) (*Evidence, error) {
	e := &Evidence{
		Transactions: make(map[model.TxnID]*txnEvidence), ExclusiveGrants: make(map[string]map[model.TxnID]model.Timestamp),
	}
	for _, f := range c.kept {
		for _, txn := range f.Transactions {
			e.Transactions[txn] = &txnEvidence{FirstGrants: make(map[model.ShardID]model.Timestamp)}
		}
		if f.Key != "" {
			e.ExclusiveGrants[f.Key] = make(map[model.TxnID]model.Timestamp)
		}
	}
	if len(e.Transactions) == 0 {
		return e, nil
	}
	if err := input.ScanRecords(ctx, e.addRecord); err != nil {
		return nil, err
	}
	for _, txn := range e.Transactions {
		slices.SortFunc(txn.records, compareRecords)
	}
	return e, input.ScanAttempts(ctx, e.addAttempt)
}

func (e *Evidence) addRecord(origin *source.Stream, record *eventlog.Record) {
	txn := record.Txn
	if record.Certificate != nil && len(record.Certificate.Edges) > 0 {
		txn = record.Certificate.Edges[0].Waiter.Txn
	}
	target, grants := e.Transactions[txn], e.ExclusiveGrants[record.Key]
	if target == nil && grants == nil || txn == (model.TxnID{}) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if grants != nil && record.Type == eventlog.Grant && record.Mode != model.Shared {
		grants[txn] = record.Timestamp
	}
	if target != nil {
		record.Key = strings.Clone(record.Key)
		target.records = append(target.records, NodeRecord{*record, origin.Node})
		if first, exists := target.FirstGrants[record.Shard]; record.Type == eventlog.Grant && (!exists || record.Timestamp < first) {
			target.FirstGrants[record.Shard] = record.Timestamp
		}
	}
}

func (e *Evidence) addAttempt(_ *source.HistoryFile, attempt *history.Attempt) {
	for index := range attempt.Locks {
		if grants := e.ExclusiveGrants[attempt.Locks[index].Key]; grants != nil {
			e.mutex.Lock()
			delete(grants, attempt.Txn)
			e.mutex.Unlock()
		}
	}
	if target := e.Transactions[attempt.Txn]; target != nil && attempt.Txn != (model.TxnID{}) {
		text, _ := attempt.MarshalJSON() // an Attempt has no value that JSON cannot represent
		e.mutex.Lock()
		target.attempts = append(target.attempts, "client "+string(text))
		e.mutex.Unlock()
	}
}

func (e *Evidence) formatRecords(transactions []model.TxnID) []string {
	var records []NodeRecord
	var attempts []string
	for index, txn := range transactions {
		if len(records) < maxRecordsPerFinding && !slices.Contains(transactions[:index], txn) {
			own := e.Transactions[txn].records
			records = append(records, own[:min(len(own), maxRecordsPerFinding)]...)
			attempts = append(attempts, e.Transactions[txn].attempts...)
		}
	}
	slices.SortFunc(records, compareRecords)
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

func compareRecords(a, b NodeRecord) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.node, b.node))
}
