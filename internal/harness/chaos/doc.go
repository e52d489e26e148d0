// Package chaos runs a local cluster under load, injects seeded faults into its
// processes, links and disks, and checks the records with package verify.
//
// # Options
//
//   - Each of the --faults is injected once, in random order, before any repeats. all leaves out kill-zone,
//     partition-zone, stop, slow-dial, the write faults and the slow nodes.
//   - --seed selects the load and each fault's kind, nodes and duration. Thread and network timing still vary.
//   - With a --fault-duration above 10s, faults outlast every default timeout. With --overlap, shards lose their
//     majority, and failover is not measured.
//   - --json prints the fields of verify --json, plus failures, faults, fault_kinds, longest, unexpected_exits and
//     load.
//
// The flags that select and record the load are those of bench. With --trace, faults continue until the trace ends, or
// for --duration if it is given.
//
// --changes adds two consumers of the change feed, and from a fifth of the load on a backup --follow, which is killed
// and restarted every few seconds. Afterwards the middle of the run is restored into a cluster with other shards, and
// two more times are exported. go test -tags seededbugs -run SeededBugs ./internal/harness/chaos shows that these
// checks find seven deliberate bugs.
//
// A binary from go build -tags poison ./cmd/edgechase overwrites each buffer and transaction that it recycles, so a use
// after release fails the checks at once.
//
// scripts/soak.sh run2 "$RANDOM" 1h overlaps all faults under gollard and the contention workloads at once. It needs 8
// cores and 10 GB of disk; docs/limits.md has its results. VALUE_BYTES=1000 ROW_COUNT=500000 FAULTS=all,slow-nodes adds
// 1 KB rows and slow nodes.
//
// # Faults
//
// Name and effect:
//   - kill: SIGKILL and restart of one node; one time in six, of all nodes.
//   - kill-all: SIGKILL and restart of all nodes.
//   - kill-zone: SIGKILL and restart of all nodes of one zone. It needs --zones with three or more zones.
//   - kill-two: SIGKILL and restart of two nodes. With --replicas 5, all shards must keep serving. It and the next two
//     must be named.
//   - restart-beside-dead: SIGKILL of one node. Another gets kill, empty-disk or old-disk: 15 s later, or sooner with
//     --replicas 5. All shards must serve again before the first returns.
//   - empty-two-disks: two nodes restart without their data directories. It needs --replicas 5.
//   - stop: SIGTERM and restart of one node. The report has the time until its exit. Without --overlap, verify gets no
//     entry for it, and infers only the downtime.
//   - pause: SIGSTOP and SIGCONT of one node.
//   - partition: a minority of the nodes is cut off from the rest.
//   - partition-zone: one zone is cut off from the other nodes. It needs three or more --zones.
//   - one-way-partition: one node cannot send to the others, or cannot receive from them.
//   - partial-partition: two nodes are cut off from each other, and both reach the rest.
//   - black-hole: what one node sends, receives, or both, loses every write above 1,460 or 8,960 bytes, as with a wrong
//     MTU. It is not part of all.
//   - cut-link: the link between two nodes is cut, in one or both directions; one time in three, up to seven nodes stay
//     connected only in a line. Without --overlap, any election fails the run, and verify excuses nothing.
//   - slow-dial: for the whole run, the first packet between two nodes takes 500 ms, plus 100 ms for each other such
//     packet at either node. Each fault makes that apply again to pairs that were silent for 3 s. verify excuses
//     nothing. It allows at most 64 nodes.
//   - empty-disk: one node restarts without its data directory.
//   - old-disk: one node restarts with an earlier copy of its data directory. Taking the copy is an extra kill.
//   - corrupt-disk: one node restarts with an inverted byte in up to three files of its Raft log or row store.
//   - latent-damage: all nodes restart, each with an inverted byte in its manifest and in up to three tables and three
//     value files, of other shards than on its peers. The round ends when the scrubs have found the damage and it is
//     repaired. Tables exist once the nodes have run for 15-40 s, so use a --fault-interval that long.
//   - client-pause: the load generator is suspended, for at most half of timers.session. It must be named, and excuses
//     nothing.
//   - client-kill: a client process that holds locks is killed or suspended. Its locks must be released within
//     timers.session + timers.unavailable.
//
// The next fault waits until every shard serves and every replica has caught up. After corrupt-disk and latent-damage
// it also waits for a complete scrub, which takes minutes on a large store. One disk fault in three is followed by
// another kill within 500 ms of the restart. Disk faults need at least three nodes.
//
// Partitions use one loopback proxy per ordered pair of nodes. A cut link gives no error: its data stops, as it does
// when packets are dropped. At the heal, the seed decides whether that data arrives late or is lost with its
// connection. Clients reach every node throughout. In a large cluster, only nodes 1 to 12 are cut off, unless slow-dial
// is listed.
//
// A killed process keeps its unsynced writes in the page cache, so this command does not test power loss. Nor does it
// inject clock steps.
//
// # Write faults
//
// These must be named, as in --faults all,slow-disk, and need Linux 5.8 and three nodes. With any of them, a seccomp
// filter passes every node's pwrite, fsync and fdatasync calls through the chaos process.
//
// Name and effect on one running node:
//   - slow-disk: each of those calls takes 450 ms longer.
//   - stalled-disk: they block until the heal.
//   - stalled-rows, stalled-row-syncs: only those for rows/ block, as on a frozen volume; or only its syncs, as on a
//     hung device.
//   - full-disk: writes to the Raft log and the event log fail with ENOSPC.
//
// Without --overlap, one that is shorter than timers.disk_stall is left out of the fault schedule. verify then excuses
// no late cycle and no lost lock.
//
// # Slow nodes
//
// --faults slow-nodes selects all of these. They need three nodes, and the first three pass all client traffic through
// the chaos process.
//
// Name and effect on one node:
//   - slow-sends: all that it sends arrives --slow-delay (150 ms) late.
//   - slow-round-trip: so does all that it receives.
//   - slow-link: it has --slow-mbit-s (50) in each direction.
//   - slow-cpu: it runs for about 10 ms of each 100.
//   - flapping: it alternates between running and a pause, for about 700 ms each.
//
// verify excuses only the pauses of flapping. For these faults and slow-disk, the report compares the p99 of short
// cycles and of transactions from 3 s on with that before the first fault. Their failover time is the time until the
// node leads nothing.
//
// uneven-cpu must be named. It takes 30-70% of one node's time in pauses of a few milliseconds, as a busy hypervisor
// does, and verify excuses nothing for it.
//
// # Measured times
//
// The report has the longest of these times for each kind of fault. They depend on the machine, and do not fail the
// run.
//
// By time:
//   - Failover. From: the fault's start. Until: every shard that kept a majority serves again; polled every 20 ms, with
//     a warning above 2 s.
//   - Throughput recovery. From: the fault's start. Until: the end of the first 250 ms interval from which commits
//     reach 95% of the run's mean rate, both in it and over 1 s.
//   - Replica recovery. From: the fault's end. Until: every shard serves and every replica has caught up.
//
// It also lists, for each fault, how many open and committing attempts were lost (survival in the report).
//
// The limits that verify enforces are wall-clock times. A machine without spare cores can therefore violate P3 or P9.
// So can a virtual machine with high steal time, so record /proc/stat during a long run.
//
// # Files of a run
//
// Path and content:
//   - faults.jsonl: each fault's kind, nodes, start and end. client-kill, client-pause and short write faults are left
//     out, because they must not affect the load.
//   - load.history: every call and reply of the load.
//   - backup/, restore.history: with --changes: the archive, and its rows at three times. Give verify this history too.
//   - node<i>/, node<i>.log: a node's data and output.
//   - node<i>.yaml: its configuration, with its peers behind proxies.
//   - archive/: event logs that were moved aside before a disk fault.
//
// # Capped disks and links
//
// Flags and effect on each node:
//   - --disk-mib-s, --disk-iops: both logs, checkpoints, compactions, the scrub and the row store's reads share one
//     FIFO queue, so a large write delays every sync behind it. There is no page cache: every read is charged. node and
//     cluster up also take the disk's flags.
//   - --disk-read-latency, --disk-queue-depth: each read of the row store takes at least this long, and at most this
//     many are in flight.
//   - --link-mbit-s: all peer and client connections share one queue in each direction. It needs the loopback address
//     127.0.0.2, which Linux has.
//   - --link-round-trip: delays the same connections by half of it in each direction.
//   - --disk-cap-nodes, --link-cap-nodes: cap or delay only the listed node IDs.
//
// scripts/measure-overload.sh overloads a disk, a link, a CPU or a row, beside cycles and small transactions, and
// applies the simulator's checks. It prints one line per case, with the p99 of commit calls for that of admitted
// transactions. A case takes about a minute.
//
//	scripts/measure-overload.sh --list
//	scripts/measure-overload.sh "$RANDOM" 'link-*'
package chaos
