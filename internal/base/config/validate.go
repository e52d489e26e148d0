package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// MaxShardCount is the largest number of shards in a cluster.
	MaxShardCount = 4096
	// MaxBreakTime is the time within which a cycle is broken (P3), failover included.
	MaxBreakTime = 2 * time.Second
)

const nameSyntax = "1 to 64 letters, digits, '.', '_' or '-'"

var namePattern = regexp.MustCompile(`^[\w.-]{1,64}$`)

// Validate returns an error that names the first invalid field, or nil.
func (c *Cluster) Validate() error {
	if c.Version != Version {
		return fmt.Errorf("version is %d; this build reads version %d", c.Version, Version)
	}
	if !namePattern.MatchString(c.ClusterID) {
		return fmt.Errorf("cluster_id is %.80q; expected %s", c.ClusterID, nameSyntax)
	}
	return cmp.Or(
		checkRange("shards", c.ShardCount, 1, MaxShardCount),
		checkRange("the length of nodes", len(c.Nodes), 1, model.MaxNodeID),
		c.validateNodes(),
		checkRange("initial_nodes", c.InitialNodeCount, 1, model.MaxNodeID),
		checkRange("highest_node_id", c.HighestNodeID, 0, model.MaxNodeID),
		checkReplicationFactor("replicas", c.Replicas),
		checkReplicationFactor("initial_replica_count", c.InitialReplicaCount),
		c.validateZones(),
		c.Timers.validate(),
		c.Limits.validate(),
		c.Detector.validate(&c.Timers),
	)
}

func checkRange[T cmp.Ordered](field string, value, minimum, maximum T, reasons ...string) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	message := fmt.Sprintf("%s is %v; expected %v to %v", field, value, minimum, maximum)
	return errors.New(strings.Join(append([]string{message}, reasons...), ": "))
}

func (c *Cluster) validateNodes() error {
	usedIDs := map[model.NodeID]bool{}
	usedAddresses := map[string]bool{}
	for index, node := range c.Nodes {
		if err := checkRange(fmt.Sprintf("nodes[%d].id", index), node.ID, 1, model.MaxNodeID); err != nil {
			return err
		}
		if usedIDs[node.ID] {
			return fmt.Errorf("nodes[%d].id: %d is used twice", index, node.ID)
		}
		usedIDs[node.ID] = true
		for _, field := range node.listAddressFields() {
			if err := c.validateAddress(*field.address); err != nil {
				return fmt.Errorf("nodes[%d].%s: %w", index, field.name, err)
			}
			if usedAddresses[*field.address] {
				return fmt.Errorf("nodes[%d].%s: %q is used twice", index, field.name, *field.address)
			}
			usedAddresses[*field.address] = true
		}
		if err := c.validateExposedHost(cmp.Or(node.ListenHost, LoopbackHost)); err != nil {
			return fmt.Errorf("nodes[%d].listen_host: %w", index, err)
		}
	}
	return nil
}

func (c *Cluster) validateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%q is not host:port", address)
	}
	if _, err := parsePort(port); err != nil {
		return err
	}
	return c.validateExposedHost(host)
}

// validateExposedHost refuses plaintext on a host other than loopback, unless Insecure is set.
func (c *Cluster) validateExposedHost(host string) error {
	if err := validateHost(host); err != nil {
		return err
	}
	if !isLoopback(host) && c.CertificateDirectory == "" && !c.Insecure {
		return fmt.Errorf("%q is not a loopback address, so it requires mutual TLS: "+
			"set certificate_directory, or set insecure to true to allow unauthenticated plaintext", host)
	}
	return nil
}

// getFailoverTime returns the longest randomized election timeout plus a new leader's wait for the old lease.
func (t *Timers) getFailoverTime() time.Duration {
	return 2*t.Election + time.Duration(float64(t.Lease)*(1+MaxClockDrift))
}

// GetMaxLeaseExtension returns how far a lease may grow beyond Lease. A new leader starts to wait
// for the extension after its election and the configured lease, and must open within MaxBreakTime (P3).
func (t *Timers) GetMaxLeaseExtension() time.Duration {
	return max(MaxBreakTime-max(2*t.Election, t.getFailoverTime()-t.Election), 0)
}

func (t *Timers) validate() error {
	const maxTimeout = time.Hour
	failoverTime := t.getFailoverTime()
	return cmp.Or(
		checkRange("timers.heartbeat", t.Heartbeat, time.Millisecond, MaxBreakTime/8),
		checkRange("timers.election", t.Election, MinHeartbeatsPerElection*t.Heartbeat, MaxBreakTime/2,
			"below 3 x timers.heartbeat, a late heartbeat causes an election, which ends transactions (P9)"),
		checkRange("timers.lease", t.Lease, 2*t.Heartbeat, MaxBreakTime,
			"below 2 x timers.heartbeat, the lease lapses between renewals"),
		checkRange("2 x timers.election + timers.lease, with clock drift,", failoverTime, 0, MaxBreakTime,
			"a failover counts toward the time to break a cycle (P3)"),
		checkRange("timers.pin", t.Pin, time.Millisecond, t.Lease, "a pin cannot outlast timers.lease"),
		checkRange("timers.disk_stall", t.DiskStall, time.Second, maxTimeout,
			"a slow disk must not depose a leader (P9)"),
		checkRange("timers.unavailable", t.Unavailable, failoverTime, maxTimeout, "a call must outlast a failover"),
		checkRange("timers.coordinator", t.Coordinator, 2*t.Election, maxTimeout,
			"below 2 x timers.election, a short delay releases the locks of a live coordinator (P9)"),
		checkRange("timers.session", t.Session, time.Second, maxTimeout,
			"a short delay must not end the transactions of a live client (P9)"),
		checkRange("timers.demotion", cmp.Or(t.Demotion, 2*t.Election), 2*t.Election, maxTimeout, "or 0s for never"),
		checkRange("timers.rebuild", cmp.Or(t.Rebuild, time.Second), time.Second, 30*24*time.Hour, "or 0s for never"),
	)
}

func (l *Limits) validate() error {
	const (
		maxMiB       = 1 << 24
		maxRetention = 10 * 365 * 24 * time.Hour
	)
	return cmp.Or(
		checkRange("limits.event_loops", l.EventLoops, 0, model.MaxLoopCount),
		checkRange("limits.max_open_transactions", l.MaxOpenTransactions, 1, 100_000_000),
		checkRange("limits.row_cache_mib", l.RowCacheMiB, 0, maxMiB),
		checkRange("limits.raft_log_mib", l.RaftLogMiB, 16, maxMiB),
		checkRange("limits.event_log_mib", l.EventLogMiB, 1, maxMiB),
		checkRange("limits.change_log_mib", l.ChangeLogMiB, 1, maxMiB),
		checkRange("limits.change_retention", l.ChangeRetention, 10*time.Second, maxRetention),
		checkRange("limits.certificate_retention", l.CertificateRetention, time.Minute, maxRetention),
		checkRange("limits.outcome_retention", l.OutcomeRetention, time.Minute, maxRetention),
		checkRange("limits.request_retention", l.RequestRetention, MinRequestRetention, maxRetention),
	)
}

func (d *Detector) validate(timers *Timers) error {
	if d.Ranks != RanksAdaptive && d.Ranks != RanksRandom {
		return fmt.Errorf("detector.ranks is %.80q; expected %q or %q", d.Ranks, RanksAdaptive, RanksRandom)
	}
	return cmp.Or(
		checkRange("detector.launch_delay", d.LaunchDelay, 0, MaxBreakTime-timers.getFailoverTime(),
			"the delay and a failover both count toward the time to break a cycle (P3)"),
		checkRange("detector.repair_interval", d.RepairInterval, 0, time.Hour),
	)
}
