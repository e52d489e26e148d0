package verify

import (
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
)

// The types of the input and the result, so that callers import only this package.
type (
	// Recording is the input of CheckRecords.
	Recording = source.Recording
	// RecordedStream is one stream of a Recording.
	RecordedStream = source.RecordedStream
	// Report is the result of a check.
	Report = report.Report
	// CycleSample is the lifetime of one cycle.
	CycleSample = report.CycleSample
	// Promise names one of the guarantees.
	Promise = report.Promise
)

// The promises.
const (
	P1 = report.P1
	P2 = report.P2
	P3 = report.P3
	P4 = report.P4
	P5 = report.P5
	P6 = report.P6
	P7 = report.P7
	P8 = report.P8
	P9 = report.P9
)
