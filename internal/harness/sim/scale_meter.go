package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// scaleMeter measures the phases of a scaleRun.
type scaleMeter struct {
	*world
	cycles                               []loadSample
	commitCount, failureCount, callCount int
}

// scaleReading has the counters at the start of a phase.
type scaleReading struct {
	time                      time.Duration
	commitCount, failureCount int
	busyTimes                 map[*node]time.Duration
	terms                     []uint64 // by shard
}

func startScaleMeter(w *world) *scaleMeter {
	m := &scaleMeter{world: w}
	w.onBrokenCycle = func(lifetime time.Duration) {
		m.cycles = append(m.cycles, loadSample{arrivalTime: w.now - lifetime, admissionTime: w.now - lifetime, endTime: w.now})
	}
	return m
}

func (m *scaleMeter) observeAttempt(ended *attempt) {
	m.callCount += len(ended.Locks)
	if ended.Outcome == model.OutcomeCommitted {
		m.commitCount++
		m.callCount++
	} else if ended.Outcome != model.OutcomeDeadlock {
		m.failureCount++
	}
}

func (m *scaleMeter) takeReading() scaleReading {
	reading := scaleReading{time: m.now, commitCount: m.commitCount, failureCount: m.failureCount, busyTimes: map[*node]time.Duration{}}
	for _, n := range m.nodes {
		reading.busyTimes[n] = n.resources.tunnel.busyTime
	}
	for _, table := range m.locks.tables {
		reading.terms = append(reading.terms, table.term)
	}
	return reading
}

func (m *scaleMeter) measurePhase(name string, start scaleReading) ScalePhase {
	elapsed := m.now - start.time
	phase := ScalePhase{
		Name: name, interval: interval{start.time, m.now}, OpenCount: m.openAttempts.getCount(), FailureCount: m.failureCount - start.failureCount,
		CommitRate: float64(m.commitCount-start.commitCount) / elapsed.Seconds(),
	}
	for shard, table := range m.locks.tables {
		if table.term != start.terms[shard] {
			phase.MovedShardCount++
		}
	}
	for l := range m.listLoops {
		phase.DelayedCount += l.engine.Coordinator().GetStats().Admission.DelayedTransactions
		if l.engine.IsAvoided() { // Each node has one loop.
			phase.AvoidedCount++
		}
	}
	var utilizations []float64
	for _, n := range m.listLeaders() {
		utilizations = append(utilizations, float64(n.resources.tunnel.busyTime-start.busyTimes[n])/float64(elapsed))
	}
	if slices.Sort(utilizations); len(utilizations) > 0 {
		phase.MedianUtilization, phase.MaxUtilization = utilizations[len(utilizations)/2], utilizations[len(utilizations)-1]
	}
	return phase
}

func (m *scaleMeter) summarizeCycles(phase *ScalePhase) {
	phase.Cycles = summarizeLatencies(m.cycles, phase.interval, loadSample.getTotalLatency)
}

// startCountingTraffic returns the function that ends the count. The most frequent packets are first.
func (m *scaleMeter) startCountingTraffic() (stop func() []TrafficCount) {
	type trafficKey struct {
		kind wire.Kind
		lane wire.Lane
	}
	counts, commitCount, callCount := map[trafficKey]*TrafficCount{}, m.commitCount, m.callCount
	m.network.onFrame = func(envelopes []wire.Envelope) {
		for _, envelope := range envelopes {
			key := trafficKey{min(envelope.Kind, wire.FirstReplicationKind), envelope.Lane}
			if counts[key] == nil {
				counts[key] = &TrafficCount{Name: getTrafficName(envelope)}
			}
			counts[key].Messages++
			counts[key].Packets += 1 / float64(len(envelopes))
		}
	}
	return func() (traffic []TrafficCount) {
		m.network.onFrame = nil
		commits, clientPackets := float64(max(m.commitCount-commitCount, 1)), float64(2*(m.callCount-callCount))
		for _, count := range append(slices.Collect(maps.Values(counts)), &TrafficCount{"client calls and replies", clientPackets, clientPackets}) {
			traffic = append(traffic, TrafficCount{count.Name, count.Messages / commits, count.Packets / commits})
		}
		slices.SortFunc(traffic, func(left, right TrafficCount) int {
			return cmp.Or(cmp.Compare(right.Packets, left.Packets), cmp.Compare(left.Name, right.Name))
		})
		return traffic
	}
}

func getTrafficName(envelope wire.Envelope) string {
	name := fmt.Sprintf("kind %d", envelope.Kind)
	if payload := (message{Envelope: envelope}).decodePayload(); payload != nil {
		name = strings.TrimPrefix(fmt.Sprintf("%T", payload), "*wire.")
	} else if envelope.Kind >= wire.FirstReplicationKind {
		name = "Raft"
	}
	if envelope.Lane == wire.LaneControl {
		name += ", control lane"
	}
	return name
}
