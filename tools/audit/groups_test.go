package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

const (
	groupPrefix = "{1}audit/run/group/7/"
	balanceKey  = groupPrefix + "counter/0"
	feeKey      = groupPrefix + "counter/1"
	bookingKey  = groupPrefix + "booking/01"
)

// groupFixture is a valid group. A deposit of 10 is followed by a concurrent idempotent withdrawal of 7 and refused withdrawal of 6,
// a snapshot, a booking after an empty scan, a skip-locked scan that deletes it, an add, and the final read.
type groupFixture struct {
	deposit, withdrawal, refusal, snapshot, booking, dequeue, add, finalRead *operation
	extraOperations                                                          []*operation
	// changes and transactions are feeds of all groups, and snapshotFeed continues snapshot.
	changes, transactions, snapshotFeed *feed
	faults                              faultSchedule
}

func newOperation(label string, start timestamp, actions ...action) *operation {
	return &operation{Label: label, TxnID: label, API: sessionAPI, Actions: actions, Start: start, Acknowledgment: start + 9, End: start + 9, Outcome: committed}
}

func newIncrement(key string, delta int64) action {
	return action{Kind: incrementAction, Key: key, Delta: delta, Minimum: new(int64(0)), Maximum: new(int64(20))}
}

func newScan(kind, prefix string, rows ...row) action {
	return action{Kind: kind, Key: prefix, HasResult: true, Rows: rows}
}

// newFeed has one batch for each commit time from firstCommitTime.
func newFeed(label string, firstCommitTime int64) *feed {
	f := &feed{Label: label}
	for _, changes := range [][]change{
		{{row{balanceKey, "10"}, "deposit", 10, new(int64(10))}},
		{{row{balanceKey, "3"}, "withdrawal", 20, new(int64(-7))}, {row{feeKey, "1"}, "withdrawal", 20, new(int64(1))}},
		{{row{bookingKey, "booking"}, "booking", 40, nil}},
		{{row{bookingKey, ""}, "dequeue", 50, nil}},
		{{row{balanceKey, "5"}, "add", 60, nil}},
	} {
		if commitTime := changes[0].CommitTime; commitTime >= firstCommitTime {
			f.Batches = append(f.Batches, feedBatch{ResolvedTime: commitTime, Changes: changes})
		}
	}
	return f
}

func newGroupFixture() *groupFixture {
	failedStep := newIncrement(balanceKey, -6)
	failedStep.HasFailed, failedStep.HasResult, failedStep.Result = true, true, "3"
	f := &groupFixture{
		deposit:    newOperation("deposit", 10, newIncrement(balanceKey, 10)),
		withdrawal: newOperation("withdrawal", 21, newIncrement(balanceKey, -7), newIncrement(feeKey, 1)),
		refusal:    newOperation("refusal", 20, failedStep),
		snapshot:   newOperation("snapshot", 31, newScan(scanAction, groupPrefix, row{balanceKey, "3"}, row{feeKey, "1"})),
		booking:    newOperation("booking", 41, newScan(scanAction, groupPrefix+"booking/"), action{Kind: putAction, Key: bookingKey, Value: "booking"}),
		dequeue: newOperation("dequeue", 51,
			newScan(skipLockedAction, groupPrefix+"booking/", row{bookingKey, "booking"}), action{Kind: deleteAction, Key: bookingKey}),
		add:       newOperation("add", 61, action{Kind: addAction, Key: balanceKey, Delta: 2, HasResult: true, Result: "5"}),
		finalRead: newOperation("final", 100, newScan(scanAction, groupPrefix, row{balanceKey, "5"}, row{feeKey, "1"})),
		changes:   newFeed("changes", 0), transactions: newFeed("transactions", 0), snapshotFeed: newFeed("copy", 40),
	}
	f.refusal.Outcome, f.snapshot.API, f.withdrawal.API = conditionFailed, snapshotAPI, idempotentAPI
	f.withdrawal.Replies = []reply{
		{Start: 21, End: 23, Timeout: time.Microsecond, Outcome: outcomeUnknown},
		{Start: 23, End: 30, Outcome: committed, Digest: "result"},
		{Start: 40, End: 41, Outcome: committed, Digest: "result", IsRepeated: true},
		{Start: 42, End: 43, Outcome: keyReused, HasOtherSteps: true},
	}
	f.transactions.IsTransactional, f.snapshotFeed.SnapshotLabel = true, "snapshot"
	return f
}

func (f *groupFixture) addOperation(outcome string, start timestamp, actions ...action) *operation {
	o := newOperation("extra", start, actions...)
	o.Outcome = outcome
	f.extraOperations = append(f.extraOperations, o)
	return o
}

// addVictim adds a deadlock victim whose cycle says that the booking waited for prefix.
func (f *groupFixture) addVictim(prefix string) *operation {
	victim := f.addOperation(deadlock, 41, action{Kind: putAction, Key: bookingKey, Value: "extra"})
	victim.Deadlock = &client.DeadlockError{Cycle: []client.CycleMember{
		{Label: "extra", Key: groupPrefix, IsPrefix: true}, {Label: "booking", Key: prefix, IsPrefix: true},
	}}
	return victim
}

// runChecker adds the group to the valid recording of newFixture.
func (f *groupFixture) runChecker() report {
	operations := slices.Concat(f.extraOperations, []*operation{f.deposit, f.withdrawal, f.refusal, f.snapshot, f.booking, f.dequeue, f.add, f.finalRead})
	return checkRecording(append(newFixture().listScenarios(),
		&scenario{Kind: "copy", Group: &group{Name: "7", CounterLimit: 20, Operations: operations}, Feed: f.snapshotFeed},
		&scenario{Kind: feedKind, Feed: f.changes}, &scenario{Kind: feedKind, Feed: f.transactions},
	), f.faults, time.Microsecond, false)
}

func swapChanges(f *feed, firstIndex, secondIndex int) {
	first, second := &f.Batches[firstIndex].Changes[0], &f.Batches[secondIndex].Changes[0]
	*first, *second = *second, *first
	first.CommitTime, second.CommitTime = second.CommitTime, first.CommitTime
}

func TestCheckerRejectsBadGroups(t *testing.T) {
	const noSerialOrder, unjustified = "P5 no serial order", "P8/P9 unjustified outcome"
	for _, test := range []struct {
		name, expectedRule string
		modify             func(*groupFixture)
	}{
		{"increment applied twice", noSerialOrder, func(f *groupFixture) { f.finalRead.Actions[0].Rows[1].Value = "2" }},
		{"increment lost", noSerialOrder, func(f *groupFixture) { f.addOperation(committed, 70, newIncrement(feeKey, 1)) }},
		{"minimum broken between two reads", noSerialOrder, func(f *groupFixture) {
			f.addOperation(committed, 71, newIncrement(feeKey, -2))
			f.addOperation(committed, 81, newIncrement(feeKey, 2))
		}},
		{"maximum broken between two reads", noSerialOrder, func(f *groupFixture) {
			f.addOperation(committed, 71, newIncrement(feeKey, 20))
			f.addOperation(committed, 81, newIncrement(feeKey, -20))
		}},
		{"increment refused within its bounds", noSerialOrder, func(f *groupFixture) { f.refusal.Actions[0].Delta = -3 }},
		{"increment refused before its cause", noSerialOrder, func(f *groupFixture) { f.refusal.Acknowledgment = 20 }},
		{"failure names no step", noSerialOrder, func(f *groupFixture) { f.addOperation(conditionFailed, 70, newIncrement(feeKey, 0)) }},
		{"absence assumed of an existing row", noSerialOrder, func(f *groupFixture) {
			f.addOperation(committed, 70, action{Kind: expectAbsentAction, Key: feeKey})
		}},
		{"wrong sum", noSerialOrder, func(f *groupFixture) { f.add.Actions[0].Result = "4" }},
		{"applied after a negative lookup", noSerialOrder, func(f *groupFixture) { f.add.Outcome, f.add.LookupOutcome = outcomeUnknown, lockLost }},
		{"phantom", noSerialOrder, func(f *groupFixture) {
			otherKey := groupPrefix + "booking/02"
			f.addOperation(committed, 41, newScan(scanAction, groupPrefix+"booking/"), action{Kind: putAction, Key: otherKey, Value: "extra"})
			f.addOperation(committed, 70, action{Kind: deleteAction, Key: otherKey})
		}},
		{"write under a held scan", noSerialOrder, func(f *groupFixture) {
			f.addOperation(committed, 31, newScan(scanAction, groupPrefix+"booking/"))
			f.extraOperations[0].CommitStart, f.extraOperations[0].Acknowledgment, f.dequeue.Start = 51, 52, 53
		}},
		{"scan in the wrong direction", noSerialOrder, func(f *groupFixture) { f.finalRead.Actions[0].Range.Descending = true }},
		{"scan beyond its limit", noSerialOrder, func(f *groupFixture) { f.finalRead.Actions[0].Range.Limit = 1 }},
		{"scan beyond its end", noSerialOrder, func(f *groupFixture) { f.finalRead.Actions[0].Range.End = feeKey }},
		{"scan before its start", noSerialOrder, func(f *groupFixture) { f.finalRead.Actions[0].Range.Start = feeKey }},
		{"job taken twice", noSerialOrder, func(f *groupFixture) { f.addOperation(committed, 51, f.dequeue.Actions...) }},
		{"part of a commit in a snapshot", noSerialOrder, func(f *groupFixture) {
			f.snapshot.Start, f.snapshot.Actions[0].Rows[0].Value = 21, "10"
		}},
		{"stale snapshot", noSerialOrder, func(f *groupFixture) { f.snapshot.Actions[0].Rows = []row{{balanceKey, "10"}} }},
		{"snapshot with a later commit", noSerialOrder, func(f *groupFixture) { f.snapshot.End, f.snapshot.Actions = 90, f.finalRead.Actions }},
		{"wrong rows before an expiry", noSerialOrder, func(f *groupFixture) { f.snapshot.Outcome, f.snapshot.Actions[0].Rows = snapshotExpired, nil }},

		{"final read failed", "incomplete recording", func(f *groupFixture) { f.finalRead.Outcome = overloaded }},
		{"no feed", "incomplete recording", func(f *groupFixture) { f.changes, f.transactions = nil, nil }},
		{"lookup unanswered", "P5 unresolved outcome", func(f *groupFixture) { f.addOperation(outcomeUnknown, 70).CancelDelay = 1 }},
		{"unknown outcome without a fault", unjustified, func(f *groupFixture) { f.addOperation(outcomeUnknown, 70).LookupOutcome = lockLost }},
		{"lock lost without a fault", unjustified, func(f *groupFixture) { f.addOperation(lockLost, 70) }},
		{"snapshot expired without a fault", unjustified, func(f *groupFixture) { f.snapshot.Outcome = snapshotExpired }},
		{"unrequested cancel", unjustified, func(f *groupFixture) { f.addOperation(canceled, 70) }},
		{"overload after a scan", unjustified, func(f *groupFixture) { f.addOperation(overloaded, 70, f.booking.Actions...) }},
		{"victim without a cycle", "P1 false cycle", func(f *groupFixture) { f.addOperation(deadlock, 70) }},
		{"member without that wait", "P1 false cycle", func(f *groupFixture) { f.addVictim(groupPrefix + "job/") }},
		{"member that began later", "P1 false cycle", func(f *groupFixture) { f.addVictim(groupPrefix).End = 40 }},

		{"call fails before its timeout", unjustified, func(f *groupFixture) { f.withdrawal.Replies[0].Timeout = time.Second }},
		{"repetition with other rows", "idempotent results differ", func(f *groupFixture) { f.withdrawal.Replies[2].Digest = "other" }},
		{"repetition with another outcome", "idempotent results differ", func(f *groupFixture) { f.withdrawal.Replies[2].Outcome = conditionFailed }},
		{"repetition refused", "idempotent results differ", func(f *groupFixture) { f.withdrawal.Replies[2].Outcome = keyReused }},
		{"two original results", "idempotent call not marked as repeated", func(f *groupFixture) {
			f.withdrawal.Replies[2].Start, f.withdrawal.Replies[2].IsRepeated = 23, false
		}},
		{"original result after a repeated one", "idempotent call not marked as repeated", func(f *groupFixture) {
			f.withdrawal.Replies[1].IsRepeated, f.withdrawal.Replies[2].IsRepeated = true, false
		}},
		{"other steps accepted", "idempotency key reused", func(f *groupFixture) { f.withdrawal.Replies[3].Outcome = committed }},

		{"cursor expired", "feed ended", func(f *groupFixture) { f.changes.Error = "CURSOR_EXPIRED" }},
		{"changes that cancel each other skipped", "feed missing change", func(f *groupFixture) { f.changes.Batches = slices.Delete(f.changes.Batches, 2, 4) }},
		{"changes after a snapshot skipped", "feed missing change", func(f *groupFixture) { f.snapshotFeed.Batches = f.snapshotFeed.Batches[2:] }},
		{"half of a transaction", "feed missing change", func(f *groupFixture) { f.changes.Batches[1].Changes = f.changes.Batches[1].Changes[:1] }},
		{"change repeated", "feed duplicate change", func(f *groupFixture) { f.changes.Batches = append(f.changes.Batches, f.changes.Batches[4]) }},
		{"change of the snapshot repeated", "feed duplicate change", func(f *groupFixture) { f.snapshotFeed.Batches = newFeed("", 20).Batches }},
		{"change of a failed call", "feed uncommitted change", func(f *groupFixture) { f.changes.Batches[0].Changes[0].TxnID = "refusal" }},
		{"change of another row", "feed uncommitted change", func(f *groupFixture) { f.changes.Batches[0].Changes[0].Key = feeKey }},
		{"wrong value", "feed wrong value", func(f *groupFixture) { f.changes.Batches[2].Changes[0].Value = "other" }},
		{"wrong sum of an increment", "feed wrong value", func(f *groupFixture) { f.changes.Batches[0].Changes[0].Value = "11" }},
		{"wrong delta", "feed wrong value", func(f *groupFixture) { *f.transactions.Batches[0].Changes[0].Delta = 9 }},
		{"deletion before its row", "feed row order", func(f *groupFixture) { swapChanges(f.changes, 2, 3) }},
		{"overwrite with an earlier commit time", "feed row order", func(f *groupFixture) { f.changes.Batches[2].Changes[0].CommitTime = 55 }},
		{"withdrawal before its deposit", "feed breaks an invariant", func(f *groupFixture) { swapChanges(f.transactions, 0, 1) }},
		{"two commit times", "feed commit time", func(f *groupFixture) { f.changes.Batches[1].Changes[1].CommitTime = 19 }},
		{"change behind the resolved time", "feed resolved time", func(f *groupFixture) {
			f.changes.Batches[3].ResolvedTime, f.changes.Batches[4].IsRestart = 60, true
		}},
		{"resolved time falls", "feed resolved time", func(f *groupFixture) { f.changes.Batches[4].ResolvedTime = 49 }},
		{"unresolved transaction", "feed transaction order", func(f *groupFixture) { f.transactions.Batches[4].ResolvedTime = 59 }},
		{"transactions out of order", "feed transaction order", func(f *groupFixture) { f.transactions.Batches[1].Changes[1].CommitTime = 19 }},
		{"commit in neither the snapshot nor its feed", "feed copy differs", func(f *groupFixture) {
			f.add.Start, f.snapshotFeed.Batches = 35, f.snapshotFeed.Batches[:2]
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newGroupFixture()
			test.modify(f)
			result := f.runChecker()
			require.False(t, result.OK)
			require.Contains(t, result.Violations, test.expectedRule)
		})
	}
}

func TestCheckerAcceptsValidGroups(t *testing.T) {
	for name, modify := range map[string]func(*groupFixture){
		"unmodified":       func(*groupFixture) {},
		"victim":           func(f *groupFixture) { f.addVictim(groupPrefix + "booking/") },
		"requested cancel": func(f *groupFixture) { f.addOperation(canceled, 70, newIncrement(feeKey, 1)).CancelDelay = 1 },
		"skipped row": func(f *groupFixture) {
			f.addOperation(committed, 70, newScan(skipLockedAction, groupPrefix, row{feeKey, "1"}))
		},
		"wrong read of a transaction that lost its lock": func(f *groupFixture) {
			f.faults = faultSchedule{{Start: 71, End: 72}}
			f.addOperation(lockLost, 70, newScan(scanAction, groupPrefix))
		},
		"unknown outcome committed": func(f *groupFixture) {
			f.add.Outcome, f.add.LookupOutcome, f.add.CancelDelay = outcomeUnknown, committed, 1
		},
		"lower resolved time after a restart": func(f *groupFixture) {
			f.changes.Batches = slices.Insert(f.changes.Batches, 2, feedBatch{IsRestart: true})
		},
		"increment of a transaction with the sum of another order": func(f *groupFixture) { f.transactions.Batches[0].Changes[0].Value = "3" },
	} {
		t.Run(name, func(t *testing.T) {
			f := newGroupFixture()
			modify(f)
			require.Empty(t, f.runChecker().Violations)
		})
	}
}

func TestDecodeFailedValueAcceptsOnlyTheDocumentedTruncation(t *testing.T) {
	writer := "writer"
	for len(encodeValue(bookingKey, writer)) <= maxFailedValueBytes {
		writer += "r"
	}
	value := encodeValue(bookingKey, writer)
	require.Equal(t, writer, decodeFailedValue(bookingKey, client.Row{Value: value[:maxFailedValueBytes], Exists: true}))
	require.Contains(t, decodeFailedValue(bookingKey, client.Row{Value: value[:maxFailedValueBytes-1], Exists: true}), "corrupt")
	require.Contains(t, decodeFailedValue(bookingKey+"0", client.Row{Value: value[:maxFailedValueBytes], Exists: true}), "corrupt")
}
