package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// stallReportTimeout exceeds two intervals between the calls of HandleStalledLink.
const stallReportTimeout = 250 * time.Millisecond

// HandleStalledLink reports that small packets pass between this node and node, but that the frames of one of them have
// not arrived for 400 ms, or for a second if isBlocked. The caller repeats the report every 100 ms.
//
// After that second, neither the election timeout nor its extension applies. The followers of a leader that cannot send campaign.
// One that cannot receive steps down at once, because each of its appends restarts their election timeouts, and their wait for the end of its lease.
func (h *Host) HandleStalledLink(node model.NodeID, isBlocked bool) {
	if isBlocked {
		h.HandlePeerExit(node)
	}
	h.Flush()
	for _, r := range slices.Clone(h.replicas.open) {
		leader := r.driver.leadership
		if leader == nil || !slices.Contains(r.log.membership.Voters, node) {
			continue
		}
		voter := leader.followers.get(node)
		if voter.isLinkBlocked = voter.isLinkBlocked || isBlocked; isBlocked && !leader.canContinue() {
			r.driver.stepDown()
		} else {
			leader.suspendContact(voter)
		}
	}
}

// contactSuspension is a time in which a leader sends a voter neither heartbeats nor entries.
type contactSuspension struct{ startTime, endTime time.Duration }

// suspendContact lets a long lease run out while the link to voter stalls, because the successor's wait would otherwise begin only when
// that link is blocked, and end after config.MaxBreakTime. A last heartbeat extends the voter's timeout, so a shorter stall ends no term.
// Safety does not depend on this: to the voter it is a loss of messages. See journal/blocked-links.md.
func (l *leadership) suspendContact(voter *follower) {
	now, maxExtension := l.env.context.Now(), l.env.cluster.Timers.GetMaxLeaseExtension()
	if maxExtension == 0 || l.followers.leaseExtension < maxExtension/2 {
		return
	}
	if !l.followers.isContactSuspended(voter.node) {
		l.peers.timeoutExtension = maxExtension
		l.raft.SendHeartbeats()
		l.driver.flush()
		voter.suspension.startTime = now
	}
	voter.suspension.endTime = min(now+stallReportTimeout, voter.suspension.startTime+maxExtension)
}

func (s *followerSet) isContactSuspended(node model.NodeID) bool {
	return slices.ContainsFunc(s.known, func(f *follower) bool { return f.node == node && s.env.context.Now() < f.suspension.endTime })
}
