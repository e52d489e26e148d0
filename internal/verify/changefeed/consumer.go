package changefeed

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// consumer builds a copy of the store from one consumer's records, and checks each change against it.
type consumer struct {
	*checker
	file *source.HistoryFile
	name string
	rows map[string]*row
	// unrecordedWrites counts the changes of transactions without a commit call, by the hash of their key.
	unrecordedWrites map[uint64]int
	// initialBegin and finalBegin are the begin calls of the two snapshots.
	initialBegin, finalBegin            steady.Interval
	initialTimestamp, resolvedTimestamp int64
	// finalRows is nil before the final snapshot.
	finalRows map[string]value
	// restoredRows has the rows that each restore must have.
	restoredRows map[restoreID]map[string]value
	// failure is empty once the consumer has ended after all changes of its final snapshot.
	failure string
}

type row struct {
	value value
	// writer made the last change.
	writer model.TxnID
	// putTimestamp is that of the last change other than an increment, and maxTimestamp covers all changes.
	putTimestamp, maxTimestamp int64
	// isChangedLate means that the final snapshot may or may not have the last change.
	isChangedLate bool
}

func (c *checker) newConsumer(file *source.HistoryFile, name string) *consumer {
	for _, call := range c.calls {
		call.receivedCount = 0
		for index := range call.writes {
			call.writes[index].isReceived = false
		}
	}
	created := &consumer{
		checker: c, file: file, name: name, failure: "its last record is missing",
		rows: map[string]*row{}, unrecordedWrites: map[uint64]int{}, restoredRows: map[restoreID]map[string]value{},
	}
	for id := range c.restores {
		created.restoredRows[id] = map[string]value{}
	}
	return created
}

func formatTimestamp(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}

func (c *consumer) newViolation(transactions []model.TxnID, format string, arguments ...any) *findings.Finding {
	return findings.NewViolation(report.P5, transactions, "%s "+format, append([]any{c.name}, arguments...)...)
}

func (c *consumer) addRecord(attempt *history.Attempt) {
	switch record := &attempt.Feed; record.Kind {
	case history.InitialRows:
		c.initialBegin, c.initialTimestamp = convertPeriod(c.survey, c.file, attempt.StartTime, attempt.FinishTime), record.Timestamp
		for _, initial := range record.Changes {
			c.rows[strings.Clone(initial.Key)] = &row{value: newValue(initial.Value)}
		}
		for _, rows := range c.restoredRows {
			addRows(rows, record.Changes)
		}
	case history.Changes:
		for index := range record.Changes {
			c.addChange(&record.Changes[index])
		}
		c.resolvedTimestamp = max(c.resolvedTimestamp, record.Timestamp)
		c.result.ChangesChecked += int64(len(record.Changes))
	case history.FinalRows:
		if c.finalBegin = convertPeriod(c.survey, c.file, attempt.StartTime, attempt.FinishTime); c.finalRows == nil {
			c.finalRows = map[string]value{}
		}
		addRows(c.finalRows, record.Changes)
	case history.FeedEnd:
		c.failure = strings.Clone(attempt.Label)
	}
}

func (c *consumer) addChange(change *history.Change) {
	changed := c.rows[change.Key]
	if changed == nil {
		changed = new(row)
		c.rows[strings.Clone(change.Key)] = changed
	}
	next := newValue(change.Value)
	if f := cmp.Or(c.checkAgainstCall(change, changed, next), c.checkOrder(change, changed, next)); f != nil {
		c.findings.AddAt(steady.ConvertToTimestamp(change.CommitTimestamp), f)
	}
	changed.value, changed.writer, changed.isChangedLate = next, change.Txn, c.finalRows != nil
	if changed.maxTimestamp = max(changed.maxTimestamp, change.CommitTimestamp); !change.IsIncrement {
		changed.putTimestamp = change.CommitTimestamp
	}
	for id, rows := range c.restoredRows {
		if change.CommitTimestamp <= id.timestamp && change.IsIncrement {
			rows[strings.Clone(change.Key)] = rows[change.Key].addDelta(change.Delta)
		} else if change.CommitTimestamp <= id.timestamp {
			rows[strings.Clone(change.Key)] = next
		}
	}
}

// checkAgainstCall checks that a client has committed change, once, and on top of the row's previous change.
func (c *consumer) checkAgainstCall(change *history.Change, changed *row, next value) *findings.Finding {
	txn, key, keyHash := change.Txn, change.Key, xxhash.Sum64String(change.Key)
	call, transactions := c.calls[txn], []model.TxnID{txn}
	if call == nil {
		return c.checkUnrecordedWriter(change, keyHash)
	}
	index, isWritten := slices.BinarySearchFunc(call.writes, keyHash, compareKeyHash)
	if !isWritten {
		return c.newViolation(transactions, "got a change of key %q by %s, which did not write it", key, txn)
	}
	sent := &call.writes[index]
	if sent.isReceived {
		return c.newViolation(transactions, "got the change of key %q by %s twice", key, txn)
	}
	if sent.isReceived, call.receivedCount = true, call.receivedCount+1; call.receivedCount == 1 {
		call.commitTimestamp = change.CommitTimestamp
	}
	tolerance, isAcknowledged := c.survey.Input.ClockTolerance, call.outcome == model.OutcomeCommitted
	switch expected := sent.applyTo(changed.value); {
	case !isAcknowledged && call.outcome != model.OutcomeUnknown:
		return c.newViolation(transactions, "got an uncommitted change of key %q by %s, which ended as %s", key, txn, call.outcome)
	case isAcknowledged && call.period.End < c.initialBegin.Start:
		return c.newViolation(transactions, "got a change of key %q by %s, which committed before its snapshot began", key, txn)
	case call.commitTimestamp != change.CommitTimestamp:
		return c.newViolation(transactions, "got changes by %s with two commit times, %s and %s",
			txn, formatTimestamp(call.commitTimestamp), formatTimestamp(change.CommitTimestamp))
	case sent.hasRead && sent.readValue != changed.value:
		return c.newViolation(append(transactions, changed.writer), "got the change of key %q by %s out of order: that had read %s, but the row's previous change left %s",
			key, txn, sent.readValue, changed.value)
	case next != expected || change.IsIncrement && (sent.hasPut || sent.delta != change.Delta):
		return c.newViolation(append(transactions, changed.writer), "got %s, with delta %d, as the change of key %q by %s; expected %s, with delta %d",
			next, change.Delta, key, txn, expected, sent.delta)
	case !c.survey.Clocks.HasConflict &&
		(change.CommitTimestamp < call.period.Start-tolerance || isAcknowledged && change.CommitTimestamp > call.period.End+tolerance):
		return c.newViolation(transactions, "got the commit time %s for %s, which ran from %s to %s",
			formatTimestamp(change.CommitTimestamp), txn, formatTimestamp(call.period.Start), formatTimestamp(call.period.End))
	}
	return nil
}

// checkUnrecordedWriter leaves a transaction to the event logs if no history has a commit call with its ID.
func (c *consumer) checkUnrecordedWriter(change *history.Change, keyHash uint64) *findings.Finding {
	txn, key := change.Txn, strings.Clone(change.Key)
	f := c.newViolation([]model.TxnID{txn}, "got a change of key %q by %s, whose commit no history has", key, txn)
	c.unrecordedWrites[keyHash]++
	mayBeAnonymous := c.unrecordedWrites[keyHash] <= c.anonymousWrites[keyHash]
	timestamp := steady.ConvertToTimestamp(change.CommitTimestamp)
	mayLackRecord := c.survey.MayLackRecords(timestamp) || c.survey.HasTornTail(timestamp+model.Timestamp(survey.RecoveryMargin))
	f.Review = func(f *findings.Finding, evidence *findings.Evidence) {
		// A crash can lose the record of a commit, but not that of a deadlock.
		isVictim := evidence.HasRecord(txn, func(record findings.NodeRecord) bool { return record.Type == eventlog.Abort })
		if mayBeAnonymous && !isVictim {
			f.Severity = findings.SeveritySuspect
			return
		}
		f.MarkUnverifiedIf(mayLackRecord && !isVictim || evidence.HasRecord(txn, func(record findings.NodeRecord) bool {
			return record.Type == eventlog.Release && record.Outcome == model.OutcomeCommitted
		}))
	}
	return f
}

// checkOrder needs no history.
func (c *consumer) checkOrder(change *history.Change, changed *row, next value) *findings.Finding {
	txn, key, timestamp := change.Txn, change.Key, change.CommitTimestamp
	switch {
	case timestamp <= c.resolvedTimestamp:
		return c.newViolation([]model.TxnID{txn}, "got a change of key %q by %s with the commit time %s, after the resolved time %s",
			key, txn, formatTimestamp(timestamp), formatTimestamp(c.resolvedTimestamp))
	case timestamp < changed.putTimestamp || !change.IsIncrement && timestamp < changed.maxTimestamp:
		return c.newViolation([]model.TxnID{txn, changed.writer}, "got a change of key %q by %s with the commit time %s, after one with %s",
			key, txn, formatTimestamp(timestamp), formatTimestamp(changed.maxTimestamp))
	case change.IsIncrement && next != changed.value.addDelta(change.Delta):
		return c.newViolation([]model.TxnID{txn, changed.writer}, "got the sum %s for the increment of key %q by %s, which adds %d to %s",
			next, key, txn, change.Delta, changed.value)
	}
	return nil
}

func (c *consumer) finishChecks() {
	isComplete := c.failure == "" && c.finalRows != nil
	hasAllCommits := isComplete
	for txn, call := range c.calls {
		hasAllCommits = hasAllCommits && call.period.End < c.finalBegin.Start
		isPartial := call.receivedCount > 0 && call.commitTimestamp <= c.resolvedTimestamp
		isRequired := isComplete && call.isCommitted && call.period.Start > c.initialBegin.End && call.period.End < c.finalBegin.Start
		if int(call.receivedCount) < len(call.writes) && (isPartial || isRequired) {
			c.findings.AddAt(steady.ConvertToTimestamp(call.period.End),
				c.newViolation([]model.TxnID{txn}, "missed %d of the %d changes of the committed %s", len(call.writes)-int(call.receivedCount), len(call.writes), txn))
		}
	}
	for id, expected := range c.restoredRows {
		if c.initialTimestamp <= id.timestamp && (id.timestamp <= c.resolvedTimestamp || hasAllCommits) {
			visitDifferences(expected, c.restores[id], func(key string, expected, actual value) {
				c.findings.AddAt(steady.ConvertToTimestamp(id.timestamp), findings.NewViolation(report.P5, nil,
					"%s until %s has %s in key %q; the commits until then leave %s", id.label, formatTimestamp(id.timestamp), actual, key, expected))
			})
			c.result.RestoresChecked++
			delete(c.restores, id)
		}
	}
	if !isComplete {
		c.findings.Add(findings.NewUnverified(report.P5, nil, "%s did not read all changes: %s", c.name, c.failure))
		return
	}
	copied := make(map[string]value, len(c.rows))
	for key, current := range c.rows {
		if copied[key] = current.value; current.isChangedLate {
			delete(copied, key)
			delete(c.finalRows, key)
		}
	}
	visitDifferences(c.finalRows, copied, func(key string, stored, actual value) {
		c.findings.AddAt(steady.ConvertToTimestamp(c.finalBegin.End), c.newViolation(nil, "has %s in its copy of key %q; the store has %s", actual, key, stored))
	})
	c.result.CopiedRowsChecked += int64(len(c.finalRows))
}

// visitDifferences treats a missing key as an absent row.
func visitDifferences(expected, actual map[string]value, visit func(key string, expected, actual value)) {
	for key := range expected {
		if expected[key] != actual[key] {
			visit(key, expected[key], actual[key])
		}
	}
	for key, extra := range actual {
		if _, isExpected := expected[key]; !isExpected && extra.kind != absentValue {
			visit(key, value{}, extra)
		}
	}
}
