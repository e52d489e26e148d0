package bench

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// Options describe one run.
type Options struct {
	// Cluster is the target. If it is nil, the target is External, or else the server that Postgres names.
	Cluster  *config.Cluster
	External ExternalStore
	Postgres PostgresOptions
	// MaxNodes is client.Options.MaxNodes.
	MaxNodes uint16
	// DisableShardAffinity is client.Options.DisableShardAffinity.
	DisableShardAffinity bool
	// Pipeline sends the steps that no sleep or barrier separates as one call.
	Pipeline bool
	// Idempotent, with Pipeline, sends each transaction of one call as the unary RunSteps, and DuplicateShare of them twice.
	Idempotent     bool
	DuplicateShare float64

	Workload workload.Options
	// Trace, if not nil, replaces Workload.
	Trace io.Reader
	Part  trace.Part
	// StartAt is time zero of the schedule. The zero value starts at once.
	StartAt time.Time
	// DrainTimeout, if positive, abandons the transactions that are open that long after the last arrival.
	DrainTimeout time.Duration

	// FaultTimes are when faults are injected, from time zero. The 10 s after each do not count for Summary.Sustained.
	FaultTimes []time.Duration

	Snapshots SnapshotOptions
	// ReadsChanges adds consumers of the change feed, whose records are part of the history.
	ReadsChanges bool

	ResultsPath, HistoryPath string
	// Progress, if not nil, receives one line per second.
	Progress io.Writer
	// AllowFaultOutcomes accepts transactions whose last attempt ends as UNAVAILABLE,
	// LOCK_LOST, OVERLOADED or OUTCOME_UNKNOWN.
	AllowFaultOutcomes bool
	// LimitsProcessors lowers GOMAXPROCS during the load to what that needs. The process must have no other work.
	LimitsProcessors bool
	// SkipFinalRead saves the final read's time and about 60 bytes per written row. It is off
	// because a lost commit then goes unnoticed. Turn it on to populate a large table; see
	// journal/load-generator.md.
	SkipFinalRead bool
}

// runner is the state that the goroutines of one run share.
type runner struct {
	options  Options
	target   target
	clock    clock
	recorder *recorder
	ledger   *ledger
	loops    []*eventLoop
	// generator is nil for a trace, and closedLoop for an open-loop run.
	generator  *workload.Generator
	closedLoop *closedLoop
	callLimit  callLimit

	_ cpu.CacheLinePad // The loops read the fields above at every step.
	// unfinished counts the dispatched transactions that have not ended.
	unfinished   sync.WaitGroup
	startedCount atomic.Int64
	lastStart    time.Duration
}

// clock gives Unix times that are immune to steps of the wall clock.
type clock struct{ origin time.Time }

// newClock counts from startAt, or by default from when the first arrivals can be on time.
func newClock(startAt time.Time) clock {
	now := time.Now()
	if startAt.IsZero() {
		return clock{now.Add(minLookAhead)}
	}
	return clock{now.Add(startAt.Sub(now))} // Add keeps the monotonic reading, which startAt lacks.
}

func (c clock) getElapsed() time.Duration { return time.Since(c.origin) }

func (c clock) getUnixMicro() int64 { return c.origin.UnixMicro() + c.getElapsed().Microseconds() }

// Run sends the load and waits for every transaction. An error means that the run could
// not be completed; a completed run that failed a check is reported by Summary.Err.
func Run(ctx context.Context, options Options) (Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	header, err := makeHeader(&options)
	if err != nil {
		return Summary{}, err
	}
	source, err := openSource(ctx, &options, header.ShardCount)
	if err != nil {
		return Summary{}, err
	}
	store, err := openTarget(ctx, &options)
	if err != nil {
		return Summary{}, err
	}
	defer store.close()
	context.AfterFunc(ctx, store.close)

	run := &runner{options: options, target: store, ledger: newLedger(header.ShardCount)}
	run.generator, _ = source.(*workload.Generator)
	if options.SkipFinalRead {
		run.ledger.maxRowCount = 0
	}
	return run.execute(ctx, source, header)
}

func makeHeader(options *Options) (history.Header, error) {
	host, err := os.Hostname()
	header := history.Header{
		ShardCount: config.DefaultShardCount, Host: host, Source: "trace",
		PartIndex: options.Part.Index() + 1, PartCount: options.Part.Count(),
	}
	if options.Cluster != nil {
		header.ClusterID = options.Cluster.ClusterID
		header.ShardCount = options.Cluster.ShardCount
	}
	if options.Trace == nil {
		header.Source, header.Seed = options.Workload.Name, options.Workload.Seed
	}
	return header, err
}

func (r *runner) execute(ctx context.Context, source trace.Source, header history.Header) (Summary, error) {
	servers, err := newServerPoller(r.options.Cluster, r.options.Part)
	if err != nil {
		return Summary{}, err
	}
	r.readInitialValues(ctx, source)
	servers.pollNodes(ctx)
	r.clock = newClock(r.options.StartAt)
	header.StartTime = r.clock.origin.UnixMicro()
	if r.generator != nil && r.generator.GetClientCount() > 0 {
		arrivals, cancel := context.WithDeadline(ctx, r.clock.origin.Add(r.options.Workload.Duration))
		defer cancel()
		r.closedLoop = &closedLoop{
			generator: r.generator, clock: r.clock, busyClients: make(chan struct{}, r.generator.GetClientCount()), ended: arrivals.Done(),
		}
		source = r.closedLoop
	}
	stopLoops, err := r.startLoops(ctx)
	if err != nil {
		return Summary{}, err
	}
	defer stopLoops()
	if r.recorder, err = newRecorder(ctx, &r.options, header); err != nil {
		return Summary{}, err
	}
	if r.generator != nil && r.generator.FormsGraphs() {
		r.recorder.graphs = &graphRecorder{shardCount: header.ShardCount, groups: map[string]*waiterGroup{}}
	}

	summary := Summary{
		Source: header.Source, Seed: header.Seed, Part: r.options.Part.String(), Failures: []string{}, Warnings: []string{},
	}
	finishConsumers := r.startConsumers(ctx)
	startCPU := readProcessCPU()
	stopMonitor := r.startMonitor(ctx, servers)
	stopSnapshots := r.startSnapshots(ctx)
	stopLimiter := r.startProcessorLimiter(ctx)
	err = r.dispatchAll(ctx, source)
	r.drainTransactions()
	stopLimiter()
	summary.Timeline = stopMonitor()
	summary.ScheduledSeconds = r.lastStart.Seconds()
	if r.closedLoop != nil {
		summary.ScheduledSeconds = min(r.options.Workload.Duration, r.clock.getElapsed()).Seconds()
	}
	summary.ElapsedSeconds = max(r.clock.getElapsed().Seconds(), 0)
	summary.BenchCPUSeconds = (readProcessCPU() - startCPU).Seconds()
	servers.pollNodes(ctx)
	r.target.addToSummary(&summary)
	stopSnapshots()
	summary.Snapshots = r.recorder.snapshots.summarize()
	if ctx.Err() == nil && !r.options.SkipFinalRead {
		summary.FinalRead = r.readWrittenRows(ctx)
	}
	if feedErr := finishConsumers(); feedErr != nil && ctx.Err() == nil {
		summary.addFailure("%v", feedErr)
	}
	err = errors.Join(err, r.recorder.close())
	r.recorder.statistics.addToSummary(&summary)
	summary.Server = servers.summarize(&summary)
	r.addWorkloadMeasures(&summary)
	summary.Sustained = r.recorder.statistics.evaluateSustained(&summary, r.options.FaultTimes)
	summary.evaluate(&r.options, ctx.Err() != nil)
	return summary, err
}

// addWorkloadMeasures adds the parts of the summary that only some workloads have.
func (r *runner) addWorkloadMeasures(summary *Summary) {
	if r.generator == nil {
		return
	}
	summary.Clients = r.generator.GetClientCount()
	if r.recorder.graphs != nil {
		summary.Graph = r.recorder.graphs.summarize(summary.Server)
	}
	if end := r.generator.GetDisturbanceEnd(); end > 0 && r.closedLoop == nil {
		summary.Recovery = measureRecovery(summary.Timeline, end, r.options.Workload.Duration)
	}
}
