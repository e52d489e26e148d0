package verify

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/verify/changefeed"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/lockreplay"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/serializability"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// DefaultClockTolerance is the default of Options.ClockTolerance.
const DefaultClockTolerance = 100 * time.Millisecond

const (
	// logWriteDelay is how long CheckFiles lets running nodes write before it reads their logs.
	logWriteDelay           = 250 * time.Millisecond
	defaultRecordsPerWindow = 512 << 10
	defaultKeysPerPass      = 32 << 20
)

// Options names the files that CheckFiles reads.
type Options struct {
	// DataDirectories are searched recursively for event logs and fault schedules.
	DataDirectories []string
	HistoryPaths    []string
	FaultPaths      []string
	// ClockTolerance is the difference between two clocks up to which they count
	// as equal. Zero means DefaultClockTolerance.
	ClockTolerance time.Duration
	Range          TimeRange
}

// CheckFiles checks the promises. It returns an error only for input that it cannot read.
func CheckFiles(ctx context.Context, options Options) (*Report, error) {
	startTime := time.Now()
	input, err := source.OpenFiles(options.DataDirectories, options.HistoryPaths, options.FaultPaths)
	if err == nil && input.HasWriteSince(startTime.Add(-logWriteDelay)) {
		// Running nodes may still have records from before StartTime in their buffers.
		input.Close()
		time.Sleep(logWriteDelay)
		input, err = source.OpenFiles(options.DataDirectories, options.HistoryPaths, options.FaultPaths)
	}
	if err != nil {
		return nil, err
	}
	defer input.Close()
	v := newVerifier(input, options.ClockTolerance)
	input.StartTime, v.timeRange = startTime.UnixNano(), options.Range
	return v.runPasses(ctx)
}

// CheckRecords is CheckFiles for input that is in memory.
func CheckRecords(ctx context.Context, recording Recording) (*Report, error) {
	input, err := source.WrapRecording(recording)
	if err != nil {
		return nil, err
	}
	return newVerifier(input, recording.ClockTolerance).runPasses(ctx)
}

// verifier is the settings of one check.
type verifier struct {
	input                            *source.Input
	timeRange                        TimeRange
	recordsPerWindow, maxKeysPerPass int
}

func newVerifier(input *source.Input, clockTolerance time.Duration) *verifier {
	input.StartTime, input.ClockTolerance = steady.MaxTime, int64(cmp.Or(clockTolerance, DefaultClockTolerance))
	return &verifier{input: input, recordsPerWindow: defaultRecordsPerWindow, maxKeysPerPass: defaultKeysPerPass}
}

func (v *verifier) runPasses(ctx context.Context) (*Report, error) {
	found := findings.NewCollection()
	logs, err := survey.ReadInput(ctx, v.input, found)
	if err != nil {
		return nil, err
	}
	result := newReport(logs)
	v.timeRange.restrictFindings(logs, found, result)
	found.Faults = slices.Concat(v.input.ScheduledFaults, logs.Faults.Inferred)
	logs.ReportLosses()
	replay, err := lockreplay.ReplayLogs(ctx, logs, found, result, v.recordsPerWindow)
	if err != nil {
		return nil, err
	}
	outcomes := &outcomeChecker{survey: logs, replay: replay, findings: found, survival: result.Survival}
	if err := serializability.ReplayHistories(ctx, serializability.Options{
		Survey: logs, Findings: found, Report: result, MaxKeysPerPass: v.maxKeysPerPass, VisitAttempt: outcomes.checkAttempt,
	}); err != nil {
		return nil, err
	}
	if err := changefeed.CheckConsumers(ctx, logs, found, result); err != nil {
		return nil, err
	}
	if err := found.ReviewFindings(ctx, v.input, result); err != nil {
		return nil, err
	}
	replay.ReportLifetimes()
	result.TornTails.Certificates = int(outcomes.lostCertificateCount.Load())
	result.OK = len(result.Violations) == 0 && len(result.Unverified) == 0
	return result, nil
}

func newReport(logs *survey.Survey) *Report {
	result := &Report{
		NotChecked: []Promise{}, Records: logs.RecordCount, TornTails: report.TornTails{Streams: logs.TornStreamCount},
		ScheduledFaults: len(logs.Input.ScheduledFaults), InferredFaults: logs.Faults.Inferred,
	}
	if len(logs.Input.Histories) == 0 {
		result.NotChecked = []Promise{P5, P8, P9}
		return result
	}
	for _, fault := range logs.Input.ScheduledFaults {
		result.Survival = append(result.Survival, report.FaultSurvival{Fault: fault})
	}
	return result
}
