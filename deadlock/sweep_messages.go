package deadlock

import (
	"cmp"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// sweepID names a sweep. Of two sweeps that reach one lock, the older gets it.
type sweepID struct {
	// startedAt is on the clock of Wait.QueuedAt.
	startedAt Timestamp
	shard     ShardID
	number    uint32
}

func compareSweeps(left, right sweepID) int {
	return cmp.Or(cmp.Compare(left.startedAt, right.startedAt), cmp.Compare(left.shard, right.shard), cmp.Compare(left.number, right.number))
}

func (id sweepID) isOlderThan(other sweepID) bool { return compareSweeps(id, other) < 0 }

// sweepRequest follows edges backward: it asks for the contended locks that the given waiters hold on a shard.
type sweepRequest struct {
	sweep   sweepID
	waiters []TxnID
	// minWaitAge excludes recent waits from the report; see sweep.getMinWaitAge.
	minWaitAge time.Duration
	// roots are the numbers of further vertices to report. Of one that the sweep has already, only new waits are reported.
	roots []uint32
}

// sweepReport is one part of the answer to a sweepRequest.
type sweepReport struct {
	sweep  sweepID
	shard  ShardID
	locks  []reportedLock
	isLast bool
	// isExhaustive is set if the sweep has claimed every contended lock of the shard, and need not ask it again.
	isExhaustive bool
	// olderSweep, if hasOlderSweep is set, has claimed a lock that the report therefore omits.
	hasOlderSweep bool
	olderSweep    sweepID
}

// rankedLock is a vertex of the shard that sends or receives the message.
type rankedLock struct {
	number uint32
	rank   Rank
}

// reportedLock describes a lock. A large one continues in the following reports.
type reportedLock struct {
	rankedLock
	holders []TxnID
	waits   []reportedWait
}

type reportedWait struct {
	member
	heldShards []ShardID
	// isCompatible is set if the wait conflicts with no holder, so that only queue order blocks it.
	isCompatible bool
}

// sweepEnd ends the claims of a sweep on one shard, and raises the locks to their planned ranks.
type sweepEnd struct {
	sweep sweepID
	// cooldown is how long the locks neither start a sweep nor resume.
	cooldown time.Duration
	locks    []rankedLock
	// isComplete is set if every request of the sweep was answered.
	isComplete bool
}

// claimRenewal restarts the claimTimeout of locks. It must not wait behind probes.
type claimRenewal struct {
	sweep sweepID
	locks []rankedLock
}

// sweepOffer asks older to take over the roots of younger. It must not wait behind the requests that it would end.
type sweepOffer struct {
	older, younger sweepID
	roots          []vertexID
}

// sweepOfferReply answers a sweepOffer. acceptedCount is the number of its roots, or zero for a refusal.
type sweepOfferReply struct {
	older, younger sweepID
	acceptedCount  uint32
}

// plannedGrants lists waits that close a cycle only through queue order. Granting them aborts nobody, so it needs no probe.
type plannedGrants struct {
	waits []WaitID
}

func codeSweepID(c *codec.Codec, id *sweepID) {
	codec.Fixed64(c, &id.startedAt)
	codec.Int(c, &id.shard)
	codec.Fixed32(c, &id.number)
}

func (r *sweepRequest) code(c *codec.Codec) {
	codeSweepID(c, &r.sweep)
	codec.Slice(c, &r.waiters, codec.Struct)
	codec.Int(c, &r.minWaitAge)
	codec.Slice(c, &r.roots, codec.Fixed32)
}

func (r *sweepReport) code(c *codec.Codec) {
	codeSweepID(c, &r.sweep)
	codec.Int(c, &r.shard)
	codec.Slice(c, &r.locks, codeReportedLock)
	codec.Bool(c, &r.isLast)
	codec.Bool(c, &r.isExhaustive)
	codec.Bool(c, &r.hasOlderSweep)
	if r.hasOlderSweep {
		codeSweepID(c, &r.olderSweep)
	}
}

func codeRankedLock(c *codec.Codec, lock *rankedLock) {
	codec.Fixed32(c, &lock.number)
	codec.Fixed64(c, &lock.rank)
}

func codeReportedLock(c *codec.Codec, lock *reportedLock) {
	codeRankedLock(c, &lock.rankedLock)
	codec.Slice(c, &lock.holders, codec.Struct)
	codec.Slice(c, &lock.waits, codeReportedWait)
}

func codeReportedWait(c *codec.Codec, wait *reportedWait) {
	codeMember(c, &wait.member)
	codec.Slice(c, &wait.heldShards, codec.Int)
	codec.Bool(c, &wait.isCompatible)
}

func (e *sweepEnd) code(c *codec.Codec) {
	codeSweepID(c, &e.sweep)
	codec.Int(c, &e.cooldown)
	codec.Slice(c, &e.locks, codeRankedLock)
	codec.Bool(c, &e.isComplete)
}

func (r *claimRenewal) code(c *codec.Codec) {
	codeSweepID(c, &r.sweep)
	codec.Slice(c, &r.locks, codeRankedLock)
}

func (o *sweepOffer) code(c *codec.Codec) {
	codeSweepID(c, &o.older)
	codeSweepID(c, &o.younger)
	codec.Slice(c, &o.roots, func(c *codec.Codec, root *vertexID) { root.code(c) })
}

func (r *sweepOfferReply) code(c *codec.Codec) {
	codeSweepID(c, &r.older)
	codeSweepID(c, &r.younger)
	codec.Int(c, &r.acceptedCount)
}

func (g *plannedGrants) code(c *codec.Codec) { codec.Slice(c, &g.waits, codec.Struct) }

func (p *suspectedCycle) code(c *codec.Codec) {
	codec.Slice(c, &p.members, codeMember)
	codeFlags(c, &p.isFencedEarly, &p.isPlanned)
}

func (p *routedProbe) code(c *codec.Codec) {
	codec.Slice(c, &p.members, codeMember)
	codec.Int(c, &p.index)
}
