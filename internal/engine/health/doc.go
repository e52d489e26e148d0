// Package health finds a node that is much slower than its peers, so that the cluster can avoid it.
//
// A node and a few of its Raft peers probe each other. Each probe carries the sender's report: what it has measured
// of the receiver, and the reference values with which to compare that. The receiver only tallies those reports,
// because to a slow node every other one looks slow. It then acts like a draining node, so nobody else needs a verdict.
//
//	Agent, per event loop    samples the loop, and applies the node's Status to it
//	└ monitor, on loop 0     exchanges the probes
//	  ├ peerSet              selects the peers, and measures their round trips and outages
//	  ├ benchmark, two       measures the bandwidth of the link and of the disk, only during congestion
//	  ├ unloadedDisk         measures the disk without the node's own load, only if it looks slow
//	  ├ computeScore         compares this node with the reports
//	  ├ verdict              turns the scores of successive ticks into a Status
//	  └ permitClient         limits the number of avoided nodes in a large cluster, through one permitRegistry
//
// No promise of safety depends on this package: a wrong Status causes only planned handovers and resumes.
//
// # Scores
//
// Every 100 ms, each node exchanges probes with about eight Raft peers, on the control lane. A node is slow when most
// of them, and at least two, find it three times worse than their other peers, and worse by a margin. That takes about
// 1 s for a delay, up to 2.7 s for a CPU or a bandwidth, and two or three outages for flapping.
//
// By state:
//   - network-slow. Reason: round-trip. Measurement: of the probes. Margin: 40 ms. Once it has delayed transactions for
//     a link for 2.5 s: 8 ms, and twice instead of three times.
//   - Reason: link-bandwidth. Measurement: the time for 512 KiB. Margin: 20 ms; 4 ms while the link is saturated and
//     delays transactions.
//   - disk-slow. Reason: disk-latency. Measurement: syncs of the Raft log and the event log, also on a frozen or full
//     disk. Margin: 40 ms.
//   - Reason: disk-bandwidth. Measurement: the time to write 512 KiB to a scratch file. Margin: 20 ms.
//   - cpu-slow. Reason: cpu. Measurement: late timers, the wait in the kernel's run queue, and steal time. Margin: 20
//     ms.
//   - flapping. Reason: flapping. Measurement: the outages of the last 10 s, except for the longest. Margin: 300 ms.
//   - lagging. Reason: lag. Measurement: the lag behind most of its leaders, once it has lasted for 2 s and delays
//     transactions. It keeps any slow node avoided until that has caught up. Margin: 300 ms.
//
// An outage is a silence of 200 ms plus three times the round trip to the other peers. Bandwidths are measured only
// while flow control delays transactions for a disk or a link, or a node is slow.
//
// A disk that looks slow may only be saturated by its own node. So that node pauses its other reads and writes, each
// for at most 150 ms, and measures the disk alone. Its syncs count for at most four times that latency, and the
// bandwidth is compared with the same measurement of its peers.
//
// One pause, one bad link, and noise or overload that all nodes share make no node slow. A node that does more work
// than its peers, such as the leader of a hot shard, is compared with those that do as much, or else gets twice the
// limit. While its traffic surges beyond that of idle peers, it gets no score.
//
// # Avoidance
//
// Work and effect:
//   - Leaderships: move to healthy replicas, with all locks. The lock table is compressed, and crosses the slow link
//     once. Senders are stopped on the control lane, so that their messages do not delay it.
//   - Transactions: the Go client begins none there, and resumes the open ones on other nodes. Other gRPC clients see
//     avoided in the node's placement.
//   - Its replicas: still vote, but no commit waits for them while the others work. They are fed from the retained log,
//     and rebuilt on healthy nodes if they do not catch up. They lead only if no other replica can.
//   - Admission: the node's Raft peers end the congestion that its CPU, disk or link has caused, and ignore its marks
//     for 1 s. Their backlogs drain at the capacity of the other nodes.
//   - Relays: other nodes route through it only as a last resort.
//
// The node is healthy again after 8 s with a good score, and can lead again 3 s later. Each relapse within 30 s doubles
// the 8 s, up to 256 s.
//
// A victim whose abort record is still unsynced at the move loses its locks at once. It gets DEADLOCK when the sync
// ends, or LOCK_LOST after timers.disk_stall.
package health
