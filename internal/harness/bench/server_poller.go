package bench

import (
	"context"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// maxIntervalSeconds is the interval above which a part other than the first does not poll at all.
	maxIntervalSeconds = 10
	// maxPollsPerSecond makes a large cluster's samples less frequent. It applies to
	// the first part of a load, and to all other parts together.
	maxPollsPerSecond = 100
)

// ServerGauges are sums over the nodes that answered the latest poll.
type ServerGauges struct {
	ReachableNodes int    `json:"reachable_nodes"`
	Waiters        uint64 `json:"waiters"`
	ResidentBytes  uint64 `json:"server_resident_bytes"`
	HeapBytes      uint64 `json:"server_heap_bytes"`
}

// ServerSummary is what all nodes did during the load, for this and any other client.
type ServerSummary struct {
	CPUSeconds       float64 `json:"cpu_seconds"`
	Commits          uint64  `json:"commits"`
	Waits            uint64  `json:"waits"`
	Elections        uint64  `json:"elections"`
	LeaderMoves      uint64  `json:"leader_moves"`
	DetectorMessages uint64  `json:"detector_messages"`
	DetectorBytes    uint64  `json:"detector_bytes"`
	AllocatedBytes   uint64  `json:"allocated_bytes"`
	// DiskBytes were written to the logs and the row store, or read by a scrub.
	DiskBytes uint64 `json:"disk_bytes"`
	// PeerWrites counts the writes to peer sockets.
	PeerWrites uint64      `json:"peer_writes"`
	Nodes      []NodeUsage `json:"nodes"`

	CPUPerCommit            float64 `json:"cpu_us_per_commit"`
	DetectorMessagesPerWait float64 `json:"detector_messages_per_wait"`
	DetectorBytesPerWait    float64 `json:"detector_bytes_per_wait"`
	MedianWaiters           uint64  `json:"median_waiters"`
	PeakWaiters             uint64  `json:"peak_waiters"`
	PeakResidentBytes       uint64  `json:"peak_resident_bytes"`
	// PeakNodeResidentBytes and PeakRaftLogBytes are the largest samples of any one node.
	PeakNodeResidentBytes uint64 `json:"peak_node_resident_bytes"`
	PeakRaftLogBytes      int64  `json:"peak_raft_log_bytes"`
	// FailedPolls counts unanswered status requests. If it is not 0, the sums may be too low.
	FailedPolls uint64 `json:"failed_polls"`
}

// serverPoller accumulates the differences between successive statuses of each node.
type serverPoller struct {
	client   *admin.Client
	nodes    []config.Node
	previous map[model.NodeID]*admin.NodeStatus
	gauges   ServerGauges
	totals   ServerSummary
	usage    usageHistory

	intervalSeconds int
}

// newServerPoller returns a poller without nodes if cluster is nil, or too large for all parts to poll.
func newServerPoller(cluster *config.Cluster, part trace.Part) (*serverPoller, error) {
	if cluster == nil {
		return &serverPoller{intervalSeconds: 1}, nil
	}
	pollCount := len(cluster.Nodes)
	if part.Index() > 0 {
		if pollCount *= part.Count() - 1; pollCount > maxPollsPerSecond*maxIntervalSeconds {
			return &serverPoller{intervalSeconds: 1}, nil
		}
	}
	adminClient, err := admin.NewClient(cluster)
	return &serverPoller{
		client: adminClient, nodes: cluster.Nodes, previous: map[model.NodeID]*admin.NodeStatus{},
		intervalSeconds: pollCount/(maxPollsPerSecond+1) + 1,
	}, err
}

func (p *serverPoller) sampleGauges(ctx context.Context, second int) ServerGauges {
	if second%p.intervalSeconds == 0 {
		p.pollNodes(ctx)
		p.usage.addSample(time.Duration(second) * time.Second)
	}
	return p.gauges
}

func (p *serverPoller) pollNodes(ctx context.Context) {
	if p.client == nil {
		return
	}
	client := p.client.WithFailFast()
	statuses := make([]*admin.NodeStatus, len(p.nodes))
	var requests sync.WaitGroup
	for index, node := range p.nodes {
		requests.Go(func() {
			if status, err := client.GetNodeStatus(ctx, node.ID); err == nil {
				statuses[index] = &status
			}
		})
	}
	requests.Wait()
	if ctx.Err() != nil {
		return
	}
	p.gauges = ServerGauges{}
	for _, status := range statuses {
		if status == nil {
			p.totals.FailedPolls++
		} else {
			p.addStatus(status)
		}
	}
}

func (p *serverPoller) addStatus(status *admin.NodeStatus) {
	p.gauges.ReachableNodes++
	p.gauges.Waiters += status.Stats.Waiters
	p.gauges.ResidentBytes += status.ResidentBytes
	p.gauges.HeapBytes += status.HeapBytes
	p.totals.PeakNodeResidentBytes = max(p.totals.PeakNodeResidentBytes, status.ResidentBytes)
	p.totals.PeakRaftLogBytes = max(p.totals.PeakRaftLogBytes, status.RaftLog.DiskBytes)

	previous := p.previous[status.Node]
	p.previous[status.Node] = status
	if previous == nil {
		return
	}
	if hasRestarted(previous, status) {
		previous = new(admin.NodeStatus)
	} else {
		p.usage.addInterval(previous, status)
	}
	p.totals.AllocatedBytes += status.AllocatedBytes - previous.AllocatedBytes
	p.totals.DiskBytes += status.Disk.GetTotalBytes() - previous.Disk.GetTotalBytes()
	p.totals.PeerWrites += status.Links.Writes - previous.Links.Writes
	p.totals.CPUSeconds += status.CPUSeconds - previous.CPUSeconds
	p.totals.Commits += status.Stats.Outcomes[model.OutcomeCommitted] - previous.Stats.Outcomes[model.OutcomeCommitted]
	moveCount := countLeaderMoves(status) - countLeaderMoves(previous)
	p.totals.LeaderMoves += moveCount
	p.totals.Elections += status.Replication.ElectionsStarted - previous.Replication.ElectionsStarted - moveCount
	p.totals.Waits += status.Stats.WaitCount - previous.Stats.WaitCount
	p.totals.DetectorMessages += status.Stats.DetectorMessages - previous.Stats.DetectorMessages
	p.totals.DetectorBytes += status.Stats.DetectorBytes - previous.Stats.DetectorBytes
}

func countLeaderMoves(status *admin.NodeStatus) uint64 {
	return status.Replication.ElectionsByCause[replication.CauseHandover]
}

// hasRestarted reports whether any counter has decreased.
func hasRestarted(previous, current *admin.NodeStatus) bool {
	return current.Uptime < previous.Uptime || current.CPUSeconds < previous.CPUSeconds || current.AllocatedBytes < previous.AllocatedBytes ||
		current.Disk.GetTotalBytes() < previous.Disk.GetTotalBytes() || current.Links.Writes < previous.Links.Writes ||
		current.Stats.Outcomes[model.OutcomeCommitted] < previous.Stats.Outcomes[model.OutcomeCommitted] ||
		current.Replication.ElectionsStarted < previous.Replication.ElectionsStarted ||
		current.Stats.WaitCount < previous.Stats.WaitCount ||
		current.Stats.DetectorMessages < previous.Stats.DetectorMessages ||
		current.Stats.DetectorBytes < previous.Stats.DetectorBytes
}

// summarize returns nil if no node has answered.
func (p *serverPoller) summarize(run *Summary) *ServerSummary {
	if len(p.previous) == 0 {
		return nil
	}
	summary, timeline := p.totals, run.Timeline
	summary.Nodes = p.usage.summarize(time.Duration(run.Finish.NinetyPercentSeconds * float64(time.Second)))
	summary.CPUPerCommit = computeRatio(summary.CPUSeconds*microsecondsPerSecond, float64(summary.Commits))
	summary.DetectorMessagesPerWait = computeRatio(float64(summary.DetectorMessages), float64(summary.Waits))
	summary.DetectorBytesPerWait = computeRatio(float64(summary.DetectorBytes), float64(summary.Waits))
	waiterCounts := make([]uint64, len(timeline))
	for index, sample := range timeline {
		waiterCounts[index] = sample.Waiters
		summary.PeakWaiters = max(summary.PeakWaiters, sample.Waiters)
		summary.PeakResidentBytes = max(summary.PeakResidentBytes, sample.ResidentBytes)
	}
	summary.MedianWaiters = findMedian(waiterCounts)
	return &summary
}
