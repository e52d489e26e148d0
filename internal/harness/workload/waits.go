package workload

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// lockMargin is the time that a member gets to take its first lock before others request that row.
const lockMargin = 200 * time.Millisecond

// backlog builds acyclic scenarios in which depth transactions wait behind one slow holder.
type backlog struct {
	depth int
	// The waits start evenly over buildTime, beginning lockMargin after the holder arrives.
	buildTime time.Duration
	// hold is the mean time from the last wait until the holder commits. holdSpread is its relative range.
	hold       time.Duration
	holdSpread float64
	// endsWithRun makes holders commit no later than the end of the workload's duration.
	endsWithRun bool
}

// getMeanWait returns the mean wait of a scenario's members if commits took no time.
func (b *backlog) getMeanWait() time.Duration {
	return scaleDuration(b.hold+b.buildTime/2, float64(b.depth)/float64(b.depth+1))
}

func (b *backlog) getArrival(index int) time.Duration {
	return scaleDuration(b.buildTime, float64(index-1)/float64(b.depth))
}

// addStream adds scenarios whose rows are reused long after they end, so that the store stops growing.
func (b *backlog) addStream(g *Generator, name string, share float64, build func(*scenario)) {
	reuseDelay := 30*time.Second + 2*(b.buildTime+b.hold)
	slotCount := int(math.Ceil(reuseDelay.Seconds() * g.rate * share / float64(b.depth+1)))
	g.addStream(stream{name: name, share: share, slotCount: slotCount, build: build})
}

// emitHolder emits the transaction that sleeps while it holds the first of keys.
func (b *backlog) emitHolder(s *scenario, keys []string) {
	duration := lockMargin + b.buildTime + scaleDuration(b.hold, 1+b.holdSpread*(s.random.Float64()-0.5))
	if b.endsWithRun {
		duration = min(duration, s.duration-s.start)
	}
	s.addLock(keys[0], model.Exclusive)
	s.addLock(keys[len(keys)-1], model.Exclusive)
	s.addSleep(duration)
	s.emitTransfer(0, settlement)
}

// buildQueue makes bookings lock their own row, then queue on the holder's, all on one shard.
func (b *backlog) buildQueue(s *scenario) {
	keys := s.makePrivateKeys(b.depth+2, false)
	b.emitHolder(s, keys)
	for index := 1; index <= b.depth; index++ {
		s.addLock(keys[index], model.Exclusive)
		s.addLock(keys[0], model.Exclusive)
		s.emitTransfer(lockMargin+b.getArrival(index), booking)
	}
}

// buildChain makes each booking lock its own row, then wait for its predecessor's on another shard.
func (b *backlog) buildChain(s *scenario) {
	keys := s.makePrivateKeys(b.depth+2, true)
	b.emitHolder(s, keys)
	for index := 1; index <= b.depth; index++ {
		s.addLock(keys[index], model.Exclusive)
		s.addSleep(lockMargin)
		s.addLock(keys[index-1], model.Exclusive)
		s.emitTransfer(b.getArrival(index), booking)
	}
}

func addHotRows(g *Generator, p *parameters) {
	queues := &backlog{depth: p.getDepth(), buildTime: lockMargin, hold: p.getDuration("hold", 500*time.Millisecond, 0)}
	queues.addStream(g, "queue", 1, queues.buildQueue)
}

func addSlowHolders(g *Generator, p *parameters) {
	slow := &backlog{depth: p.getDepth(), buildTime: lockMargin, hold: p.getDuration("hold", 15*time.Second, 0)}
	slow.addStream(g, "queue", 0.5, slow.buildQueue)
	slow.addStream(g, "chain", 0.5, slow.buildChain)
}

// addChains builds chains whose members all hold their row before any of them waits, so
// that the waits can start in any order. The head is the member that waits for nothing.
func addChains(g *Generator, p *parameters) {
	depth := p.getDepth()
	order := p.getChoice("order", "tail", "head", "random", "all-at-once")
	interval := p.getDuration("interval", 2*time.Millisecond, 0)
	hold := p.getDuration("hold", time.Second, 0)
	g.addStream(stream{name: "chain", share: 1, build: func(s *scenario) {
		keys := s.makePrivateKeys(depth+1, true)
		s.addLock(keys[0], model.Exclusive)
		s.addBarrier(depth + 1)
		s.addSleep(time.Duration(depth)*interval + hold)
		s.emitMember(0, settlement)
		for index, position := range s.drawBuildOrder(order, depth) {
			s.addLock(keys[index+1], model.Exclusive)
			s.addBarrier(depth + 1)
			s.addSleep(time.Duration(position) * interval)
			s.addLock(keys[index], model.Exclusive)
			s.emitTransfer(0, booking)
		}
	}})
}

// drawBuildOrder returns, for each waiter from head to tail, the number of intervals before its wait.
func (g *Generator) drawBuildOrder(order string, depth int) []int {
	if order == "random" {
		return g.random.Perm(depth)
	}
	positions := make([]int, depth)
	for index := range positions {
		switch order {
		case "tail":
			positions[index] = index
		case "head":
			positions[index] = depth - 1 - index
		}
	}
	return positions
}
