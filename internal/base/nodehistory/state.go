// Package nodehistory holds what the event loops of a node share about the cluster history of its data.
package nodehistory

import (
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// State implements replication.NodeHistory. Each start of a node uses a zero value.
type State struct {
	cluster         atomic.Uint64
	isActive        atomic.Bool
	conflictingNode atomic.Uint64
	isConfirmed     atomic.Bool
	runs            runSet
	watermarks      watermarkSet
	// Retention is how long after its end a run is kept among more than maxRunsPerNode. It must be set before any other use.
	Retention time.Duration
	// Changes, unless nil, is notified after Confirm and AddRun. It must be set before any other use.
	Changes wakeup.Signal
}

// GetCluster implements replication.NodeHistory.
func (s *State) GetCluster() uint64 { return s.cluster.Load() }

// BindCluster implements replication.NodeHistory.
func (s *State) BindCluster(cluster uint64) bool {
	return s.cluster.CompareAndSwap(0, cluster) || s.cluster.Load() == cluster
}

// IsActive implements replication.NodeHistory.
func (s *State) IsActive() bool { return s.isActive.Load() }

// MarkActive implements replication.NodeHistory.
func (s *State) MarkActive() { s.isActive.Store(true) }

// GetConflictingNode implements replication.NodeHistory.
func (s *State) GetConflictingNode() model.NodeID { return model.NodeID(s.conflictingNode.Load()) }

// SetConflictingNode implements replication.NodeHistory.
func (s *State) SetConflictingNode(node model.NodeID) { s.conflictingNode.Store(uint64(node)) }

// IsConfirmed implements replication.NodeHistory.
func (s *State) IsConfirmed() bool { return s.isConfirmed.Load() }

// Confirm implements replication.NodeHistory.
func (s *State) Confirm() {
	if !s.isConfirmed.Swap(true) {
		s.Changes.Notify()
	}
}
