package main

import (
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// table is the sequential model of the store: the decoded value of each row that exists.
type table map[string]string

func (t table) setValue(key, value string) {
	if value == "" {
		delete(t, key)
	} else {
		t[key] = value
	}
}

// getNumber returns 0 for an absent row.
func (t table) getNumber(key string) int64 {
	number, _ := strconv.ParseInt(t[key], 10, 64)
	return number
}

func (t table) applyWrite(write *action) {
	if write.isArithmetic() {
		t[write.Key] = strconv.FormatInt(t.getNumber(write.Key)+write.Delta, 10)
	} else {
		t.setValue(write.Key, write.Value)
	}
}

func (t table) isConditionMet(step *action) bool {
	if step.Kind == expectAbsentAction {
		return t[step.Key] == ""
	}
	sum := t.getNumber(step.Key) + step.Delta
	return (step.Minimum == nil || sum >= *step.Minimum) && (step.Maximum == nil || sum <= *step.Maximum)
}

// scanRows returns the rows in the prefix and range of scan, in its order and without its limit.
func (t table) scanRows(scan *action) (rows []row) {
	for key, value := range t {
		if strings.HasPrefix(key, scan.Key) && key >= scan.Range.Start && (scan.Range.End == "" || key < scan.Range.End) {
			rows = append(rows, row{key, value})
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.Key, b.Key) })
	if scan.Range.Descending {
		slices.Reverse(rows)
	}
	return rows
}

// matchesResult reports whether a has its recorded result, if t is the table after it.
func (t table) matchesResult(a *action) bool {
	if !a.HasResult {
		return true
	}
	if a.Kind != scanAction && a.Kind != skipLockedAction {
		return t[a.Key] == a.Result
	}
	expected := t.scanRows(a)
	if a.Kind == skipLockedAction { // The model has no locks, so any row may have been skipped.
		expected = slices.DeleteFunc(expected, func(r row) bool { return !slices.Contains(a.Rows, r) })
	}
	if a.Range.Limit > 0 {
		expected = expected[:min(len(expected), a.Range.Limit)]
	}
	return slices.Equal(expected, a.Rows)
}

// applyOperation returns the table after o, or nil if o cannot have had its results on t. It does not modify t.
func (t table) applyOperation(o *operation) table {
	next := maps.Clone(t)
	for index := range o.Actions {
		a := &o.Actions[index]
		if next.isConditionMet(a) == a.HasFailed {
			return nil
		}
		if a.isWrite() && !a.HasFailed {
			next.applyWrite(a)
		}
		if !next.matchesResult(a) {
			return nil
		}
		if a.HasFailed {
			return t
		}
	}
	if o.Outcome == conditionFailed { // It names no step.
		return nil
	}
	return next
}

var hashSeed = maphash.MakeSeed()

func (t table) computeHash() (hash uint64) {
	for key, value := range t {
		hash += maphash.Comparable(hashSeed, row{key, value})
	}
	return hash
}
