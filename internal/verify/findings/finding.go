// Package findings collects violations and unverified checks, and reviews them with the records of their transactions.
package findings

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/report"
)

type severity uint8

// Severities.
const (
	SeverityViolation severity = iota
	SeverityUnverified
	// SeveritySuspect is dropped unless its review changes it.
	SeveritySuspect
)

// Finding is a Finding whose records have not been collected yet.
type Finding struct {
	report.Finding
	Severity severity
	// Key, if set, makes the evidence say whether a transaction outside the histories locked it exclusively.
	Key string
	// Review, if set, may change the severity or the promise once the evidence is available.
	Review func(*Finding, *Evidence)
	// Symptom, if set, separates the groups of one check.
	Symptom string

	format         string          // of Message; it identifies the check
	startTimestamp model.Timestamp // 0 if the finding concerns any time
}

// NewViolation returns a violation of promise.
func NewViolation(promise report.Promise, transactions []model.TxnID, format string, arguments ...any) *Finding {
	return &Finding{Finding: report.Finding{Promise: promise, Transactions: transactions, Message: fmt.Sprintf(format, arguments...)}, format: format}
}

// NewUnverified returns a finding that promise could not be checked.
func NewUnverified(promise report.Promise, transactions []model.TxnID, format string, arguments ...any) *Finding {
	return NewViolation(promise, transactions, format, arguments...).MarkUnverifiedIf(true)
}

// MarkUnverifiedIf downgrades a violation that missing records could explain.
func (f *Finding) MarkUnverifiedIf(mayLackRecords bool) *Finding {
	if mayLackRecords {
		f.Severity = SeverityUnverified
	}
	return f
}

// MarkClockUncertainIf downgrades a violation that an unknown clock offset could explain.
func (f *Finding) MarkClockUncertainIf(isUncertain bool) *Finding {
	if isUncertain {
		f.Message += ", unless an unknown clock offset explains it"
	}
	return f.MarkUnverifiedIf(isUncertain)
}
