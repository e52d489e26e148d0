package workload

import (
	"container/heap"
	"io"
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/harness/trace"
)

// Generator is a trace.Source that merges the streams of a workload.
type Generator struct {
	random     *rand.Rand
	seed       uint64
	rate       float64 // of this part
	duration   time.Duration
	shardCount int
	part       trace.Part
	table      string
	// class is that of all streams if hasOneClass, and otherwise their prefix.
	class          string
	hasOneClass    bool
	hasIncrements  bool
	valueSizes     *valueSizes
	maxAttempts    int
	kind           kind
	clientCount    int // of this part
	disturbanceEnd time.Duration

	streams []*stream
	// pending holds the members of started scenarios that have yet to arrive.
	pending  arrivalHeap
	scenario scenario
}

// stream starts scenarios of one kind. The first starts at time zero.
type stream struct {
	name, class string
	// share is the stream's fraction of the workload's transactions.
	share float64
	// isPoisson draws exponential intervals between scenarios; otherwise they are regular.
	isPoisson bool
	// slotCount, if positive, makes scenarios that many apart use the same rows.
	slotCount int
	// build emits the members of one scenario. A scenario without members ends the stream.
	build func(*scenario)

	nextStart     time.Duration
	scenarioCount int
}

func (g *Generator) addStream(added stream) {
	if added.class = g.class; !g.hasOneClass {
		added.class += "/" + added.name
	}
	if added.share > 0 {
		g.streams = append(g.streams, &added)
	}
}

// Next implements trace.Source.
func (g *Generator) Next() (*trace.Transaction, error) {
	for next := g.findDueStream(); next != nil; next = g.findDueStream() {
		g.startScenario(next)
	}
	if len(g.pending) == 0 {
		return nil, io.EOF
	}
	transaction, _ := heap.Pop(&g.pending).(*trace.Transaction)
	return transaction, nil
}

// GenerateAt replaces Next in a closed loop. It returns a transaction for a client that is idle at now.
func (g *Generator) GenerateAt(now time.Duration) (*trace.Transaction, error) {
	g.streams[0].nextStart = now
	transaction, err := g.Next()
	if err == nil {
		transaction.Start = now.Truncate(time.Microsecond) // A stall has waited for an idle client.
	}
	return transaction, err
}

// GetClientCount returns this part's share of Options.ClientCount.
func (g *Generator) GetClientCount() int { return g.clientCount }

// GetDisturbanceEnd returns when the last stall or burst is scheduled to end, or 0 if there is none.
func (g *Generator) GetDisturbanceEnd() time.Duration { return g.disturbanceEnd }

// FormsGraphs reports whether every transaction passes one barrier and then makes one exclusive request.
func (g *Generator) FormsGraphs() bool { return g.kind == graphKind }

// findDueStream returns the stream whose next scenario starts before every pending arrival, or nil.
func (g *Generator) findDueStream() *stream {
	var due *stream
	deadline := g.duration
	if len(g.pending) > 0 {
		deadline = min(deadline, g.pending[0].Start)
	}
	for _, candidate := range g.streams {
		if candidate.nextStart < deadline {
			due, deadline = candidate, candidate.nextStart
		}
	}
	return due
}

func (g *Generator) startScenario(source *stream) {
	g.scenario.reset(g, source)
	source.build(&g.scenario)
	source.scenarioCount++
	seconds := float64(g.scenario.memberCount) / (g.rate * source.share)
	if source.isPoisson {
		seconds *= g.random.ExpFloat64()
	}
	if g.scenario.memberCount == 0 || seconds > g.duration.Seconds() {
		source.nextStart = g.duration
		return
	}
	source.nextStart += scaleDuration(time.Second, seconds)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// arrivalHeap is a heap.Interface ordered by arrival time.
type arrivalHeap []*trace.Transaction

func (h *arrivalHeap) Len() int           { return len(*h) }
func (h *arrivalHeap) Less(i, j int) bool { return (*h)[i].Start < (*h)[j].Start }
func (h *arrivalHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *arrivalHeap) Push(value any) {
	transaction, _ := value.(*trace.Transaction)
	*h = append(*h, transaction)
}

func (h *arrivalHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
