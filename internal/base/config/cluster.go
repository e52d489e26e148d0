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

// Cluster is the content of cluster.yaml.
type Cluster struct {
	Version    int    `yaml:"version"`
	ClusterID  string `yaml:"cluster_id"`
	ShardCount int    `yaml:"shards"`
	// Replicas is the number of replicas of each shard, or 0; see GetReplicationFactor.
	Replicas int `yaml:"replicas,omitempty"`
	// InitialReplicaCount is the value of Replicas at creation. It fixes the first placement too.
	InitialReplicaCount int `yaml:"initial_replica_count,omitempty"`
	// InitialNodeCount is the number of nodes at creation. It fixes the first placement of replicas.
	InitialNodeCount int `yaml:"initial_nodes"`
	// InitialZones is the zone of each initial node at creation, or empty if they had none. It also fixes that placement.
	InitialZones []string `yaml:"initial_zones,omitempty,flow"`
	Nodes        []Node   `yaml:"nodes"`
	// Revision counts the changes to Nodes. A node accepts only a list with a higher revision from an operator.
	Revision uint64 `yaml:"revision,omitempty"`
	// HighestNodeID keeps the ID of a removed node from being assigned again.
	HighestNodeID model.NodeID `yaml:"highest_node_id,omitempty"`
	// CertificateDirectory holds the mutual TLS files. Load resolves it against the file's directory.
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
	ID            model.NodeID `yaml:"id"`
	PeerAddress   string       `yaml:"peer_address"`
	ClientAddress string       `yaml:"client_address"`
	AdminAddress  string       `yaml:"admin_address"`
	// ListenHost, if set, is bound instead of the hosts of the three addresses.
	ListenHost string `yaml:"listen_host,omitempty"`
	// Zone names the nodes that can fail together. A shard's replicas go to different zones.
	Zone string `yaml:"zone,omitempty"`
	// IsDrained excludes the node when replicas are rebalanced.
	IsDrained bool `yaml:"drained,omitempty"`
}

// MinHeartbeatsPerElection is the least ratio of Timers.Election to Timers.Heartbeat.
const MinHeartbeatsPerElection = 3

// Timers may differ between nodes, as during a rolling restart. No safety rule may assume that a peer has the same values.
type Timers struct {
	Heartbeat time.Duration `yaml:"heartbeat"`
	// Election is the least silence after which a follower campaigns.
	Election time.Duration `yaml:"election"`
	Lease    time.Duration `yaml:"lease"`
	Pin      time.Duration `yaml:"pin"`
	// DiskStall is the sync duration after which a leader steps down.
	DiskStall time.Duration `yaml:"disk_stall"`
	// Unavailable is a shard's silence after which calls to it end as UNAVAILABLE.
	Unavailable time.Duration `yaml:"unavailable"`
	// Coordinator is a coordinator's silence after which shards release its unprepared locks.
	Coordinator time.Duration `yaml:"coordinator"`
	// Session is a client's silence after which its transactions end.
	Session time.Duration `yaml:"session"`
	// Demotion is a voter's silence after which it becomes a learner; 0 means never.
	Demotion time.Duration `yaml:"demotion"`
	// Rebuild is a replica's silence after which it is rebuilt on another node; 0 means never.
	Rebuild time.Duration `yaml:"rebuild"`
}

// Limits bound the resources of each node.
type Limits struct {
	// EventLoops is the number of event loops; 0 derives it from the core count.
	EventLoops          int `yaml:"event_loops"`
	MaxOpenTransactions int `yaml:"max_open_transactions"`
	// RowCacheMiB is the size of the row caches; 0 derives it from the size of the memory.
	// Save omits that value, because clients of earlier releases read the file and refuse it.
	RowCacheMiB int64 `yaml:"row_cache_mib,omitempty"`
	RaftLogMiB  int64 `yaml:"raft_log_mib"`
	EventLogMiB int64 `yaml:"event_log_mib"`

	CertificateRetention time.Duration `yaml:"certificate_retention"`
	// OutcomeRetention is how long after a transaction's begin its outcome can be looked up.
	OutcomeRetention time.Duration `yaml:"outcome_retention"`
	// RequestRetention is how long after an idempotent call a repetition gets its result.
	RequestRetention time.Duration `yaml:"request_retention"`
}

// Values of Detector.Ranks.
const (
	RanksAdaptive = "adaptive"
	RanksRandom   = "random"
)

// Detector tunes the cost and delay of deadlock detection. No value affects safety.
type Detector struct {
	// Ranks is RanksAdaptive or RanksRandom; see deadlock.RankPolicy.
	Ranks string `yaml:"ranks"`
	// LaunchDelay and RepairInterval are described in deadlock.Options.
	LaunchDelay    time.Duration `yaml:"launch_delay"`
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
			RequestRetention:     24 * time.Hour,
		},
		Detector: Detector{Ranks: RanksAdaptive, SurvivorFirst: true},
	}
}
