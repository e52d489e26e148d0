package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	maxAccessCount = 100
	maxSkew        = 2
	// defaultDisturbanceStart leaves time to measure the goodput before a stall or a burst.
	defaultDisturbanceStart = 3 * time.Second
	defaultBurstRate        = 60_000
)

// accessPattern selects the rows that a transaction reads and then writes, in random order.
type accessPattern struct {
	rows                  zipf
	readCount, writeCount int
	// upgradeShare of the transactions write the rows that they have read, before any others.
	upgradeShare float64
}

func readAccessPattern(p *parameters, defaults accessPattern) accessPattern {
	pattern := accessPattern{
		rows: zipf{
			count:    p.getInt("rows", defaults.rows.count, 1, maxRowCount),
			exponent: p.getFloat("skew", defaults.rows.exponent, 0, maxSkew),
		},
		readCount:    p.getInt("reads", defaults.readCount, 0, maxAccessCount),
		writeCount:   defaults.writeCount,
		upgradeShare: p.getFloat("upgrade_share", defaults.upgradeShare, 0, 1),
	}
	if minRowCount := pattern.countRows(pattern.upgradeShare == 1); pattern.rows.count < minRowCount {
		p.addError("parameter rows is %d; expected at least %d, the rows of one transaction", pattern.rows.count, minRowCount)
	}
	return pattern
}

func (a accessPattern) countRows(isUpgrade bool) int {
	if isUpgrade {
		return max(a.readCount, a.writeCount)
	}
	return a.readCount + a.writeCount
}

func (a accessPattern) drawRows(random *rand.Rand) (readRows, writtenRows []int) {
	isUpgrade := random.Float64() < a.upgradeShare
	rows := make([]int, 0, a.countRows(isUpgrade))
	for len(rows) < cap(rows) {
		if row := a.rows.drawIndex(random); !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	if isUpgrade {
		return rows[:a.readCount], rows[:a.writeCount]
	}
	return rows[:a.readCount], rows[a.readCount:]
}

// contention builds independent transactions of equal priority on one small or skewed table.
type contention struct {
	access accessPattern
	// hold is the time from the last grant to the commit.
	hold     time.Duration
	deadline time.Duration
	// isPaced replaces Poisson arrivals with regular ones, which keep the head of an overloaded queue closest to its deadline.
	isPaced bool
	// stall is how long one extra transaction holds the hottest row.
	stall time.Duration
}

// Default parameters of the contention workloads.
var (
	readWriteDefaults   = contention{access: accessPattern{rows: zipf{count: 1000}, readCount: 5, writeCount: 1}, stall: 3 * time.Second}
	readMostlyDefaults  = contention{access: accessPattern{rows: zipf{count: 1_000_000, exponent: 0.99}, readCount: 20, writeCount: 1}}
	randomOrderDefaults = contention{access: accessPattern{rows: zipf{count: 10_000}, writeCount: 3}}
	skewedDefaults      = contention{access: accessPattern{rows: zipf{count: 1_000_000, exponent: 0.7}, writeCount: 3}, stall: 5 * time.Second}
	counterDefaults     = contention{access: accessPattern{rows: zipf{count: 1}, readCount: 1, writeCount: 1, upgradeShare: 1}}
	deadlinesDefaults   = contention{
		access: accessPattern{rows: zipf{count: 1}, writeCount: 1}, hold: 10 * time.Millisecond, deadline: 250 * time.Millisecond, isPaced: true,
	}
)

// addStreams takes the default parameters from c.
func (c contention) addStreams(g *Generator, p *parameters) {
	c.access.writeCount = p.getInt("writes", c.access.writeCount, 0, maxAccessCount)
	c.access = readAccessPattern(p, c.access)
	if c.access.readCount+c.access.writeCount == 0 {
		p.addError("parameters reads and writes are both 0; expected at least one lock")
	}
	c.hold = p.getDuration("hold", c.hold, 0)
	c.deadline = p.getDuration("deadline", c.deadline, 0).Truncate(time.Microsecond)
	g.addStream(stream{name: "update", share: 1, isPoisson: !p.getBool("paced", c.isPaced), build: c.build})
	addStall(g, p, c.stall, func(s *scenario) string { return s.makePartKey(0) })
	c.addBurst(g, p)
}

func (a accessPattern) addLocks(s *scenario, makeKey func(row int) string) {
	readRows, writtenRows := a.drawRows(s.random)
	for _, row := range readRows {
		s.addLock(makeKey(row), model.Shared)
	}
	for _, row := range writtenRows {
		s.addLock(makeKey(row), model.Exclusive)
	}
}

func (c contention) build(s *scenario) {
	c.access.addLocks(s, s.makePartKey)
	s.addSleep(c.hold)
	s.member.Deadline, s.member.RetryExclusive = c.deadline, true
	s.emitUpdate(0)
}

func addStall(g *Generator, p *parameters, defaultStall time.Duration, makeKey func(*scenario) string) {
	stall, start := p.getDuration("stall", defaultStall, 0), p.getDuration("stall_at", defaultDisturbanceStart, 0)
	g.addDisturbance(stall, stream{name: "stall", share: 1, nextStart: start, build: func(s *scenario) {
		if s.start == start {
			s.addLock(makeKey(s), model.Exclusive)
			s.addSleep(stall)
			s.emitUpdate(0)
		}
	}})
}

func (c contention) addBurst(g *Generator, p *parameters) {
	burst, start := p.getDuration("burst", 0, 0), p.getDuration("burst_at", defaultDisturbanceStart, 0)
	share := p.getFloat("burst_rate", defaultBurstRate, minRate, maxRate) / float64(g.part.Count()) / g.rate
	if burst > 0 && g.clientCount > 0 {
		p.addError("parameter burst is %v; expected 0s, because a closed loop has no arrival rate", burst)
	}
	g.addDisturbance(burst, stream{name: "burst", share: share, isPoisson: true, nextStart: start, build: func(s *scenario) {
		if s.start < start+burst {
			c.build(s)
		}
	}})
}

// addDisturbance adds a stall or a burst, unless its length is 0 or it starts after the run.
func (g *Generator) addDisturbance(length time.Duration, added stream) {
	if length > 0 && added.nextStart < g.duration {
		g.disturbanceEnd = max(g.disturbanceEnd, added.nextStart+length)
		g.addStream(added)
	}
}
