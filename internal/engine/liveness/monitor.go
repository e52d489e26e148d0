// Package liveness finds the failed coordinators for the lock tables of one event loop.
// Each sweep sends one ping to a coordinator, whatever the number of its transactions and of the tables that have them.
package liveness

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// SweepsPerTimeout unanswered pings expire a coordinator. Counting sweeps instead
// of time keeps a node that was itself paused from expiring its peers.
const SweepsPerTimeout = 4

// Monitor counts the unanswered pings of each coordinator.
type Monitor struct {
	context      *loop.Context
	silentSweeps map[uint32]int
	rotation     rotation
}

// NewMonitor returns a Monitor that has sent no ping.
func NewMonitor(context *loop.Context) *Monitor { return &Monitor{context: context} }

// SendPings is one sweep, and forgets all coordinators but the keys of shards. Each reply goes to that coordinator's shard,
// which this loop hosts. If there are too many for one sweep, the result of listHolders is preferred. It returns those that it has pinged.
func (m *Monitor) SendPings(shards map[uint32]model.ShardID, listHolders func() map[uint32]bool) (pinged map[uint32]bool) {
	var holders map[uint32]bool
	if len(shards) > maxPingsPerSweep {
		holders = listHolders()
	}
	silentSweeps, pinged := make(map[uint32]int, len(shards)), make(map[uint32]bool, len(shards))
	for _, coordinator := range m.rotation.selectCoordinators(slices.Sorted(maps.Keys(shards)), m.silentSweeps, holders, maxPingsPerSweep) {
		silentSweeps[coordinator], pinged[coordinator] = m.silentSweeps[coordinator]+1, true
		node, loopIndex := model.SplitCoordinatorID(coordinator)
		ping := &wire.LivenessPing{Coordinator: coordinator, Shard: shards[coordinator], IsLate: m.silentSweeps[coordinator] > 0}
		m.context.SendOnLane(node, ping.GetLane(), wire.Route(loopIndex), ping)
	}
	m.silentSweeps = silentSweeps
	return pinged
}

// MarkAnswered reports that coordinator itself, and not a later incarnation, has answered.
func (m *Monitor) MarkAnswered(coordinator uint32) { delete(m.silentSweeps, coordinator) }

// GetSilentSweeps returns the number of sweeps since the first unanswered ping of coordinator.
func (m *Monitor) GetSilentSweeps(coordinator uint32) int { return m.silentSweeps[coordinator] }

// GetEntryCount returns the number of coordinators with an unanswered ping.
func (m *Monitor) GetEntryCount() int { return len(m.silentSweeps) }
