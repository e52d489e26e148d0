package admin

import (
	"context"
	"os"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/edgechase/edgechase/internal/base/cputime"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/balancer"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/eventloop"
	"github.com/edgechase/edgechase/internal/server/transport"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/rowstore"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

var processStartTime = time.Now()

// NodeStatus is the state of one node. Counters start at zero with its process.
type NodeStatus struct {
	Node       model.NodeID `json:"node"`
	ShardCount int          `json:"shard_count"`
	// Revision is that of the node list.
	Revision uint64 `json:"revision"`
	// ServingShards are led by this node, with an open lock table.
	ServingShards []model.ShardID `json:"serving_shards"`
	// StalledShards are led by this node, and have committed none of their pending entries for timers.unavailable.
	StalledShards      []model.ShardID `json:"stalled_shards,omitempty"`
	RecoveringReplicas int             `json:"recovering_replicas"`
	replicas           []replication.ReplicaStatus
	unreadyVoters      unreadyVoters
	// LeaderlessReplicas know no leader of their shard.
	LeaderlessReplicas int `json:"leaderless_replicas"`
	// DegradedShards are led by this node, and have too few replicas, or one that lags or is not usable.
	DegradedShards int  `json:"degraded_shards"`
	IsDraining     bool `json:"draining"`
	IsOverloaded   bool `json:"overloaded"`
	// IsConfigOutdated is set while the configuration file has an older node list than the node.
	IsConfigOutdated bool `json:"config_outdated"`
	// UnreadReplyBytes is the memory that clients occupy by not having read their replies.
	UnreadReplyBytes int64 `json:"unread_reply_bytes"`
	// QuarantineCount is the number of damaged copies of storage that await an operator.
	QuarantineCount int `json:"quarantines"`

	// TLS is nil for plaintext.
	TLS *pki.Status `json:"tls,omitempty"`
	// ClientExpiry is the earliest expiry of a connected client's certificate.
	ClientExpiry time.Time `json:"client_expiry,omitzero"`

	Uptime         time.Duration `json:"uptime_ns"`
	CPUSeconds     float64       `json:"cpu_seconds"`
	CPUTimes       cputime.Times `json:"cpu_times"`
	AllocatedBytes uint64        `json:"allocated_bytes"`
	ResidentBytes  uint64        `json:"resident_bytes"`
	HeapBytes      uint64        `json:"heap_bytes"`
	// LiveHeapBytes is the part of the heap that the last garbage collection found in use.
	LiveHeapBytes uint64 `json:"live_heap_bytes"`

	Load balancer.Status `json:"load"`

	// Stats and Replication are summed over the event loops.
	Stats          engine.Stats          `json:"stats"`
	Replication    replication.Stats     `json:"replication"`
	Loops          []eventloop.Stats     `json:"loops"`
	Links          transport.Stats       `json:"links"`
	RaftLog        wal.Stats             `json:"raft_log"`
	IsEventLogFull bool                  `json:"is_event_log_full"`
	Rows           rowstore.Stats        `json:"rows"`
	Disk           diskio.SchedulerStats `json:"disk"`
	// IsRowStoreStalled means that Rows.ProbeDuration exceeds timers.disk_stall.
	IsRowStoreStalled bool `json:"is_row_store_stalled"`
}

// unreadyVoters counts the replicas that fail /readyz. Learners do not, because every planned move has one.
type unreadyVoters struct{ recoveringCount, leaderlessCount, unusableCount int }

func (u *unreadyVoters) addReplica(replica *replication.ReplicaStatus) {
	switch {
	case !replica.IsVoter:
	case replica.IsRecovering:
		u.recoveringCount++
	case replica.Leader == 0:
		u.leaderlessCount++
	case !replica.IsUsable():
		u.unusableCount++
	}
}

// IsDiskFull reports whether a write of any store waits for disk space, or the store's volume has none.
func (s *NodeStatus) IsDiskFull() bool { return s.RaftLog.IsFull || s.Rows.IsFull || s.IsEventLogFull }

// summarizeReplicas requires the state of the disks. Each shard should have replicaCount replicas.
func (s *NodeStatus) summarizeReplicas(replicaCount int) {
	for index := range s.replicas {
		replica := &s.replicas[index]
		replica.IsDiskBlocked = replica.IsDiskBlocked || s.IsDiskFull() || s.IsRowStoreStalled
		if replica.Leader == 0 {
			s.LeaderlessReplicas++
		}
		s.unreadyVoters.addReplica(replica)
		isDegraded := len(replica.LaggingNodes) > 0 || len(replica.AbsentVoters) > 0 || !replica.IsUsable() || len(replica.Desired) < replicaCount ||
			len(replica.Learners) > 0 && len(replica.Voters) < len(replica.Desired)
		if replica.Role == replication.RoleLeader && isDegraded {
			s.DegradedShards++
		}
	}
}

func (s *Server) collectStatus(ctx context.Context) (*NodeStatus, error) {
	cluster := s.node.GetCluster()
	status := &NodeStatus{ShardCount: cluster.ShardCount, Revision: cluster.Revision, ServingShards: []model.ShardID{}, replicas: []replication.ReplicaStatus{}}
	err := s.node.VisitEngines(ctx, func(loop *eventloop.Loop, loopEngine *engine.Engine) {
		status.ServingShards = append(status.ServingShards, loopEngine.GetServingShards()...)
		status.StalledShards = append(status.StalledShards, loopEngine.GetStalledShards()...)
		status.Loops = append(status.Loops, loop.GetStats())
		loopEngine.Balancer().AddStatus(&status.Load)
		status.Stats.Add(new(loopEngine.GetStats()))
		status.Replication.Add(new(loopEngine.Replication().GetStats()))
		status.replicas = append(status.replicas, loopEngine.Replication().GetReplicaStatuses()...)
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(status.ServingShards)
	status.RecoveringReplicas = int(status.Replication.RecoveringReplicas)
	if err := readProcessUsage(status); err != nil {
		return nil, err
	}
	s.node.CompleteStatus(status)
	status.IsRowStoreStalled = status.Rows.ProbeDuration > cluster.Timers.DiskStall
	status.summarizeReplicas(cluster.GetReplicaCount())
	return status, nil
}

func readProcessUsage(status *NodeStatus) error {
	times, err := cputime.Read()
	if err != nil {
		return err
	}
	memory, err := (&process.Process{Pid: int32(os.Getpid())}).MemoryInfo()
	if err != nil {
		return err
	}
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(heap)
	status.Uptime, status.CPUTimes, status.CPUSeconds = time.Since(processStartTime), times, times.GetProcessSeconds()
	status.ResidentBytes, status.AllocatedBytes = memory.RSS, heap[2].Value.Uint64()
	status.HeapBytes, status.LiveHeapBytes = heap[0].Value.Uint64(), heap[1].Value.Uint64()
	return nil
}
