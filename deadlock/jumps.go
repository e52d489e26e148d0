package deadlock

import (
	"math/bits"
	"slices"
)

// A probe visits locks one after another, so a long cycle's lifetime would be its length times the hop time.
// A probe that stops therefore leaves its whole path, as a jump, near its origin. A later probe sends a copy straight
// to the jump's end, and trails edge by edge to keep the ranks in order. Its own path includes the jumps that it took,
// so jumps nest and grow quickly. A stale jump yields a candidate that fails at its pins. See journal/long-cycles.md.

const (
	// minJumpHops is the shortest path that becomes a jump.
	minJumpHops = 8
	// jumpStartIndex is the member of a path that keeps its jump. A time-ranked probe took its
	// random rank at that member's lock, so the jumps of earlier stretches of the chain end there.
	jumpStartIndex = maxTimeRankedHops
	// maxJumpingReturns is how many probes may return to a lock before it suspects a stale jump.
	maxJumpingReturns = 2
)

// probeRole says how a probe treats jumps.
type probeRole uint8

const (
	// roleLeading takes jumps, and leaves new ones. Each launch has at most one such copy.
	roleLeading probeRole = iota
	// roleTrailing only takes jumps.
	roleTrailing
	// roleClearing deletes the jumps that it meets, so it finds only edges that it has visited.
	roleClearing
	// roleScout changes no rank, and declares nothing. It only collects a jump for its first member.
	roleScout
)

// jump says that members followed the lock of wait when a probe last passed.
type jump struct {
	wait    WaitID
	members []member
}

func (t *pathTracer) storeJump(j *jump) {
	if wait := t.graph.findWait(j.wait); wait != nil {
		wait.jump = j.members
	}
}

// takeLaunchRole returns the role of the next probe from v.
func (v *vertex) takeLaunchRole() probeRole {
	if v.returnCount < maxJumpingReturns {
		return roleLeading
	}
	v.returnCount = 0
	return roleClearing
}

// deleteJumpThrough deletes the jump of w if txn is one of its members.
func (w *waitState) deleteJumpThrough(txn TxnID) {
	if slices.ContainsFunc(w.jump, func(m member) bool { return m.wait.Txn == txn }) {
		w.jump = nil
	}
}

// rebuildJump runs for every member of a failed candidate, so that its jumps are replaced in parallel.
func (r *retrier) rebuildJump(wait *waitState) {
	if wait.jump != nil {
		wait.jump = nil
		r.chaser.raiseAndLaunch(wait, wait.Floor, yieldDelay)
	}
}

// hasDoubledPath reports whether the last step of p took its hopCount to or past a power of two. It then offers
// a jump without having stopped, because a probe that reaches the head of its chain vanishes at the coordinator.
func (p *probe) hasDoubledPath() bool {
	earlierCount := p.hopCount - 1
	if p.route == routeJump {
		earlierCount -= uint32(len(p.path.members))
	}
	return p.hopCount >= 2*minJumpHops && bits.Len32(p.hopCount) > bits.Len32(earlierCount)
}

// offerJump starts to collect the path of p, which has arrived through wait.
func (t *pathTracer) offerJump(p *probe, wait *waitState) {
	if p.role == roleLeading && p.hopCount >= minJumpHops {
		t.continueTrace(&trace{originRank: p.originRank, path: t.graph.extendPath(p.path, wait), isForJump: true})
	}
}

// sendJump turns the whole path of a stopped probe into a jump.
func (t *pathTracer) sendJump(members []member) {
	if len(members) > minJumpHops {
		start := members[jumpStartIndex]
		t.env.send(start.shard, &jump{wait: start.wait, members: members[jumpStartIndex+1:]})
	}
}

// takeJump sends a copy of a probe, whose path has just been stored with wait, to the end of the wait's jump.
func (t *pathTracer) takeJump(wait *waitState, next probe) {
	lastIndex := len(wait.jump) - 1
	last := wait.jump[lastIndex]
	next.path.members = wait.jump[:lastIndex]
	next.hopCount += uint32(lastIndex)
	next.target, next.route = last.wait, routeJump
	t.env.send(last.shard, &next)
}

// hasRepeatedMember reports whether a path is not a simple cycle, which a jump over visited locks can cause.
func hasRepeatedMember(members []member) bool {
	if len(members) <= maxPathMembers {
		return false
	}
	txns := make(map[TxnID]struct{}, len(members))
	for _, member := range members {
		txns[member.wait.Txn] = struct{}{}
	}
	return len(txns) < len(members)
}
