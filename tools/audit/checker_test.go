package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

const second timestamp = 1_000_000

// fixture is a valid recording: survivor and victim deadlock on "a" and "b", survivor commits
// both keys, updater commits "a" again, and finalRead reads both.
type fixture struct {
	survivor, victim, updater, finalRead *attempt
	ring                                 *scenario
	extraAttempts                        []*attempt
	faults                               faultSchedule
}

func newCall(requests []lockRequest, start, end timestamp, versions ...version) *lockCall {
	return &lockCall{lockRequest: requests[0], Start: start, End: end, Versions: versions}
}

func newCommittedAttempt(label string, writes map[string]int, calls ...*lockCall) *attempt {
	end := calls[len(calls)-1].End
	return &attempt{Label: label, TxnID: label, Calls: calls, Writes: writes, FinishStart: end + 5, End: end + 10, Outcome: committed}
}

func formatCertificateID(decisionTime timestamp) string {
	return fmt.Sprintf("0-%x", 1000*decisionTime)
}

func newDeadlockError(victimLabel, victimKey, otherLabel, otherKey string) *client.DeadlockError {
	return &client.DeadlockError{CertificateID: formatCertificateID(45), Cycle: []client.CycleMember{
		{TxnID: victimLabel, Label: victimLabel, Key: victimKey, Exclusive: true},
		{TxnID: otherLabel, Label: otherLabel, Key: otherKey, Exclusive: true},
	}}
}

func newFixture() *fixture {
	f := &fixture{
		survivor: newCommittedAttempt("survivor", map[string]int{"a": 1, "b": 1},
			newCall(requestExclusive("a"), 10, 20, version{}), newCall(requestExclusive("b"), 30, 50, version{})),
		victim: &attempt{
			Label: "victim", TxnID: "victim", Age: 1, Writes: map[string]int{"b": 1}, End: 50, Outcome: deadlock,
			Calls:    []*lockCall{newCall(requestExclusive("b"), 10, 20, version{}), newCall(requestExclusive("a"), 40, 50)},
			Deadlock: newDeadlockError("victim", "a", "survivor", "b"),
		},
		updater: newCommittedAttempt("updater", map[string]int{"a": 2}, newCall(requestExclusive("a"), 100, 110, version{1, "survivor"})),
		finalRead: newCommittedAttempt("final", nil,
			newCall(requestShared("a", "b"), 10*second, 10*second+1, version{2, "updater"}, version{1, "survivor"})),
	}
	f.ring = &scenario{Kind: "ring", MinVictims: 1, MaxVictims: 1, Attempts: []*attempt{f.survivor, f.victim}}
	return f
}

// addAbort adds a transaction whose only call waits from 5 s to 6 s.
func (f *fixture) addAbort(outcome string) *attempt {
	a := &attempt{Label: "aborted", Outcome: outcome, End: 6 * second, Calls: []*lockCall{newCall(requestShared("c"), 5*second, 6*second)}}
	f.extraAttempts = append(f.extraAttempts, a)
	return a
}

func (f *fixture) addReader(label string, calls ...*lockCall) {
	f.extraAttempts = append(f.extraAttempts, newCommittedAttempt(label, nil, calls...))
}

func (f *fixture) listScenarios() []*scenario {
	return []*scenario{
		f.ring,
		{Kind: "ordered", Attempts: append(f.extraAttempts, f.updater)},
		{Kind: finalReadKind, Attempts: []*attempt{f.finalRead}},
	}
}

func (f *fixture) runChecker(hasSharedClock bool) report {
	return checkRecording(f.listScenarios(), f.faults, time.Second, hasSharedClock)
}

// addOutage gives the victim a row on shard 3 of 4, which is stopped from start to end.
func (f *fixture) addOutage(start, end timestamp) {
	f.victim.Calls = slices.Insert(f.victim.Calls, 0, newCall(requestShared("{7}c"), 2, 3, version{}))
	f.faults = faultSchedule{{Start: start, End: end, StoppedShards: []int{3}, ShardCount: 4}}
}

func TestCheckerRejectsBadRecords(t *testing.T) {
	sharedClockRules := []string{"P1 cycle had ended", "P4 cycle was already broken", "P7 early regrant"}
	for _, test := range []struct {
		name, expectedRule string
		modify             func(*fixture)
	}{
		{"lost commit", "P5 stale read", func(f *fixture) { f.finalRead.Calls[0].Versions[0] = version{1, "survivor"} }},
		{"half of a commit lost", "P5 stale read", func(f *fixture) { f.finalRead.Calls[0].Versions[1] = version{} }},
		{"two writers of a version", "P5 lost update", func(f *fixture) { f.updater.Writes["a"] = 1 }},
		{"aborted write visible", "P5 uncommitted read", func(f *fixture) { f.finalRead.Calls[0].Versions[1].Writer = "victim" }},
		{"read before the commit call", "P5 uncommitted read", func(f *fixture) {
			f.addReader("reader", newCall(requestShared("a"), 1, 2, version{1, "survivor"}))
		}},
		{"visible after a negative lookup", "P5 uncommitted read", func(f *fixture) {
			f.updater.Outcome, f.updater.LookupOutcome = outcomeUnknown, lockLost
		}},
		{"fractured read", "P5 not strictly serializable", func(f *fixture) {
			f.addReader("reader", newCall(requestShared("a", "b"), 1, 70, version{1, "survivor"}, version{}))
		}},
		{"real-time order reversed", "P5 not strictly serializable", func(f *fixture) {
			f.survivor.End = 90
			f.addReader("earlier", newCall(requestShared("a"), 56, 57, version{1, "survivor"}))
			f.addReader("later", newCall(requestShared("b"), 70, 71, version{}))
		}},
		{"lost deletion", "P5 mirror mismatch", func(f *fixture) {
			f.addReader("reader", newCall(requestShared("a", "a"+mirrorSuffix), 200, 210, version{2, "updater"}, version{1, "survivor"}))
		}},
		{"lookup denies a commit", "P5 wrong lookup", func(f *fixture) { f.updater.LookupOutcome = lockLost }},
		{"lookup commits an abort", "P5 wrong lookup", func(f *fixture) { f.victim.LookupOutcome = committed }},
		{"lookup unanswered", "P5 unresolved outcome", func(f *fixture) { f.addAbort(outcomeUnknown) }},
		{"final read failed", "incomplete recording", func(f *fixture) { f.finalRead.Outcome = overloaded }},
		{"overlapping holders", "P6 conflicting locks", func(f *fixture) {
			f.addReader("reader", newCall(requestShared("b"), 21, 22, version{}))
		}},
		{"victim without a cycle", "P1/P4 victim count", func(f *fixture) { f.addAbort(deadlock) }},
		{"cycle without a victim", "P1/P4 victim count", func(f *fixture) { f.victim.Outcome = rolledBack }},
		{"no certificate", "P1 false cycle", func(f *fixture) { f.victim.Deadlock.CertificateID = "" }},
		{"unknown member", "P1 false cycle", func(f *fixture) { f.victim.Deadlock.Cycle[1].Label = "other" }},
		{"wrong key", "P1 false cycle", func(f *fixture) { f.victim.Deadlock.Cycle[1].Key = "a" }},
		{"compatible modes", "P1 false cycle", func(f *fixture) {
			f.victim.Deadlock.Cycle[0].Exclusive, f.victim.Calls[1].IsExclusive, f.survivor.Calls[0].IsExclusive = false, false, false
		}},
		{"scan waits for a reader", "P1 false cycle", func(f *fixture) {
			f.victim.Deadlock.Cycle[0].Exclusive, f.victim.Deadlock.Cycle[0].IsPrefix = false, true
			f.victim.Calls[1].IsExclusive, f.survivor.Calls[0].IsExclusive = false, false
		}},
		{"waits at different times", "P1 false cycle", func(f *fixture) { f.survivor.Calls[1].End = 35 }},
		{"abort after a member's timeout", "P1 cycle had ended", func(f *fixture) {
			f.survivor.Outcome, f.survivor.Calls[1].End, f.survivor.Calls[1].Versions = lockTimeout, 42, nil
		}},
		{"abort after that of a member", "P4 cycle was already broken", func(f *fixture) {
			f.survivor.Outcome, f.survivor.Deadlock = deadlock, &client.DeadlockError{CertificateID: formatCertificateID(43)}
		}},
		{"victim is older", "wrong victim", func(f *fixture) { f.survivor.Age = 2 }},
		{"victim has a higher priority", "wrong victim", func(f *fixture) { f.victim.Priority, f.victim.Deadlock.Cycle[0].Priority = 1, 1 }},
		{"two victims of one cycle", "P4 victims share a cycle", func(f *fixture) {
			f.survivor.Outcome, f.survivor.Deadlock = deadlock, newDeadlockError("survivor", "b", "victim", "a")
			f.survivor.Calls[1].Versions = nil
		}},
		{"regrant while a victim's shard is stopped", "P7 early regrant", func(f *fixture) { f.addOutage(35, 70) }},
		{"late victim", "P3 late victim", func(f *fixture) { f.victim.Calls[1].End = 3 * second }},
		{"cycle outlasts a heal", "P3 unbroken cycle", func(f *fixture) {
			f.faults, f.victim.Outcome = faultSchedule{{Start: 1, End: second}}, lockLost
			f.victim.Calls[1].End, f.survivor.Calls[1].End = 4*second, 4*second
		}},
		{"abort without a fault", "P8/P9 unjustified outcome", func(f *fixture) {
			f.faults = faultSchedule{{Start: 1, End: 3 * second}, {Start: 7 * second, End: 0}}
			f.addAbort(lockLost)
		}},
		{"unrequested cancel", "P8/P9 unjustified outcome", func(f *fixture) { f.addAbort(canceled) }},
		{"unrequested no-wait", "P8/P9 unjustified outcome", func(f *fixture) { f.addAbort(lockNotAvailable) }},
		{"early timeout", "P8/P9 unjustified outcome", func(f *fixture) { f.addAbort(lockTimeout).Calls[0].Timeout = 2 * time.Second }},
		{"overload after a grant", "P8/P9 unjustified outcome", func(f *fixture) { f.victim.Outcome = overloaded }},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, hasSharedClock := range []bool{false, true} {
				f := newFixture()
				test.modify(f)
				result := f.runChecker(hasSharedClock)
				if !hasSharedClock && slices.Contains(sharedClockRules, test.expectedRule) {
					require.NotContains(t, result.Violations, test.expectedRule)
					continue
				}
				require.False(t, result.OK)
				require.Contains(t, result.Violations, test.expectedRule, "hasSharedClock is %t", hasSharedClock)
			}
		})
	}
}

func TestCheckerAcceptsValidRecords(t *testing.T) {
	for name, modify := range map[string]func(*fixture){
		"unmodified":              func(*fixture) {},
		"requested timeout":       func(f *fixture) { f.addAbort(lockTimeout).Calls[0].Timeout = time.Second },
		"refused at begin":        func(f *fixture) { f.addAbort(overloaded) },
		"outage after the abort":  func(f *fixture) { f.addOutage(46, 70) },
		"regrant after an outage": func(f *fixture) { f.addOutage(35, 48) },
		"writer waits for a prefix": func(f *fixture) {
			f.victim.Deadlock.Cycle[1].Exclusive, f.victim.Deadlock.Cycle[1].IsPrefix, f.victim.Calls[0].IsExclusive = false, true, false
		},
		"abort during a fault": func(f *fixture) {
			f.faults = faultSchedule{{Start: 4 * second, End: 0}}
			f.addAbort(unavailable)
		},
		"cycle delayed by a fault": func(f *fixture) {
			f.faults, f.victim.Calls[1].End = faultSchedule{{Start: second, End: 4 * second}}, 5*second
		},
		"unknown outcome committed": func(f *fixture) {
			f.updater.IsDisconnected, f.updater.Outcome = true, outcomeUnknown
			f.updater.LookupOutcome, f.updater.LookupEnd = committed, second
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			modify(f)
			require.Empty(t, f.runChecker(false).Violations)
			require.Empty(t, f.runChecker(true).Violations)
		})
	}
}

func TestCheckerRejectsEmptyRecording(t *testing.T) {
	require.False(t, checkRecording(nil, nil, 0, false).OK)
}

func TestDecodeVersionDetectsCorruptValues(t *testing.T) {
	expected := version{7, "writer"}
	value := encodeVersion("a", expected)
	require.Equal(t, expected, decodeVersion("a", client.Row{Value: value, Exists: true}))
	require.Equal(t, -1, decodeVersion("b", client.Row{Value: value, Exists: true}).Sequence)
	require.Equal(t, -1, decodeVersion("a", client.Row{Value: value[:len(value)-1], Exists: true}).Sequence)
}
