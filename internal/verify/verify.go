// Package verify checks the promises P1 to P9 from event logs, client histories and
// fault schedules. It shares no logic with the lock table or the deadlock detector.
//
// It makes several streaming passes, each of them parallel:
//
//  1. Surveys of the logs and the histories find leader tenures, missing records and
//     crashes. If wall clocks conflict, a second reading finds their offsets.
//  2. The log replay rebuilds the lock tables, partitioned by shard, and from their
//     changes the wait-for graph (P1 to P4, P6, P7).
//  3. The history replay checks each outcome (P8, P9) and executes the commits in a
//     serial order, partitioned by key (P5).
//  4. If there are findings, a last pass collects the records of their transactions.
//
// docs/verification.md describes the method and its assumptions.
package verify

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// DefaultClockTolerance is the default of Options.ClockTolerance.
const DefaultClockTolerance = 100 * time.Millisecond

// Options names the files that CheckFiles reads.
type Options struct {
	// DataDirectories are searched recursively for event logs and fault schedules.
	DataDirectories []string
	HistoryPaths    []string
	FaultPaths      []string
	// ClockTolerance is the difference between two clocks up to which they count
	// as equal. Zero means DefaultClockTolerance.
	ClockTolerance time.Duration
}

// Recording is the in-memory input of CheckRecords.
type Recording struct {
	Streams []RecordedStream
	// Attempts, in any order, are timed on one clock. Without them, P5, P8 and P9 are not checked.
	Attempts []history.Attempt
	// ShardCount is required with Attempts.
	ShardCount int
	// Faults is the complete fault schedule.
	Faults []history.Fault
	// ClockTolerance is described in Options.
	ClockTolerance time.Duration
	// HasAlignedClocks states that every wall clock was correct at its process's first record,
	// so that no verdict is unverified for lack of causal evidence about clock offsets.
	HasAlignedClocks bool
}

// RecordedStream holds the records of one event loop in one run of a node.
type RecordedStream struct {
	// ID.Incarnation only needs to increase with each restart of the node.
	ID      eventlog.StreamID
	Records []eventlog.Record
	// IsTorn means that the node crashed, so unsynced records may be missing from the end.
	IsTorn bool
}

// CheckFiles checks the promises. It returns an error only for input that it cannot read.
func CheckFiles(ctx context.Context, options Options) (*Report, error) {
	startTime := time.Now()
	sources, err := findSources(options)
	if err == nil && sources.hasRecentWrite() {
		// Running nodes may still have records from before startTime in their buffers.
		time.Sleep(logWriteDelay)
		sources, err = findSources(options)
	}
	if err != nil {
		return nil, err
	}
	v := newVerifier(sources, options.ClockTolerance)
	v.startTime = startTime.UnixNano()
	return v.runPasses(ctx)
}

// CheckRecords is CheckFiles for input that is in memory.
func CheckRecords(ctx context.Context, recording Recording) (*Report, error) {
	sources, err := wrapRecording(recording)
	if err != nil {
		return nil, err
	}
	return newVerifier(sources, recording.ClockTolerance).runPasses(ctx)
}

// verifier is the state that the passes share. Times and durations are nanoseconds.
type verifier struct {
	*sources
	startTime      int64 // of CheckFiles
	clockTolerance int64
	// maxKeysPerPass bounds the memory of the history replay, at about 100 bytes per key.
	maxKeysPerPass   int
	samplesPerWindow int
	findings         findings
	report           Report

	survey  *logSurvey
	faults  *faultModel
	clients *historySurvey
	graph   *waitGraph
	victims victimIndex
	// lostCertificateCount becomes TornTails.Certificates.
	lostCertificateCount atomic.Int64
}

func newVerifier(sources *sources, clockTolerance time.Duration) *verifier {
	return &verifier{
		sources:          sources,
		startTime:        maxTime,
		clockTolerance:   int64(cmp.Or(clockTolerance, DefaultClockTolerance)),
		maxKeysPerPass:   32 << 20,
		samplesPerWindow: defaultSamplesPerWindow,
	}
}

func (v *verifier) runPasses(ctx context.Context) (*Report, error) {
	for _, runPass := range []func(context.Context) error{
		v.surveySources, v.replayLogs, v.replayHistories, v.reviewFindings,
	} {
		if err := runPass(ctx); err != nil {
			return nil, err
		}
	}
	v.graph.summarizeLifetimes()
	report := v.report
	report.NotChecked = []Promise{}
	if len(v.histories) == 0 {
		report.NotChecked = []Promise{P5, P8, P9}
	}
	report.OK = len(report.Violations) == 0 && len(report.Unverified) == 0
	return &report, nil
}

func (v *verifier) surveySources(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return v.surveyLogs(groupContext) })
	group.Go(func() error { return v.surveyHistories(groupContext) })
	if err := group.Wait(); err != nil {
		return err
	}
	if err := v.anchorClocks(ctx); err != nil {
		return err
	}
	v.survey.end, v.survey.shards = findEnd(v.survey.processes), buildTimelines(v.streams)
	v.buildFaultModel()
	v.findLosses()
	return nil
}
