package node

import (
	"context"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

// GetCluster implements admin.Node.
func (s *server) GetCluster() *config.Cluster { return s.cluster.Load() }

// GetVersionTracker implements admin.Node.
func (s *server) GetVersionTracker() *clusterversion.Tracker { return s.directory.version }

// GetID implements admin.Node.
func (s *server) GetID() model.NodeID { return s.options.Node }

// GetConfigPath implements admin.Node.
func (s *server) GetConfigPath() string { return s.options.ConfigPath }

// VisitEngines implements admin.Node.
func (s *server) VisitEngines(ctx context.Context, visit func(*eventloop.Loop, *engine.Engine)) error {
	for _, loop := range s.loops {
		if err := loop.Call(ctx, func() { visit(loop.Loop, loop.Engine) }); err != nil {
			return fmt.Errorf("event loop %d: %w", loop.Context.LoopIndex, err)
		}
	}
	return nil
}

// VisitEngine implements admin.Node.
func (s *server) VisitEngine(ctx context.Context, route uint32, visit func(*engine.Engine)) error {
	loop := s.loops[s.group.FindLoop(wire.Route(route))]
	return loop.Call(ctx, func() { visit(loop.Engine) })
}

// CompleteStatus implements admin.Node.
func (s *server) CompleteStatus(status *admin.NodeStatus) {
	status.Node = s.options.Node
	status.IsDraining = s.isDraining.Load()
	status.IsConfigOutdated = s.isConfigOutdated.Load()
	status.IsOverloaded = status.Stats.Admission.IsOverloaded()
	status.TLS, status.ClientExpiry = s.tlsStatus.Load(), s.gateway.GetClientExpiry()
	status.UnreadReplyBytes = s.gateway.GetUnreadBytes()
	status.Links = s.links.GetStats()
	status.RaftLog = s.raftLog.GetStats()
	status.Rows, status.Disk = s.rows.GetStats(), s.options.scheduler.GetStats()
	status.RaftLog.IsFull = status.RaftLog.IsFull || s.directory.isVolumeFull(RaftLogDirectoryName)
	status.Rows.IsFull = status.Rows.IsFull || s.directory.isVolumeFull(RowsDirectoryName)
	status.IsEventLogFull = s.events.IsDiskFull() || s.directory.isVolumeFull(EventsDirectoryName)
	status.HeapBytes -= min(status.HeapBytes, uint64(len(ballast)))
	status.LiveHeapBytes -= min(status.LiveHeapBytes, uint64(len(ballast)))
	status.QuarantineCount = s.directory.countQuarantines()
}
