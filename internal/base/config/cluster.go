// Package config defines, loads and validates cluster.yaml.
package config

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Version is the version of the configuration format.
const Version = 1

// MaxClockDrift is the largest assumed relative difference between the rates of two monotonic clocks.
const MaxClockDrift = 0.02

// MinRequestRetention is the least Limits.RequestRetention.
const MinRequestRetention = 10 * time.Second

// Cluster is the content of cluster.yaml. The first paragraph of each field's comment is its entry in docs/reference/settings.md.
type Cluster struct {
	// Version is the version of the format.
	Version int `yaml:"version"`
	// ClusterID is required: up to 64 letters, digits, '.', '_' or '-'.
	ClusterID string `yaml:"cluster_id"`
	// ShardCount is required: 1 to 4,096.
	ShardCount int `yaml:"shards"`
	// Replicas is the number of replicas of each shard: by default 3, or one per node in a smaller cluster; or 5. "cluster rebalance"
	// applies a change. See docs/deployment.md#five-replicas.
	//
	// 0 selects the default; see GetReplicationFactor.
	Replicas int `yaml:"replicas,omitempty"`
	// InitialReplicaCount is the value of replicas at creation, which --replicas writes. It fixes the first placement too.
	InitialReplicaCount int `yaml:"initial_replica_count,omitempty"`
	// InitialNodeCount is the number of nodes at creation, which fixes the first placement of replicas. The default is the number of
	// nodes, if their IDs have no gap and revision is 0. Set it before you add a node by hand. Nodes with different values refuse each
	// other.
	InitialNodeCount int `yaml:"initial_nodes"`
	// InitialZones is the zone of each initial node at creation, which also fixes that placement. --zones writes it. Never add it to
	// an existing cluster.
	InitialZones []string `yaml:"initial_zones,omitempty,flow"`
	Nodes        []Node   `yaml:"nodes"`
	// Revision counts the changes to nodes. A node accepts only a list with a higher revision from an operator. The cluster commands
	// maintain it; see docs/configuration.md#the-node-list.
	Revision uint64 `yaml:"revision,omitempty"`
	// HighestNodeID is the highest ID ever used. It keeps the ID of a removed node from being assigned again.
	HighestNodeID model.NodeID `yaml:"highest_node_id,omitempty"`
	// CertificateDirectory turns on mutual TLS. A relative path starts at the directory of cluster.yaml.
	CertificateDirectory string `yaml:"certificate_directory,omitempty"`
	// Insecure allows plaintext on addresses other than loopback.
	Insecure bool     `yaml:"insecure,omitempty"`
	Timers   Timers   `yaml:"timers"`
	Limits   Limits   `yaml:"limits"`
	Detector Detector `yaml:"detector"`

	// isInitialNodeCountGuessed means that InitialNodeCount was derived from a node list that has been revised.
	isInitialNodeCountGuessed bool
}

// Node lists the host:port addresses of one node.
type Node struct {
	// ID is required: 1 to 4,095, and unique. Gaps are allowed.
	ID model.NodeID `yaml:"id"`
	// PeerAddress is required: the host:port for other nodes. Without a host, it is 127.0.0.1.
	PeerAddress string `yaml:"peer_address"`
	// ClientAddress is required: the host:port for clients, in the same form.
	ClientAddress string `yaml:"client_address"`
	// AdminAddress is required: the host:port for commands and metrics, in the same form.
	AdminAddress string `yaml:"admin_address"`
	// ListenHost is the host to bind instead of those of the three addresses, such as 0.0.0.0 behind NAT.
	ListenHost string `yaml:"listen_host,omitempty"`
	// Zone names the nodes that can fail together, in the syntax of cluster_id. Set it on all nodes or on none. A shard's replicas go
	// to different zones; see docs/deployment.md#zones.
	Zone string `yaml:"zone,omitempty"`
	// IsDrained excludes the node when replicas are rebalanced. "cluster drain" sets it.
	IsDrained bool `yaml:"drained,omitempty"`
}

// MinHeartbeatsPerElection is the least ratio of Timers.Election to Timers.Heartbeat.
const MinHeartbeatsPerElection = 3

// Timers may differ between nodes, as during a rolling restart. No safety rule may assume that a peer has the same values.
type Timers struct {
	// Heartbeat is the period of a leader's heartbeats: 1ms to 250ms.
	Heartbeat time.Duration `yaml:"heartbeat"`
	// Election is the least silence after which a follower campaigns: at least 3 x heartbeat. It also waits for at least 3 x its
	// leader's heartbeat.
	Election time.Duration `yaml:"election"`
	// Lease is the duration of a leader's lease: at least 2 x heartbeat. A leader grants locks only under a lease, and a new one waits
	// for the rest of the old lease.
	Lease time.Duration `yaml:"lease"`
	// Pin is the least time for which a shard keeps a cycle's edge unchanged for one attempt to break it: 1ms to lease. Pins and
	// leases grow with the round trip, by up to 2 s less 2 x election (or less election + lease, if that is more); see
	// docs/deadlocks.md#slow-networks.
	Pin time.Duration `yaml:"pin"`
	// DiskStall is the sync duration after which a leader that could not hand over steps down: 1s to 1h. See docs/slow-nodes.md.
	DiskStall time.Duration `yaml:"disk_stall"`
	// Unavailable is a shard's silence after which calls to it end as UNAVAILABLE: from the failover bound (see
	// docs/configuration.md#timers) to 1h.
	Unavailable time.Duration `yaml:"unavailable"`
	// Coordinator is a coordinator's silence after which shards release its unprepared locks: 2 x election to 1h.
	Coordinator time.Duration `yaml:"coordinator"`
	// Session is a client's silence after which its transactions end: 1s to 1h. Below 3s, that silence is two thirds of the value plus
	// 1 s, because pings are at least 1 s apart.
	Session time.Duration `yaml:"session"`
	// Demotion is a voter's silence after which it becomes a learner: 2 x election to 1h, or 0s for never. See
	// docs/replication.md#demotion.
	Demotion time.Duration `yaml:"demotion"`
	// Rebuild is a replica's silence after which it is rebuilt on another node: 1s to 720h, or 0s for never. See
	// docs/replication.md#rebuilds.
	Rebuild time.Duration `yaml:"rebuild"`
}

// Limits bound the resources of each node.
type Limits struct {
	// EventLoops is the number of event loops: up to 32. 0, the default, selects two thirds of the node's cores, at most 16, and at
	// most one per 256 MiB of memory.
	EventLoops int `yaml:"event_loops"`
	// MaxOpenTransactions is divided evenly among the event loops: 1 to 100 million. Beyond it, new transactions get OVERLOADED.
	MaxOpenTransactions int `yaml:"max_open_transactions"`
	// RowCacheMiB is the memory for cached rows: 1 MiB to 16 TiB. The default is an eighth of the node's memory; see
	// docs/flow-control.md#memory. A size above that and above two thirds of the memory beyond 768 MiB is lowered, with a warning.
	//
	// 0 selects the default. Save omits that value, because clients of earlier releases read the file and refuse it.
	RowCacheMiB int64 `yaml:"row_cache_mib,omitempty"`
	// RaftLogMiB is the disk space for the Raft log: 16 MiB to 16 TiB. See docs/storage.md.
	RaftLogMiB int64 `yaml:"raft_log_mib"`
	// EventLogMiB is the disk space for the event log, which verify reads: 1 MiB to 16 TiB. The oldest segments are deleted. See
	// docs/verification.md#check-a-run.
	EventLogMiB int64 `yaml:"event_log_mib"`
	// ChangeLogMiB is the disk space for the changes that consumers may still read: 1 MiB to 16 TiB. The oldest changes of the
	// largest shards are deleted. See docs/changes.md#retention.
	ChangeLogMiB int64 `yaml:"change_log_mib"`

	// CertificateRetention is the least time for which deadlock certificates and their records are kept: 1m to 10 years.
	CertificateRetention time.Duration `yaml:"certificate_retention"`
	// OutcomeRetention is how long after a transaction begins its outcome can be looked up: 1m to 10 years. Keep it above your longest
	// transaction.
	OutcomeRetention time.Duration `yaml:"outcome_retention"`
	// RequestRetention is the least time for which the result of an idempotent call is kept: 10s to 10 years. Keep it above the time
	// for which callers repeat a request. See docs/idempotent-calls.md.
	RequestRetention time.Duration `yaml:"request_retention"`
	// ChangeRetention is how long a shard keeps retaining changes after a consumer has last read them: 10s to 10 years.
	ChangeRetention time.Duration `yaml:"change_retention"`
}

// GetMinChangeLogBytes returns the share of Limits.ChangeLogMiB that each shard has at least.
func (c *Cluster) GetMinChangeLogBytes() int64 {
	return c.Limits.ChangeLogMiB << 20 / int64(c.ShardCount)
}

// Values of Detector.Ranks.
const (
	RanksAdaptive = "adaptive"
	RanksRandom   = "random"
)

// Detector tunes the cost and delay of deadlock detection. No value affects safety.
type Detector struct {
	// Ranks is "adaptive", which sends far fewer probes when chains grow at their tails, or "random", which sends slightly fewer when
	// chains close all at once.
	//
	// See deadlock.RankPolicy.
	Ranks string `yaml:"ranks"`
	// LaunchDelay delays a wait's probe, by at most 2 s minus the failover bound. It saves the probes of shorter waits, and adds
	// itself to every cycle's lifetime.
	LaunchDelay time.Duration `yaml:"launch_delay"`
	// RepairInterval repeats all probes at this period of at most 1h, if it is positive. Link resets and leader changes repeat them in
	// any case.
	RepairInterval time.Duration `yaml:"repair_interval"`
	// SurvivorFirst grants a victim's row to the cycle member that waited for it, ahead of the queue.
	SurvivorFirst bool `yaml:"survivor_first"`
}

// NewDefault returns a configuration with default settings and no nodes.
func NewDefault() *Cluster {
	return &Cluster{
		Version: Version,
		Timers: Timers{
			Heartbeat:   100 * time.Millisecond,
			Election:    500 * time.Millisecond,
			Lease:       400 * time.Millisecond,
			Pin:         250 * time.Millisecond,
			DiskStall:   5 * time.Second,
			Unavailable: 5 * time.Second,
			Coordinator: 2 * time.Second,
			Session:     10 * time.Second,
			Demotion:    10 * time.Second,
			Rebuild:     5 * time.Minute,
		},
		Limits: Limits{
			MaxOpenTransactions:  200_000,
			RaftLogMiB:           1024,
			EventLogMiB:          4096,
			CertificateRetention: 30 * 24 * time.Hour,
			OutcomeRetention:     time.Hour,
			ChangeLogMiB:         8192,
			ChangeRetention:      24 * time.Hour,
			RequestRetention:     24 * time.Hour,
		},
		Detector: Detector{Ranks: RanksAdaptive, SurvivorFirst: true},
	}
}
