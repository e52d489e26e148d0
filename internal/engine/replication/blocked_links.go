package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// HandleBlockedLink reports that small packets pass between this node and node, but that the frames of one of them have
// not arrived for a second. That is no stall, so neither the election timeout nor its extension applies. The caller repeats the report.
//
// The followers of a leader that cannot send campaign. One that cannot receive steps down at once,
// because each of its appends restarts their election timeouts, and their wait for the end of its lease.
func (h *Host) HandleBlockedLink(node model.NodeID) {
	h.HandlePeerExit(node)
	h.Flush()
	for _, r := range slices.Clone(h.replicas.open) {
		leader := r.driver.leadership
		if leader == nil || !slices.Contains(r.log.membership.Voters, node) {
			continue
		}
		if leader.followers.get(node).isLinkBlocked = true; !leader.canContinue() {
			r.driver.stepDown()
		}
	}
}
