package deadlock

import "slices"

// A probe visits locks one after another, so a long cycle's lifetime would be its length times the hop
// time. Each full segment of a path is therefore left, as a jump, with the wait that precedes it. The
// next probe through that wait sends a copy straight to the segment's end, and follows edge by edge to keep
// the ranks in order. A jump is used once and renewed by that trailing probe, so a stale one
// costs at most one candidate, which then fails at its pins.

// jump says that members followed the lock of wait when a probe last passed.
type jump struct {
	wait    WaitID
	members []member
}

func (j *jump) deliver(d *Detector) {
	if wait := d.findWait(j.wait); wait != nil {
		wait.jump = j.members
	}
}

// offerJump reports the segment that p completes by arriving through wait, if p visited all of it.
func (d *Detector) offerJump(p *probe, wait *waitState) {
	if path := &p.path; path.hasPrevious && len(path.members) == maxPathMembers-1 && p.route != routeJump {
		d.send(path.previous.shard,
			&jump{wait: path.previous.wait, members: append(slices.Clip(path.members), d.describeMember(wait))})
	}
}

// takeJump sends a copy of a probe, whose path has just been stored with wait, to the end of the wait's jump.
func (d *Detector) takeJump(wait *waitState, next probe) {
	lastIndex := len(wait.jump) - 1
	last := wait.jump[lastIndex]
	next.path.members, wait.jump = wait.jump[:lastIndex], nil
	next.hopCount += uint32(lastIndex)
	next.target, next.route = last.wait, routeJump
	d.send(last.shard, &next)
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
