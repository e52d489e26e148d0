package replication

import "github.com/edgechase/edgechase/internal/base/model"

// HandlePeerExit reports that the machine of node has refused a connection, so that its process has probably ended.
// Its followers skip the rest of the election timeout. A successor still waits for the end of the lease; see leaseBound.
//
// A firewall can also refuse, while heartbeats arrive through a relay. So a heartbeat must be overdue, and the caller repeats the report.
func (h *Host) HandlePeerExit(node model.NodeID) {
	latestContactTime := h.env.context.Now() - h.env.cluster.Timers.Heartbeat*3/2
	for _, s := range h.slots {
		if s == nil || s.replica == nil {
			continue
		}
		if e := &s.replica.election; e.leader == node && e.lastContactTime <= latestContactTime {
			e.expireLeader()
		}
	}
}
