// Package sim runs the production engines of a whole cluster on one goroutine, with simulated time,
// network, disks and clients. An oracle checks each lock event and client reply as it happens.
// A run is a function of its seed. docs/verification.md#simulation has the commands.
//
// # What a seed selects
//
// Part and range:
//   - Cluster: 1-9 nodes and 1-10 shards (from seed 10000000000 on, 17-32 nodes with a sparse backbone), three or five
//     replicas, 1-3 event loops (drawn again at each restart), every detector option
//   - Latency: 0.05-4 ms per hop and 0.05-8 ms per sync; 2% of them take up to 8 times as long
//   - CPU: each message, client call and disk completion occupies its event loop for 2 µs, so a backlog delays Raft and
//     pins too
//   - Timers: the defaults, pins of only a few round trips, leases that outlast an election, and demotions and rebuilds
//     after about 1 s, with and without zones
//   - Clocks: rates up to 2% apart, wall clocks up to 10 ms apart
//   - Clients: 3-28 on a few keys, or up to 96 on hot rows, for 3-16 s
//
// Each seed also selects a random subset of the features, because most protocol bugs need two at once. --trace prints
// the selection first.
//
// Group and features:
//   - Locks: shared locks, upgrades, multi-key calls, timeouts, cancels, no-wait, priorities, rings of up to 24, hot
//     rows that admission delays
//   - Commits: pipelined calls, idempotent calls with duplicates and lost replies, increments near their bounds,
//     rollbacks, deletes, values of up to 1 MiB, committed reads, holders that sleep up to 11 s
//   - Failover: resumes, also repeated ones that leave healthy nodes during a call; clean stops beside a dead node,
//     with a current or an old disk
//   - Operators: cancels, lookups of open transactions, snapshots, consumers of the change feed, and competing
//     restores, after which the clients use the restored rows
//
// By mode:
//   - healthy. Share: 10%. Events: none. Checked: everything; no outcome but DEADLOCK may be unrequested.
//   - planned. Share: 20%. Events: draining, replica moves, wall-clock steps of up to a year, overload, uneven CPUs,
//     clients that leave a healthy node. Checked: the same, but a transaction without locks may get OVERLOADED.
//   - faults. Share: 50%. Events: also delays, link resets with loss, one-way cuts, a wrong MTU, partitions of nodes or
//     zones, client disconnects, clients that take a running node for failed, pauses, crashes, power loss of all nodes,
//     starved and flapping nodes, and empty, old, slow or stalled disks. Checked: everything.
//   - unreliable. Share: 20%. Events: also duplication and reordering within a link, by up to 2 s, which the real
//     transport never does. Checked: safety; the final checks follow a reset of all links.
//
// Faults overlap. Many start just after a pin, fence, abort, prepare, early release, resume, cancel or leader change,
// on the node where it happened or on the transaction's coordinator. A crash loses a random suffix of the unsynced Raft
// log, of the event log and of the frames in flight. At most one disk at a time is empty or old, as replication
// assumes. Other faults give one replica of every shard latent damage at once, or remove a majority of the disks for a
// while, during which no shard may serve.
//
// # The oracle
//
// The oracle sees each lock event at its true time, whether or not its record becomes durable, and keeps its own
// wait-for graph. It shares no logic with the lock table, the detector or verify, and relies on no pin, fence or lease.
//
// Promise and check:
//   - P1, P4: at each abort, every wait and conflicting grant of the cycle exists, and no member has a lower priority
//     or is younger than the victim.
//   - P2: those records are durable at the abort, and the abort record before the client hears DEADLOCK. A handover or
//     rotation restates exactly the table. Every stored certificate passes deadlocks check.
//   - P3: no cycle, and no lock of its victim, lasts for 2 s without a fault.
//   - P5: every write has a unique value. A read returns nothing older than a commit that was known before the call.
//     Commits are atomic, and serializable in the order of their calls and lock points. None follows a successful
//     operator cancel. Only a caller that accepts provisional values may read a write that does not commit, and only
//     from the leader's epoch that released it.
//   - P6: no grant conflicts with a holder, and no replaced leader grants.
//   - P7: no row of a victim is granted while the victim holds a lock on any shard. A crashed leader's locks count
//     until the next epoch opens.
//   - P8, P9: the client's own request, a recorded abort or a recent fault explains each outcome. No victim commits,
//     and no no-wait call conflicts with a transaction that had ended.
//   - Edge chasing: before each abort, a probe was delivered whose path is that cycle, or its last segment.
//   - Message bound: an interval without faults has at most 50 detector messages per granted row, plus 8 per member of
//     each victim's cycle. Runs with periodic repair are exempt.
//
// After the last fault has healed, every call must end and a final read must see every commit. Then all lock, pin,
// fence, prepare and decision tables must become empty on every replica.
//
// For P3 and P9, a fault counts for 2 s after its end, and only if it hit the transaction's coordinator, the leader or
// two voters of one of its shards, or a voter of one without a leader. verify must also pass. It gets the surviving
// records of every fourth run, except in the unreliable mode. Where a clock step may outlast a restart, it may leave
// something unverified. A history has no lookups, so verify gets one that ends an open transaction as that client's
// cancel.
//
// Two runs in five also take snapshots. No chain of conflicts and real time may lead from a commit that a snapshot
// lacks to one that it must have. Without a fault, a snapshot may fail only if it was abandoned or refused as overload,
// or if all replicas of a shard have moved.
//
// A third of the runs have consumers of the change feed, which start from snapshots, pause, and restart from their
// cursors on any node.
//
// Finding and check:
//   - Feed safety: each committed write is either in the snapshot or a change, once and in its row's order, and no
//     other change exists. A transaction has one timestamp, above every earlier resolved one, and not below that of a
//     write that it read. No restore of a row breaks its minimum. A request has a record exactly if it has its writes.
//   - Feed progress: without a fault, the resolved timestamp advances at least every 2 s, and in the healthy mode lags
//     by no more. A cursor expires only if its consumer has not read the shard for the retention, or each voter lacks its
//     entry because of a copy, damage, or a retained log beyond its share.
//
// A finding that has the trigger of a known issue fails its run like any other, and simulate says that it matches one.
// go test shows such a random run as an expected failure.
//
// # Coverage
//
// The summary counts each kind of fault, each outcome, and races such as "pin: deferred a cancel or timeout" and
// "handover: fence moved". It also counts the replies that only a rare branch sends, and each pair of events that met
// in one transaction, such as "pair: resumed + fenced". go test, and simulate with 1,000 or more runs, fail if a
// counter stays at zero.
//
// # Searching for bad graphs
//
// Each run forms one wait-for graph on 5 nodes with the default configuration, under the same oracle. A case has:
//
// Part and range:
//   - Shape: random, layered, a ring of shared rows, a ladder or a star; up to 1,000 members on 1-64 shards, with or
//     without cycles
//   - Chain: none, or 20-300 members that wait for the group, that the group waits for, or both
//   - Requests: any share of upgrades; shared requests, cancels and timeouts; at once or over up to 1 s
//   - Order: waits and ages each in the direction of the edges, against it, or at random
//   - Faults: 0-4 of any kind, during detection
//
// For each shape, with and without faults, the search keeps the case closest to the message bound and the one with the
// longest cycle lifetime. Four in five later runs are mutations of these, and the summary lists them. The result
// depends on the seed and the run count, not on --workers.
//
// # Overload
//
// A flood of transactions locks two of 10 million rows each, and writes or reads them. Beside it run two-member cycles
// and small bystander transactions, in classes of their own. A first cluster measures the capacity: the best goodput of
// any fixed number of clients. A second gets a quarter of that, then --load-percent of it for --seconds, and then a
// quarter again. Arrivals do not wait for earlier transactions. The clients run the Go client's admission credits,
// unless --no-credits is set. --client-stall-ms pauses that of the flood with its backlog.
//
// By --limit:
//   - disks. What runs out: every node's disk. With --reads, every read misses the cache.
//   - shard. What runs out: the disks of one shard's replicas. All disks are equal, and the flood uses only that shard.
//   - link. What runs out: one node's network interface, in both directions, for peers and clients.
//   - cpu. What runs out: all event loops.
//   - row. What runs out: one row, which every transaction of the flood locks first.
//
// The resource is sized for about --target-rate transactions a second, so that a run takes seconds. --help lists the
// other parameters.
//
// Resource and model:
//   - Disk: one queue, limited in bytes and in operations, for log syncs, event records, row reads, checkpoints and
//     compactions. The last two follow the production policy, and their unwritten bytes are debt. Rows do not compress.
//     The log's limit is 8 s of the disk's bandwidth.
//   - Link: equal shares for the connections that have data.
//   - CPU: a cost for each input, and for each byte that a loop receives or sends.
//   - Memory: queued input and output, calls in progress, Raft entries, rows without a checkpoint, and open
//     transactions.
//
// A run fails if the oracle finds a violation, or if:
//
//   - a shard holds an election, except for a move of the balancer, or copies a replica, also while the capacity is
//     measured;
//   - a node's memory exceeds 2 GiB, or its Raft log its limit;
//   - goodput is below 85% of both the capacity and the offered rate, and for reads on a link also below the rate that
//     fills it. Writes that a disk has only deferred count against it;
//   - the backlog drains at less than that rate, or 5 s later a class still has over twice its earlier median latency,
//     plus the time of two background writes. If disks limit writes, a control run may excuse either: the capacity over
//     as long a time is lower, or the normal load alone reaches that latency.
//
// About one random case in a hundred still fails; docs/limits.md lists the kinds. measure-overload.sh runs such cases
// on real processes.
//
// # Large clusters
//
// simulate scale runs gollard on up to 1,000 small machines from a cold start. Then ten leaders lose power, one pauses,
// the cluster and its clients are split in halves for 4 s, and ten leaders send 150 ms late. The oracle and verify
// check every promise, and the slow nodes excuse nothing. --steal-percent 65 adds the changing steal time of shared
// hosts, and --stall-ms their stalls. It prints each phase's commit rate and cycle lifetimes, and the packets per
// commit.
//
//	go run ./cmd/edgechase simulate scale --timeline --nodes 50 --shards 20 --rate 6000 --faulty-nodes 1  # 2 minutes
//	go run ./cmd/edgechase simulate scale --timeline --shards 40 --rate 12000 --faults partition,slow      # 1,000 nodes; 5 minutes, 10 GB
//	GOMEMLIMIT=48GiB go run ./cmd/edgechase simulate scale --timeline                                     # 1,000 nodes at peak; over an hour
//
// One run of the last command passes, with 4.4 million commits. The longest cycle that no fault excuses takes 1.26 s,
// just after the heal. With --shards 40 --rate 12000 and all four faults, seeds 9301 to 9303 pass at 1c38a0b, with 1.0
// to 1.8 s.
//
// At that size few messages share a packet, so packets are the main cost. Each machine passes them through one queue,
// like an overlay network's tunnel, which takes --packet-us for each. The default keeps a leader about 70% busy at 300
// transactions a second per shard. A run keeps about 9 kB per transaction. A lower rate on slower machines is a harder
// case, because elections and heals take as many packets at any rate. Relays and dials are not part of this model.
//
// Two tests also take a node count. The first runs the engines under random faults. The second runs the production
// transport on a simulated clock and network, where dials take seconds and slow each other down, through a cold start
// and a half-and-half partition.
//
//	go test ./internal/harness/sim -run LargeCluster -nodes 1000
//	go test ./internal/server/transport -run LargeCluster -nodes 1000
//
// # Scripted races
//
// The files internal/harness/sim/*_races_test.go force known interleavings by withholding chosen messages. The oracle
// and verify check each of them too. Add -script-seeds 50 to vary the latencies further, or -script-trace to see the
// messages.
//
// TestRace and interleaving:
//   - 01: a member cancels or times out between its pin and the decision.
//   - 02: an expired attempt's pin reply, or a duplicate of its unpin, arrives during the retry.
//   - 03: the resolver is paused after its last pin; a pinned leader loses its term, or is drained.
//   - 04: one of the victim's shards loses its quorum after the decision, and another changes leader.
//   - 05: the victim is on two cycles, and one has an unreachable member.
//   - 06: one writer closes a cycle with each of 300 readers.
//   - 07: 300 holders of a shared lock all upgrade.
//   - 08: a probe is lost while the origin's other readers leave.
//   - 09: repair probes cross a ring of 300 during its trace.
//   - 10: a cycle contains a shorter one with another victim.
//   - 11: the leader has not synced a committed entry, and a follower's disk is rolled back.
//   - 12: all nodes lose power with a prepared transaction and fences.
//   - 13: a fenced transaction survives, and its earlier fence request arrives after the next.
//   - 14: a new leader is asked about a victim's locks during the old leader's lease.
//
// # Seeded bugs
//
// A build with the tag seededbugs contains deliberate bugs, and EDGECHASE_SEEDED_BUG selects one. Other builds contain
// none. The test requires that verify reports each under its promise, that the oracle fails too, and that the same seed
// passes without the bug.
//
//	go test -tags seededbugs -run SeededBugs ./internal/harness/sim
//	EDGECHASE_SEEDED_BUG=no-pin go run -tags seededbugs ./cmd/edgechase simulate --runs 100
//
// verify also reports each on real processes. Add the bug's flags, and use a new directory for each run. A run with a
// bug may never complete, hence the short timeout.
//
//	go build -tags seededbugs -o edgechase-seeded ./cmd/edgechase
//	EDGECHASE_SEEDED_BUG=missing-record ./edgechase-seeded chaos --data-dir seeded1 --nodes 3 --shards 16 \
//	    --rate 1000 --duration 6s --completion-timeout 20s --faults pause
//
// By promise:
//   - P1. Bug: no-pin. Further or different flags: --workload timeout-races.
//   - P2. Bug: missing-record.
//   - P3. Bug: dropped-probes.
//   - P4. Bug: two-victims. Further or different flags: --workload upgrades.
//   - P5. Bug: ack-before-sync. Further or different flags: --faults kill-all --fault-duration 500ms --rate 5000
//     --duration 15s.
//   - P5. Bug: lost-write.
//   - P5. Bug: torn-snapshot. Further or different flags: --snapshot-interval 100ms.
//   - P6. Bug: conflicting-grant. Further or different flags: --workload uniform --param rows=10000.
//   - P7. Bug: early-regrant. Further or different flags: --workload upgrades.
//   - P8. Bug: timeout-as-deadlock. Further or different flags: --workload timeout-races.
//   - P8. Bug: unavailable-as-deadlock. Further or different flags: --faults partition --overlap --fault-duration 12s
//     --duration 20s.
//   - P9. Bug: slow-txn-killed. Further or different flags: --workload slow-holders --param hold=5s.
//
// The rules of reclaim and resume need rare interleavings, so scripts detect their bugs: no-intent,
// trust-restarted-witness, reclaim-granted-row, reclaim-from-any-epoch, reclaim-revoked, reclaim-after-lookup,
// reclaim-after-commit, reclaim-after-cut, ignore-lease-extension, obey-old-owner, resume-skips-vote,
// ignore-proposed-witnesses, lookup-aborts-staged, replaced-resume-releases, fence-revokes-survivor and
// unconfirmed-cancel. Runs with recoveries detect hide-loss and seal-only-source. Scripts also detect
// abort-forgotten-commit, reclaim-after-recovery, lost-delta, doubled-delta, ignore-pending-deltas, hidden-delta,
// snapshot-takes-sum, cancel-delegated-call, pass-behind-later-holder, pass-without-floor, no-refusal,
// unconsumed-token, token-with-old-log, repeat-committed-steps, resume-released-read, commit-before-predecessor and
// reclaim-staged-read. Random runs detect no-commit-hold, hidden-early-write, early-read-only-vote, reclaim-lost-read,
// keep-tried-locks, unconverted-writer, queued-writer-stays, scan-before-apply and reclaim-under-prefix. A simulated
// scan is recorded as a read of every key of the run in its range, so a phantom is a wrong read for the oracle and for
// verify. Only the oracle detects hold-without-recall, accept-late-delegation, unbounded-staging-depth, no-probe,
// provisional-for-all and load-canceled-restore, which leave no records. internal/base/seededbug describes each.
package sim
