package deadlock

import "math/rand/v2"

// Rank orders contended locks. Zero is below the rank of every lock.
type Rank uint64

// RankPolicy chooses the rank of a lock that must rise.
type RankPolicy uint8

const (
	// RankAdaptively ranks a later wait lower, so the probe of one that joins the tail of a chain
	// stops after one edge. A probe that travels further shows that the chain is being built in
	// another order, and takes a random rank above all those given by time.
	RankAdaptively RankPolicy = iota
	// RankRandomly costs O(log depth) probes per wait in every order: less than RankAdaptively
	// for chains that close all at once, and more for the usual growth at the tail. Use it if
	// the former dominate. See journal/detector-ranks.md.
	RankRandomly
)

const (
	// Ranks by time are below firstRandomRank. There is room for 2^39 steps above it.
	firstRandomRank = 1 << 62
	maxRankStep     = 1 << 24
	maxTieBreaker   = 1 << 10
	// maxTimeRankedHops is the number of locks that a probe may lift before it takes a random rank.
	maxTimeRankedHops = 2
)

// chooseNextRank returns a rank just above floor. It is random because a probe's rank identifies its path segments.
func chooseNextRank(floor Rank, random *rand.Rand) Rank {
	return floor + 1 + Rank(random.Uint64N(maxTieBreaker))
}

// chooseRank returns a rank above floor for the lock of wait.
func (c *chaser) chooseRank(floor Rank, wait *Wait) Rank {
	if floor < firstRandomRank && c.env.options.Ranks == RankAdaptively {
		return max(chooseNextRank(floor, c.env.options.Random), firstRandomRank-Rank(min(wait.QueuedAt, firstRandomRank)))
	}
	return max(floor, firstRandomRank) + 1 + Rank(c.env.options.Random.Uint64N(maxRankStep))
}
