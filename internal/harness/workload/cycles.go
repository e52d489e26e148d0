package workload

import (
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

// ring builds cycles: each member locks its own row, passes a barrier, and requests the
// next member's row. Bookings and settlements alternate, so the victim is a booking.
type ring struct {
	drawSize func() int
	// extraRowCount is the number of uncontended rows that each member holds on other shards. A victim with any needs a fence.
	extraRowCount int
	// fencedShare of the cycles have at least one extra row per member.
	fencedShare float64
	// closeDelay postpones the last member's wait; 0 closes the cycle all at once.
	closeDelay time.Duration
	// raceShare of the waits time out or are canceled, at a uniform time within raceWindow.
	raceShare  float64
	raceWindow time.Duration
}

func (r ring) build(s *scenario) {
	size := r.drawSize()
	extraRowCount := r.extraRowCount
	if r.fencedShare > 0 && s.random.Float64() < r.fencedShare {
		extraRowCount = max(extraRowCount, 1)
	}
	keys := s.makePrivateKeys(size*(1+extraRowCount), true)
	firstPriority := s.random.IntN(len(kindNames))
	memberKeys := slices.Collect(slices.Chunk(keys, 1+extraRowCount))
	for index := range size {
		for _, key := range memberKeys[index] {
			s.addLock(key, model.Exclusive)
		}
		s.addBarrier(size)
		if index == size-1 {
			s.addSleep(r.closeDelay)
		}
		s.addStep(r.makeWait(s, memberKeys[(index+1)%size][0]))
		s.emitTransfer(0, uint8((firstPriority+index)%len(kindNames)))
	}
}

func (r ring) makeWait(s *scenario, key string) trace.Step {
	step := trace.Step{Op: trace.OpLock, Key: key, Mode: model.Exclusive}
	if s.random.Float64() < r.raceShare {
		limit := time.Duration(1+s.random.Int64N(r.raceWindow.Microseconds())) * time.Microsecond
		if s.random.IntN(2) == 0 {
			step.Duration = limit
		} else {
			step.CancelAfter = limit
		}
	}
	return step
}

// drawLogUniform returns an integer from minimum to maximum whose logarithm is uniform.
func (g *Generator) drawLogUniform(minimum, maximum int) int {
	return min(maximum, int(float64(minimum)*math.Pow(float64(maximum+1)/float64(minimum), g.random.Float64())))
}

// readRingSize returns the distribution that the parameters size, min_size and max_size select.
func readRingSize(g *Generator, p *parameters, defaultMaxSize int) func() int {
	minSize := p.getInt("min_size", 2, 2, maxMemberCount)
	maxSize := p.getInt("max_size", max(minSize, defaultMaxSize), minSize, maxMemberCount)
	if size := p.getInt("size", 0, 2, maxMemberCount); size != 0 {
		minSize, maxSize = size, size
	}
	return func() int { return g.drawLogUniform(minSize, maxSize) }
}

func readExtraRowCount(p *parameters) int { return p.getInt("extra_rows", 0, 0, maxTransferShards-2) }

func addRings(g *Generator, p *parameters) {
	rings := ring{
		drawSize:      readRingSize(g, p, 1000),
		extraRowCount: readExtraRowCount(p),
		closeDelay:    p.getDuration("close_delay", 0, 0),
	}
	g.addStream(stream{name: "ring", share: 1, build: rings.build})
}

func addTimeoutRaces(g *Generator, p *parameters) {
	races := ring{
		drawSize:   readRingSize(g, p, maxTransferShards),
		raceShare:  p.getFloat("race_share", 0.5, 0, 1),
		raceWindow: p.getDuration("timeout", 10*time.Millisecond, time.Microsecond),
	}
	g.addStream(stream{name: "race", share: 1, isPoisson: true, build: races.build})
}

// addUpgrades makes readers and upgraders share one row. All upgraders but one are victims.
func addUpgrades(g *Generator, p *parameters) {
	upgraderCount := p.getInt("upgraders", 3, 1, maxMemberCount)
	memberCount := upgraderCount + p.getInt("readers", 5, 0, maxMemberCount)
	hold := p.getDuration("hold", 10*time.Millisecond, 0)
	g.addStream(stream{name: "upgrade", share: 1, isPoisson: true, build: func(s *scenario) {
		keys := s.makePrivateKeys(upgraderCount+1, true)
		for index, key := range keys[1:] {
			s.addLock(key, model.Exclusive)
			s.addLock(keys[0], model.Shared)
			s.addRetriedBarrier(memberCount)
			s.addLock(keys[0], model.Exclusive)
			s.emitTransfer(0, uint8(index%len(kindNames)))
		}
		for range memberCount - upgraderCount {
			s.addLock(keys[0], model.Shared)
			s.addBarrier(memberCount)
			s.addSleep(scaleDuration(hold, s.random.Float64()))
			s.emitMember(0, booking)
		}
	}})
}

// addConvoy makes bookings queue on a hot row and then request a row that a settlement
// holds. The settlement joins the back of the queue. With FIFO grants, every booking in
// turn gets the hot row and closes a new cycle with the settlement.
func addConvoy(g *Generator, p *parameters) {
	depth := p.getDepth()
	g.addStream(stream{name: "convoy", share: 1, build: func(s *scenario) {
		keys := s.makePrivateKeys(2, true)
		hotKey, settlementKey := keys[0], keys[1]
		s.addLock(settlementKey, model.Exclusive)
		s.addBarrier(depth + 1)
		s.addSleep(lockMargin)
		s.addLock(hotKey, model.Exclusive)
		s.emitTransfer(0, settlement)
		for range depth {
			s.addBarrier(depth + 1)
			s.addLock(hotKey, model.Exclusive)
			s.addLock(settlementKey, model.Exclusive)
			s.emitTransfer(0, booking)
		}
	}})
}
