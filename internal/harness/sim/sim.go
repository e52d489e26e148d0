package sim

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/verify"
)

// Options selects what a run reports. No option changes what happens in it.
type Options struct {
	// Verify also passes the run's records to package verify, if the run meets that package's assumptions.
	Verify bool
	// Trace, if set, receives a line for each fault, lock event, client call and message other than Raft's.
	Trace io.Writer
}

// Result is the outcome of one run.
type Result struct {
	Seed uint64
	Mode Mode
	// Violations has the oracle's first finding for each promise.
	Violations []Violation
	// Report is nil unless package verify checked the run.
	Report   *verify.Report
	Coverage Coverage
	// Digest is a hash of every frame and the time at which it was sent.
	Digest        uint64
	SimulatedTime time.Duration
}

// Findings that belong to none of P1 to P9.
const (
	// Liveness is a call that does not end, or state that outlives its transaction.
	Liveness verify.Promise = "liveness"
	// MessageBound is more detector messages than the size of the wait-for graph allows.
	MessageBound verify.Promise = "message bound"
	// EdgeChasing is an abort for a cycle that no probe has gone round.
	EdgeChasing verify.Promise = "edge chasing"
	// Internal is a panic or an error that an engine or the checker returned.
	Internal verify.Promise = "internal"
)

// Violation is one finding of the oracle.
type Violation struct {
	Promise verify.Promise
	Time    time.Duration
	Message string
	// MatchesKnownIssue means that the finding has the trigger of a bug in docs/known-issues.md. It is a violation all the same.
	MatchesKnownIssue bool
}

// ErrKnownIssue is wrapped by Result.Err if every finding of the run matches a known issue.
var ErrKnownIssue = errors.New("every finding matches a known issue in docs/known-issues.md")

// firstSparseSeed and all higher seeds select a cluster that is too large for a full mesh.
const firstSparseSeed = 10_000_000_000

// Run simulates the cluster, workload and faults that seed selects.
func Run(seed uint64, options Options) Result {
	random := newRandomSource(seed)
	p := drawPlan(random)
	if seed >= firstSparseSeed {
		p.drawSparseCluster(random)
	}
	w := newWorld(p, random, options)
	w.runAllPhases()
	result := w.collectResult()
	result.Seed = seed
	return result
}

// Err returns nil if the run passed, and otherwise its first finding with the command that replays it.
func (r *Result) Err() error {
	finding := r.describeFinding()
	if finding == "" {
		return nil
	}
	err := fmt.Errorf("seed %d (%s): %s\nreplay: go run ./cmd/edgechase simulate --seed %d --trace",
		r.Seed, r.Mode, finding, r.Seed)
	if !slices.ContainsFunc(r.Violations, Violation.isNew) && (r.Report == nil || r.Report.OK) {
		return errors.Join(err, ErrKnownIssue)
	}
	return err
}

func (v Violation) isNew() bool { return !v.MatchesKnownIssue }

// describeFinding returns "" if the run passed.
func (r *Result) describeFinding() string {
	switch {
	case len(r.Violations) > 0:
		first := r.Violations[max(slices.IndexFunc(r.Violations, Violation.isNew), 0)]
		return fmt.Sprintf("%s at %s: %s", first.Promise, first.Time, first.Message)
	case r.Report != nil && !r.Report.OK:
		return "the oracle found nothing, but " + r.Report.Err().Error()
	default:
		return ""
	}
}

// reportPanic must be deferred.
func (w *world) reportPanic() {
	if cause := recover(); cause != nil {
		w.reportViolation(Internal, "panic: %v\n%s", cause, debug.Stack())
	}
}

func (w *world) runAllPhases() {
	defer w.reportPanic()
	w.tracef("plan %+v", w.plan)
	w.network.intercept = w.coverage.countMessage
	w.startCluster()
	if w.plan.features.contains(featureRestores) && !w.runRestores() {
		return
	}
	endTime := w.now + w.plan.duration
	w.startWorkload(endTime)
	requests := &requestLoad{world: w}
	if w.plan.features.contains(featureIdempotentCalls) {
		requests.startCallers(endTime)
	}
	w.faults.startInjection(endTime)
	w.runFor(w.plan.duration)
	w.checkFinalState()
	requests.checkResults()
	w.feeds.checkConsumers(requests.requests)
}

func (w *world) collectResult() Result {
	result := Result{Mode: w.plan.mode, Coverage: w.coverage, Digest: w.digest.Sum64(), SimulatedTime: w.now}
	for l := range w.listLoops {
		w.coverage.addEngineStats(l.engine)
	}
	if w.recording != nil {
		result.Report = w.verifyRecording()
	}
	result.Violations = w.violations
	return result
}
