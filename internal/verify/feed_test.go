package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// feedScenario has the records of a correct consumer and restore, for a test to change. The keys a and b start at 1.
// Two transactions raise both to 2 and to 3, and between them one with the value 9 fails. Then b is incremented by 10 and by 100, which arrive in the other order.
type feedScenario struct {
	*scenario
	changes                []history.Change
	resolvedTimestamp      int64
	failed                 history.Change
	finalRows, restoreRows []history.Change
	endLabel               string
}

const feedKeyA, feedKeyB = "{0}a", "{1}b"

func listFeedRows(a, b int) []history.Change {
	return []history.Change{{Write: model.Write{Key: feedKeyA, Value: encodeValue(a)}}, {Write: model.Write{Key: feedKeyB, Value: encodeValue(b)}}}
}

func (s *scenario) addFeedRecord(label string, record history.FeedRecord) {
	s.Attempts = append(s.Attempts, history.Attempt{
		Label: label, StartTime: s.getClientTime(), Finish: history.FinishFeed, FinishTime: s.getClientTime(), EndTime: s.getClientTime(), Feed: record,
	})
}

func (f *feedScenario) finishWriter(txn *testTxn, logged, reported model.Outcome) (changes []history.Change) {
	for _, write := range txn.Writes {
		changes = append(changes, history.Change{Write: write, Txn: txn.Txn, CommitTimestamp: f.now})
	}
	f.appendOnHeldShards(txn, eventlog.Release, logged)
	f.reportOutcome(txn, reported)
	return changes
}

func (f *feedScenario) commitIncrement(delta int64, sum int) history.Change {
	txn := f.beginTxn(1)
	txn.Finish, txn.FinishTime, txn.IsPipelined, txn.HasOnlyAddSteps = history.FinishCommit, f.getClientTime(), true, true
	txn.Increments, txn.LockPoint = []history.Increment{{Key: feedKeyB, Delta: delta, Maximum: 1000}}, f.now
	change := history.Change{Write: model.Write{Key: feedKeyB, Value: encodeValue(sum)}, Txn: txn.Txn, CommitTimestamp: f.now, IsIncrement: true, Delta: delta}
	f.reportOutcome(txn, model.OutcomeCommitted)
	return change
}

func (f *feedScenario) callOrderedCommit(before, after int, keys ...string) *testTxn {
	txn := f.callCommit(before, after, keys...)
	txn.LockPoint = f.now
	return txn
}

func buildFeedScenario(s *scenario, edit func(*feedScenario)) {
	f := &feedScenario{scenario: s, finalRows: listFeedRows(3, 113), restoreRows: listFeedRows(3, 13)}
	s.addFeedRecord("", history.FeedRecord{Kind: history.InitialRows, Timestamp: s.now, Changes: listFeedRows(1, 1)})
	f.changes = f.finishWriter(f.callOrderedCommit(1, 2, feedKeyA, feedKeyB), model.OutcomeCommitted, model.OutcomeCommitted)
	failed := f.callOrderedCommit(2, 9, feedKeyA)
	failed.IsPipelined = true
	f.failed = f.finishWriter(failed, model.OutcomeConditionFailed, model.OutcomeConditionFailed)[0]
	s.Attempts[len(s.Attempts)-1].LockPoint = 0
	f.changes = append(f.changes, f.finishWriter(f.callOrderedCommit(2, 3, feedKeyA, feedKeyB), model.OutcomeCommitted, model.OutcomeCommitted)...)
	first, second := f.commitIncrement(10, 113), f.commitIncrement(100, 103)
	f.changes = append(f.changes, second, first)
	f.finishWriter(f.callOrderedCommit(3, 3, feedKeyA), model.OutcomeCommitted, model.OutcomeCommitted)
	f.finishWriter(f.callOrderedCommit(113, 113, feedKeyB), model.OutcomeCommitted, model.OutcomeCommitted)
	edit(f)
	s.addFeedRecord("", history.FeedRecord{Kind: history.Changes, Timestamp: f.resolvedTimestamp, Changes: f.changes[:1]})
	s.addFeedRecord("", history.FeedRecord{Kind: history.Changes, Timestamp: s.now, Changes: f.changes[1:]})
	s.addFeedRecord("", history.FeedRecord{Kind: history.FinalRows, Changes: f.finalRows})
	s.addFeedRecord(f.endLabel, history.FeedRecord{Kind: history.FeedEnd})
	s.addFeedRecord("the restore", history.FeedRecord{Kind: history.RestoredRows, Timestamp: first.CommitTimestamp, Changes: f.restoreRows})
}

func TestFeedAndRestoreAreCheckedAgainstTheCommits(t *testing.T) {
	tests := []scenarioTest{{
		name: "correct", build: func(s *scenario) { buildFeedScenario(s, func(*feedScenario) {}) },
		checkReport: func(t *testing.T, result *Report) {
			require.Equal(t, [3]int64{6, 2, 1}, [3]int64{result.ChangesChecked, result.CopiedRowsChecked, result.RestoresChecked})
		},
	}, {
		name: "failed consumer", unverified: []Promise{P5},
		build: func(s *scenario) { buildFeedScenario(s, func(f *feedScenario) { f.endLabel = "CURSOR_EXPIRED" }) },
	}}
	for expectedText, edit := range map[string]func(*feedScenario){
		"missed 2 of the 2 changes": func(f *feedScenario) { f.changes = f.changes[2:] },
		"missed 1 of the 2 changes": func(f *feedScenario) { f.changes = f.changes[1:] },
		"twice":                     func(f *feedScenario) { f.changes = slices.Insert(f.changes, 1, f.changes[0]) },
		"an uncommitted change":     func(f *feedScenario) { f.changes = slices.Insert(f.changes, 2, f.failed) },
		"which did not write it":    func(f *feedScenario) { f.changes[0].Key = "other" },
		"no history has":            func(f *feedScenario) { f.changes[0].Txn.Sequence-- },
		"out of order":              func(f *feedScenario) { f.changes[0], f.changes[2] = f.changes[2], f.changes[0] },
		"expected 2, with delta 0":  func(f *feedScenario) { f.changes[0].Value = encodeValue(7) },
		"with delta 99":             func(f *feedScenario) { f.changes[4].Delta = 99 },
		"two commit times":          func(f *feedScenario) { f.changes[1].CommitTimestamp++ },
		"after the resolved time":   func(f *feedScenario) { f.resolvedTimestamp = f.changes[0].CommitTimestamp },
		"after one with":            func(f *feedScenario) { f.changes[4].CommitTimestamp = f.changes[0].CommitTimestamp },
		"which ran from":            func(f *feedScenario) { f.changes[4].CommitTimestamp += int64(time.Second) },
		"the store has 4":           func(f *feedScenario) { f.finalRows = listFeedRows(4, 113) },
		"the store has absent":      func(f *feedScenario) { f.finalRows = f.finalRows[:1] },
		"has 113 in key":            func(f *feedScenario) { f.restoreRows = listFeedRows(3, 113) },
		"has absent in key":         func(f *feedScenario) { f.restoreRows = f.restoreRows[1:] },
		"until then leave absent": func(f *feedScenario) {
			f.restoreRows = append(f.restoreRows, history.Change{Write: model.Write{Key: "extra", Value: encodeValue(0)}})
		},
	} {
		tests = append(tests, scenarioTest{
			name: expectedText, violated: []Promise{P5}, build: func(s *scenario) { buildFeedScenario(s, edit) },
			checkReport: func(t *testing.T, result *Report) {
				var messages string
				for _, violation := range result.Violations {
					messages += violation.Message + "\n"
				}
				require.Contains(t, messages, expectedText)
			},
		})
	}
	runScenarioTests(t, tests)
}

// buildUnacknowledgedWrite has one commit of both keys, of whose changes a consumer receives receivedCount. editAttempt changes its record in the history.
func buildUnacknowledgedWrite(logged model.Outcome, receivedCount int, editAttempt func(*history.Attempt)) func(*scenario) {
	return func(s *scenario) {
		f, finalValue := &feedScenario{scenario: s}, 1+min(receivedCount, 1)
		s.addFeedRecord("", history.FeedRecord{Kind: history.InitialRows, Timestamp: s.now, Changes: listFeedRows(1, 1)})
		changes := f.finishWriter(s.callCommit(1, 2, feedKeyA, feedKeyB), logged, model.OutcomeUnknown)
		editAttempt(&s.Attempts[len(s.Attempts)-1])
		s.addFeedRecord("", history.FeedRecord{Kind: history.Changes, Timestamp: s.now, Changes: changes[:receivedCount]})
		s.addFeedRecord("", history.FeedRecord{Kind: history.FinalRows, Changes: listFeedRows(finalValue, 1+receivedCount/2)})
		s.addFeedRecord("", history.FeedRecord{Kind: history.FeedEnd})
	}
}

func TestChangesWithoutAnAcknowledgmentAreCheckedAgainstTheLogs(t *testing.T) {
	keepAttempt, omitWrites := func(*history.Attempt) {}, func(a *history.Attempt) { a.Writes = nil }
	buildWithoutReleases := func(hasCrash bool) func(*scenario) {
		return func(s *scenario) {
			buildUnacknowledgedWrite(model.OutcomeCommitted, 2, omitWrites)(s)
			if s.deleteRecords(func(record eventlog.Record) bool { return record.Type == eventlog.Release }); hasCrash {
				s.tearLog(1)
			}
		}
	}
	for name, test := range map[string]struct {
		build func(*scenario)
		// expectedCounts are those of the consumer's violations and unverified findings.
		expectedCounts [2]int
	}{
		"logged commit":         {buildUnacknowledgedWrite(model.OutcomeCommitted, 2, keepAttempt), [2]int{}},
		"missed logged commit":  {buildUnacknowledgedWrite(model.OutcomeCommitted, 0, keepAttempt), [2]int{1, 0}},
		"no commit":             {buildUnacknowledgedWrite(model.OutcomeLockLost, 0, keepAttempt), [2]int{}},
		"half of a commit":      {buildUnacknowledgedWrite(model.OutcomeLockLost, 1, keepAttempt), [2]int{1, 0}},
		"attempt without an ID": {buildUnacknowledgedWrite(model.OutcomeCommitted, 2, func(a *history.Attempt) { a.Txn = model.TxnID{} }), [2]int{}},
		"another writer":        {buildUnacknowledgedWrite(model.OutcomeCommitted, 2, omitWrites), [2]int{0, 2}},

		"another writer without a logged commit":       {buildWithoutReleases(false), [2]int{2, 0}},
		"another writer whose record a crash has lost": {buildWithoutReleases(true), [2]int{0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(nil)
			test.build(s)
			result, counts := s.checkRecording(t), [2]int{}
			for index, found := range [][]report.Finding{result.Violations, result.Unverified} {
				for _, finding := range found {
					if strings.HasPrefix(finding.Message, "consumer") {
						counts[index]++
					}
				}
			}
			require.Equal(t, test.expectedCounts, counts)
		})
	}
}
