package admin

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/eventloop"
	"github.com/edgechase/edgechase/internal/server/transport"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const metricPrefix = "edgechase_"

// statusCollector converts a NodeStatus to metrics at each scrape, so event loops update only plain integers.
// No label value comes from a key, a label, a shard or a peer.
type statusCollector struct {
	server *Server
	// scraperExpiry is the expiry of the request's certificate, or the zero time for plaintext.
	scraperExpiry time.Time
}

func newMetricsHandler(server *Server) http.HandlerFunc {
	processRegistry := prometheus.NewRegistry()
	processRegistry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return func(writer http.ResponseWriter, request *http.Request) {
		collector := statusCollector{server: server}
		if request.TLS != nil {
			collector.scraperExpiry = pki.GetPeerExpiry(*request.TLS)
		}
		nodeRegistry := prometheus.NewRegistry()
		nodeRegistry.MustRegister(collector)
		promhttp.HandlerFor(prometheus.Gatherers{processRegistry, nodeRegistry}, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	}
}

// Describe sends nothing, which makes this an unchecked collector.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	status, statusErr := c.server.collectStatus(ctx)
	waitHistograms, err := c.server.collectWaitHistograms(ctx)
	if err = cmp.Or(statusErr, err); err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	metricWriter{output: output}.writeAllMetrics(status, waitHistograms, c.scraperExpiry)
}

// CollectPlaceholderMetrics sends every metric of a node to output, with placeholder values. It is the source of the manual's list.
func CollectPlaceholderMetrics(output chan<- prometheus.Metric) {
	expiry := time.Unix(1, 0)
	status := &NodeStatus{TLS: &pki.Status{Expiry: expiry, AuthorityExpiry: expiry}, ClientExpiry: expiry, Loops: make([]eventloop.Stats, 1)}
	status.Load.MoveCounts = map[string]uint64{"": 0}
	metricWriter{output: output}.writeAllMetrics(status, map[string]*loop.Histogram{"": {}}, expiry)
}

func (w metricWriter) writeAllMetrics(status *NodeStatus, waitHistograms map[string]*loop.Histogram, scraperExpiry time.Time) {
	w.writeTransactionMetrics(&status.Stats)
	for class, histogram := range waitHistograms {
		w.withLabel("class", class).writeHistogram("lock_wait_seconds", "Durations of the lock waits that ended on this node, by the waiter's class. "+
			"A node names its first 32 classes, and counts later ones as other.", histogram)
	}
	w.writeDetectorMetrics(&status.Stats)
	w.writeFeedMetrics(&status.Stats)
	w.writeRaftMetrics(status)
	w.writeLinkMetrics(&status.Links)
	w.writeNodeMetrics(status)
	w.writeTLSMetrics(status, scraperExpiry)
	w.withLabel("store", "event_log").writeDiskFull(status.IsEventLogFull)
	w.withLabel("store", "raft_log").writeDiskMetrics(&status.RaftLog.Stats, status.RaftLog.DiskBytes)
	w.withLabel("store", "rows").writeDiskMetrics(&status.Rows.Stats, status.Rows.DiskBytes)
	w.writeSchedulerMetrics(&status.Disk)
}

// metricWriter sends metrics that share their labels.
type metricWriter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w metricWriter) withLabel(name, value string) metricWriter {
	return metricWriter{w.output, prometheus.Labels{name: value}}
}

func (w metricWriter) describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, nil, w.labels)
}

func (w metricWriter) writeValue(name, help string, kind prometheus.ValueType, value float64) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), kind, value)
}

func (w metricWriter) writeCounter(name, help string, value uint64) {
	w.writeValue(name, help, prometheus.CounterValue, float64(value))
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.writeValue(name, help, prometheus.GaugeValue, value)
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

func (w metricWriter) writeDetectorMetrics(stats *engine.Stats) {
	w.writeCounter("deadlock_aborts_total", "Deadlock victims decided on this node.", stats.DeadlockAborts)
	w.writeCounter("refused_increments_total", "Increments that were too near a bound, and waited for the whole row.", stats.RefusedIncrements)
	w.writeCounter("out_of_order_grants_total", "Cycles broken without a victim by reordering a queue.", stats.OutOfOrderGrants)
	w.writeCounter("detector_probes_total", "Probes and the other messages of the search for cycles.", stats.Probes)
	w.writeCounter("detector_messages_total", "Detector messages sent, repair and resolution included.", stats.DetectorMessages)
	w.writeCounter("detector_sent_bytes_total", "Size of the detector messages sent.", stats.DetectorBytes)
	w.writeCounter("expired_pins_total", "Pins that expired before their resolution ended. It rises with slow disks or links.", stats.ExpiredPins)
	w.writeGauge("snapshot_views", "Open snapshots, counted once for each replica on this node.", float64(stats.SnapshotViews))
	w.writeGauge("restoring_shards", "Shards led by this node that refuse clients until a restore or import finishes.", float64(stats.RestoringShards))
	w.writeGauge("fences", "Fences that keep a released victim's rows closed until its other shards answer.", float64(stats.Fences))
	w.writeGauge("oldest_fence_seconds", "Age of the oldest fence that blocks rows.", stats.OldestFence.Seconds())
	w.writeHistogram("cycle_lifetime_seconds",
		"Time from a cycle's closing wait until the victim's row in it was grantable. "+
			"It compares the clocks of two nodes. The command verify measures all of the victim's rows.", &stats.CycleLifetimes)
}

func (w metricWriter) writeRaftMetrics(status *NodeStatus) {
	stats := &status.Replication
	w.writeGauge("configured_shards", "Shards in the cluster.", float64(status.ShardCount))
	w.writeGauge("serving_shards", "Shards that this node leads with an open lock table. "+
		"The sum over all nodes equals configured_shards when every shard is available.", float64(len(status.ServingShards)))
	w.writeGauge("raft_replicas", "Replicas on this node.", float64(stats.Replicas))
	w.writeGauge("raft_leaders", "Replicas that lead their shard.", float64(stats.Leaders))
	w.writeGauge("raft_recovering_replicas",
		"Replicas that have not caught up since the start.", float64(stats.RecoveringReplicas))
	w.writeGauge("raft_damaged_replicas", "Replicas with unrepaired damage to their rows or log.", float64(stats.DamagedReplicas))
	w.writeGauge("raft_data_lost_replicas", "Replicas whose shard is stopped because it has lost data.", float64(stats.DataLostReplicas))
	w.writeGauge("raft_leaderless_replicas", "Replicas that know no leader.", float64(status.LeaderlessReplicas))
	w.writeGauge("raft_degraded_shards", "Led shards with too few replicas, or one that lags or is not usable.", float64(status.DegradedShards))
	w.writeGauge("raft_critical_replicas", "Replicas whose shard stops if this node stops or restarts. "+
		"A peer's full disk counts only once that peer lags; the commands status and check-stop ask the peers.", float64(stats.CriticalReplicas))
	w.writeGauge("raft_memory_log_bytes", "Size of the log entries held in memory.", float64(stats.MemoryLogBytes))
	w.writeGauge("raft_lag_seconds", "Time that this node needs to sync the entries that it lacks. Above 0.5, it slows its shards.", stats.Lag.Seconds())
	w.writeGauge("disk_debt", "Backlog of checkpoints and compactions, from 0 to 1. Above 0, it slows the node's shards.", stats.Debt)
	w.writeGauge("raft_retained_log_bytes", "Size of the entries on disk for consumers of changes, and for replicas that are down or lag.", float64(stats.RetainedLogBytes))
	w.writeCounter("raft_retained_log_errors_total", "Failed writes and reads of the retained log.", stats.RetainedLogErrors)
	w.writeCounter("raft_elections_total", "Elections started.", stats.ElectionsStarted)
	for cause := range replication.ElectionCauseCount {
		w.withLabel("cause", cause.String()).writeCounter("raft_election_causes_total", "Elections started, by cause: no_leader follows a start, and retry a split vote. "+
			"The candidate logs each as 'election started', with its shard and last leader.", stats.ElectionsByCause[cause])
	}
	w.writeCounter("raft_step_downs_total", "Leaderships given up after a lost quorum or a disk stall.", stats.StepDowns)
	w.writeCounter("raft_handovers_total", "Planned leader moves started.", stats.HandoversStarted)
	w.writeCounter("raft_rebuilds_total", "Automatic replica moves that this node started as the leader.", stats.RebuildsStarted)
	w.writeCounter("raft_applied_entries_total", "Log entries applied.", stats.EntriesApplied)
	w.writeCounter("raft_sent_messages_total", "Replication messages sent.", stats.MessagesSent)
	w.writeCounter("raft_snapshot_sent_bytes_total", "Size of the replica copies sent.", stats.SnapshotBytesSent)
	w.writeCounter("raft_installed_snapshots_total", "Replica copies installed.", stats.SnapshotsInstalled)
}

func (w metricWriter) writeFeedMetrics(stats *engine.Stats) {
	w.writeGauge("change_streams", "Open streams of changes to the consumers of this node.", float64(stats.ChangeStreams))
	w.writeCounter("changes_sent_total", "Changes that this node's replicas have read for consumers.", stats.Feed.SentChanges)
	w.writeCounter("changes_sent_bytes_total", "Size of those changes.", stats.Feed.SentBytes)
	w.writeCounter("changes_not_retained_total", "Reads of changes that a replica no longer had. Another replica may have served them.", stats.Feed.NotRetainedReads)
}

func (w metricWriter) writeLinkMetrics(stats *transport.Stats) {
	w.writeGauge("connected_links", "Peer links that work.", float64(stats.ConnectedLinks))
	w.writeGauge("stalled_links", "Peer links with overdue acknowledgments.", float64(stats.StalledLinks))
	w.writeGauge("relayed_links", "Peer links that work through other nodes.", float64(stats.RelayedLinks))
	w.writeGauge("peer_connections", "Open connections to peers.", float64(stats.OpenConnections))
	w.writeGauge("missing_neighbors", "Backbone neighbors without a working connection.", float64(stats.MissingNeighbors))
	w.writeGauge("unreachable_nodes", "Listed nodes to which no path leads.", float64(len(stats.UnreachableNodes)))
	w.writeCounter("link_forwarded_packets_total", "Packets relayed for other nodes.", stats.ForwardedPackets)
	w.writeCounter("link_retransmissions_total", "Times that a link repeated its unacknowledged frames.", stats.Retransmissions)
	w.writeCounter("link_dials_total", "Attempts to connect to a peer.", stats.Dials)
	w.writeGauge("link_queued_bytes", "Size of the frames that peers have not acknowledged.", float64(stats.QueuedBytes))
	w.writeCounter("link_writes_total", "Writes to peer sockets.", stats.Writes)
	w.writeCounter("link_sent_bytes_total", "Bytes written to peers, before encryption.", stats.SentBytes)
	w.writeCounter("link_connections_total", "Peer connections established.", stats.Connections)
	w.writeCounter("link_resets_total", "Times that a link resumed after a possible loss of frames.", stats.Resets)
	w.writeCounter("link_refused_handshakes_total",
		"Handshakes refused for a certificate or a configuration mismatch.", stats.RefusedHandshakes)
}

func (w metricWriter) writeNodeMetrics(status *NodeStatus) {
	w.writeFlag("draining", "1 from SIGTERM until the exit.", status.IsDraining)
	w.writeFlag("config_outdated", "1 while cluster.yaml has an older node list than the node.", status.IsConfigOutdated)
	w.writeGauge("unread_reply_bytes", "Memory held for clients that are behind in reading.", float64(status.UnreadReplyBytes))
	w.writeFlag("overloaded", "1 while the node delays new transactions because a CPU, a disk or a link is at its limit, here or on another node.", status.IsOverloaded)
	w.writeGauge("load", "The highest load of the node's cores, event loops and disk reads. 1 means saturated.", status.Load.GetPeak())
	for reason, count := range status.Load.MoveCounts {
		w.withLabel("reason", reason).writeCounter("balancer_moves_total", "Leaders that the balancer has handed over from this node.", count)
	}
	nodeHealth := status.Stats.Health
	w.writeGauge("health_score", "The node's worst delay, relative to what its peers allow. Above 1, it becomes slow.", float64(nodeHealth.ScorePercent)/100)
	w.writeFlag("avoided", "1 while the node gives up its leaderships and clients because it is slow.", nodeHealth.Level == health.Avoided)
	for reason := range health.SignalCount {
		w.withLabel("reason", reason.String()).writeFlag("slow", "1 while the node is much slower than its peers.",
			nodeHealth.Level != health.Healthy && nodeHealth.Reason == reason)
	}
	w.writeGauge("quarantines", "Damaged copies of storage in the quarantine directory.", float64(status.QuarantineCount))
	w.writeCounter("row_disk_reads_total", "Row reads that memory could not answer.", status.Rows.DiskReadCount)
	for index, stats := range status.Loops {
		loop := w.withLabel("loop", strconv.Itoa(index))
		loop.writeValue("loop_busy_seconds_total", "Time that the event loop spent working.",
			prometheus.CounterValue, stats.BusyTime.Seconds())
		loop.writeCounter("loop_iterations_total", "Batches of input processed.", stats.Iterations)
		loop.writeCounter("malformed_messages_total", "Peer messages discarded as malformed.", stats.MalformedMessages)
	}
}

func (w metricWriter) writeSchedulerMetrics(stats *diskio.SchedulerStats) {
	w.writeFlag("disk_bottleneck", "1 while the disk is so often saturated that the node slows its scrubs.", stats.IsBottleneck)
	w.writeCounter("disk_reads_total", "Reads of the row store's files, without the scrub, and with those that the page cache answers.", stats.Reads.Count)
	w.writeCounter("disk_read_bytes_total", "Bytes that the row store has read, without the scrub.", stats.Reads.Bytes)
	w.writeValue("disk_read_seconds_total", "Duration of the row store's reads. Its rate is the mean number in flight.",
		prometheus.CounterValue, stats.Reads.Duration.Seconds())
	for work, byteCount := range map[string]uint64{
		"raft_log": stats.LogBytes, "other": stats.OtherBytes,
		"checkpoint": stats.BackgroundBytes[diskshare.Checkpoint], "compaction": stats.BackgroundBytes[diskshare.Compaction],
		"copy":        stats.BackgroundBytes[diskshare.Copy],
		"maintenance": stats.BackgroundBytes[diskshare.Maintenance] + stats.BackgroundBytes[diskshare.FirstScrub],
	} {
		w.withLabel("work", work).writeCounter("disk_transferred_bytes_total", "All writes to the disk, and the scrub's reads. "+
			"The work maintenance is those reads and new log segments, and other is mostly the event log.", byteCount)
	}
}

func (w metricWriter) writeDiskFull(isFull bool) {
	w.writeFlag("disk_full", "1 while a write waits for space, or the store's volume has less than 1 MiB or no inode free.", isFull)
}

func (w metricWriter) writeDiskMetrics(stats *diskio.Stats, diskBytes int64) {
	w.writeGauge("disk_used_bytes", "Size of the store's files.", float64(diskBytes))
	w.writeCounter("disk_written_bytes_total", "Bytes written and synced, compactions excluded. For rows, that is before compression.", stats.WrittenBytes)
	w.writeGauge("disk_stall_seconds", "Age of the sync in progress.", stats.StallDuration.Seconds())
	w.writeDiskFull(stats.IsFull)
	w.writeCounter("disk_scrubs_total", "Completed verifications of all files.", stats.ScrubCount)
	w.writeCounter("disk_damage_total", "Replicas or log segments found damaged.", stats.DamageCount)
	buckets := map[float64]uint64{}
	for index, bound := range diskio.SyncBucketBounds {
		buckets[bound.Seconds()] = stats.SyncBuckets[index]
	}
	w.output <- prometheus.MustNewConstHistogram(w.describeMetric("disk_sync_seconds", "Duration of durable writes."),
		stats.SyncCount, stats.SyncDuration.Seconds(), buckets)
}
