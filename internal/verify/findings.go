package verify

import (
	"fmt"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxListedFindings bounds the violations, and the unverified entries, that a report lists per promise.
	maxListedFindings = 100
	// maxSuspects bounds the findings per promise that wait for their review.
	maxSuspects = 100_000
)

type severity uint8

const (
	severityViolation severity = iota
	severityUnverified
	// severitySuspect is dropped unless its review changes it.
	severitySuspect
)

// finding is a Finding whose records have not been collected yet.
type finding struct {
	Finding
	severity severity
	// key, if set, makes the evidence say whether a transaction outside the histories locked it exclusively.
	key string
	// review, if set, may change the severity or the promise once the evidence is available.
	review func(*finding, *evidence)
}

func newViolation(promise Promise, transactions []model.TxnID, format string, arguments ...any) *finding {
	return &finding{Finding: Finding{Promise: promise, Transactions: transactions, Message: fmt.Sprintf(format, arguments...)}}
}

func newUnverified(promise Promise, transactions []model.TxnID, format string, arguments ...any) *finding {
	return newViolation(promise, transactions, format, arguments...).markUnverifiedIf(true)
}

// markUnverifiedIf downgrades a violation that missing records could explain.
func (f *finding) markUnverifiedIf(mayLackRecords bool) *finding {
	if mayLackRecords {
		f.severity = severityUnverified
	}
	return f
}

// markClockUncertainIf downgrades a violation that an unknown clock offset could explain.
func (f *finding) markClockUncertainIf(isUncertain bool) *finding {
	if isUncertain {
		f.Message += ", unless an unknown clock offset explains it"
	}
	return f.markUnverifiedIf(isUncertain)
}

type findingClass struct {
	promise  Promise
	severity severity
}

// findings is a bounded collection that is safe for concurrent use.
type findings struct {
	mutex         sync.Mutex
	kept          []*finding
	keptCounts    map[findingClass]int
	omittedCounts map[findingClass]int
}

func (c *findings) add(f *finding) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keptCounts == nil {
		c.keptCounts, c.omittedCounts = make(map[findingClass]int), make(map[findingClass]int)
	}
	class, limit := findingClass{f.Promise, f.severity}, maxListedFindings
	if f.review != nil {
		limit = maxSuspects
	}
	if c.keptCounts[class] >= limit {
		c.omittedCounts[class]++
		return
	}
	c.keptCounts[class]++
	c.kept = append(c.kept, f)
}
