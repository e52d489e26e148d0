package sim

import (
	"fmt"
	"io"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/harness/waitgraph"
)

const (
	// detectionWindow is the time after a graph has formed in which cancels and faults race with its resolution.
	detectionWindow = 50 * time.Millisecond
	// slowHolderTime is how long a member that waits for nothing keeps its rows after the graph has formed.
	slowHolderTime = time.Second
	// maxGraphFaultDuration is long enough for an election.
	maxGraphFaultDuration = 2 * time.Second
)

// GraphResult is the outcome of a GraphCase.
type GraphResult struct {
	Case GraphCase     `json:"case"`
	Cost DetectionCost `json:"cost"`
	// Finding is empty if the run passed.
	Finding string `json:"finding,omitempty"`
}

// Err returns nil if the run passed, and otherwise its finding with the command that replays it.
func (r *GraphResult) Err() error {
	if r.Finding == "" {
		return nil
	}
	return fmt.Errorf("%s\nreplay: go run ./cmd/edgechase simulate graphs --replay '%s'", r.Finding, &r.Case)
}

// WriteText writes the cost on one line, and the case on the next.
func (r *GraphResult) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "%.0f%% of the message bound, %.1f messages per edge, %d victims, longest cycle %v\n  %s\n",
		100*r.Cost.GetBoundUsage(), float64(r.Cost.Messages)/float64(max(r.Cost.Edges, 1)), r.Cost.Victims,
		r.Cost.LongestLifetime.Round(time.Millisecond), &r.Case)
	return err
}

// RunGraph forms one graph on a cluster with the default configuration and the latencies of a local network.
func RunGraph(graph GraphCase, options Options) GraphResult {
	p := makeLocalNetworkPlan(5, graph.ShardCount)
	p.mode, p.faultInterval = graph.getMode(), maxGraphFaultDuration
	w := newWorld(p, newRandomSource(uint64(graph.Seed)), options)
	w.runGraph(&graph)
	result := w.collectResult()
	return GraphResult{Case: graph, Cost: w.costs.measureCost(), Finding: result.describeFinding()}
}

// runGraph stops at the first violation, because a probe storm can take minutes to simulate.
func (w *world) runGraph(graph *GraphCase) {
	defer w.reportPanic()
	w.startCluster()
	members := graph.Build(w.random.Rand)
	attempts := w.acquireSharedRows(members, graph.AgeOrder)
	spread := time.Duration(graph.SpreadMicroseconds) * time.Microsecond
	for index, position := range graph.WaitOrder.drawPositions(w.random, len(members)) {
		commit := step{operation: pb.Operation_OPERATION_COMMIT}
		if members[index].RequestedRow == waitgraph.NoRow {
			commit.delay = spread + slowHolderTime
		} else {
			request := w.makeRequest(members[index], graph.CancelPercent)
			request.delay = spread * time.Duration(position) / time.Duration(len(members))
			attempts[index].addSteps(request)
		}
		attempts[index].addSteps(commit)
	}
	w.faults.kinds, w.faults.endTime = faultKinds, w.now+spread+maxGraphFaultDuration
	for range graph.FaultCount {
		w.schedule(w.random.drawDuration(spread)+w.drawDetectionDelay(), func() {
			w.faults.injectFault(drawElement(w.random, w.nodes), trigger{})
		})
	}
	w.pollUntil(completionTimeout, func() bool {
		return len(w.violations) > 0 || w.openAttempts.getCount() == 0 && (graph.FaultCount == 0 || w.now > w.faults.endTime)
	})
	if len(w.violations) == 0 {
		w.checkFinalState()
	}
}

// acquireSharedRows returns one attempt per member, once all hold their rows.
func (w *world) acquireSharedRows(members []waitgraph.Member, ageOrder Order) []*attempt {
	attempts := make([]*attempt, len(members))
	for index, position := range ageOrder.drawPositions(w.random, len(members)) {
		lock := step{operation: pb.Operation_OPERATION_LOCK_SHARED}
		for _, row := range members[index].SharedRows {
			lock.keys = append(lock.keys, w.makeRowKey(row))
		}
		attempts[index] = w.beginAttempt(drawElement(w.random, w.nodes), 0)
		attempts[index].age = uint64(startWallTime) + uint64(position)
		attempts[index].addSteps(lock)
	}
	for _, a := range attempts {
		if !w.runUntil(completionTimeout, func() bool { return !a.isBusy || len(w.violations) > 0 }) {
			w.reportViolation(Liveness, "the shared locks on %q were not granted, although none conflicts", a.steps[0].keys)
		}
	}
	return attempts
}

func (w *world) makeRequest(member waitgraph.Member, cancelPercent int) step {
	request := step{operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, keys: []string{w.makeRowKey(member.RequestedRow)}}
	if member.IsRequestShared {
		request.operation = pb.Operation_OPERATION_LOCK_SHARED
	}
	switch {
	case !w.random.drawBool(cancelPercent):
	case w.random.drawBool(50):
		request.cancelDelay = w.drawDetectionDelay()
	default:
		request.timeout = w.drawDetectionDelay()
	}
	return request
}

func (w *world) drawDetectionDelay() time.Duration {
	return w.random.drawLogUniform(w.plan.networkLatency, detectionWindow)
}

func (w *world) makeRowKey(row int) string { return fmt.Sprintf("{%d}k%d", row%w.plan.shardCount, row) }
