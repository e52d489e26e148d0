package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

// The first queues and chains of gollard end after about 5 s.
const coldStartTime, steadyTime = 5 * time.Second, 3 * time.Second

// scaleRun is the phases of one ScaleCase.
type scaleRun struct {
	*world
	scale   *ScaleCase
	clients *traceClients
	meter   *scaleMeter
	result  *ScaleResult
}

// RunScale starts the case's load as soon as all shards serve, and then injects its faults one after the other.
// timeline, unless it is nil, receives a line for each simulated second.
func RunScale(scale ScaleCase, options Options, timeline io.Writer) ScaleResult {
	w, result := scale.newWorld(options), ScaleResult{Case: scale.String()}
	r := &scaleRun{world: w, scale: &scale, meter: startScaleMeter(w), result: &result}
	r.clients = &traceClients{world: w, rowBytes: scale.RowBytes, barriers: map[string]*traceBarrier{}, onAttemptEnd: r.meter.observeAttempt}
	r.runPhases(timeline)
	result.Report = w.verifyRecording()
	result.Findings = w.violations
	return result
}

func (r *scaleRun) runPhases(timeline io.Writer) {
	defer r.reportPanic()
	var faults []scaleFault
	duration := coldStartTime + steadyTime
	for _, name := range r.scale.listFaultNames() {
		fault := scaleFaults[slices.Index(listScaleFaultNames(), name)]
		faults, duration = append(faults, fault), duration+fault.duration+fault.recoveryTime
	}
	source, err := workload.New(workload.Options{
		Name: "gollard", Rate: float64(r.scale.Rate), Duration: duration, Seed: uint64(r.scale.Seed),
	}, r.plan.shardCount, trace.Part{})
	if err != nil {
		panic(err)
	}
	r.startCluster()
	r.sampleTunnelsPeriodically()
	for _, n := range r.nodes {
		if r.scale.MaxStealPercent > 0 {
			n.varyStealTime(r.scale.MaxStealPercent)
		}
		if r.scale.MaxStallMilliseconds > 0 {
			n.stallPeriodically(time.Duration(r.scale.MaxStallMilliseconds) * time.Millisecond)
		}
	}
	r.clients.startArrivals(source)
	if timeline != nil {
		fmt.Fprintln(timeline, scalePhaseHeader)
		r.writeTimelinePeriodically(timeline)
	}
	r.runPhase("cold start", coldStartTime)
	stopCounting := r.meter.startCountingTraffic()
	r.runPhase("no fault", steadyTime)
	r.result.Traffic = stopCounting()
	for _, fault := range faults {
		heal := fault.inject(r)
		r.runPhase(fault.name, fault.duration)
		heal()
		r.runPhase("after "+fault.name, fault.recoveryTime)
	}
	r.runUntil(completionTimeout, func() bool { return r.clients.openCount == 0 })
	for index := range r.result.Phases { // A cycle counts for the phase in which it closed.
		r.meter.summarizeCycles(&r.result.Phases[index])
	}
	r.checkFinalState()
}

func (r *scaleRun) runPhase(name string, duration time.Duration) {
	start := r.meter.takeReading()
	r.runFor(duration)
	r.result.Phases = append(r.result.Phases, r.meter.measurePhase(name, start))
}

func (r *scaleRun) writeTimelinePeriodically(timeline io.Writer) {
	start := r.meter.takeReading()
	r.schedule(time.Second, func() {
		second := r.meter.measurePhase(fmt.Sprintf("%.1f s", r.now.Seconds()), start)
		r.meter.summarizeCycles(&second)
		if fmt.Fprintln(timeline, &second); r.clients.openCount > 0 {
			r.writeTimelinePeriodically(timeline)
		}
	})
}
