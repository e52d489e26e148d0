# Bugs found by checkers and fault tests

| Symptom | Cause | Found by | Fix |
|---|---|---|---|
| A cycle could stay undetected after a link reset | A probe sent to a stale cached location went on to the coordinator over a link whose resets its source does not see | Independent review against the model | The probe returns to its source, which sends it to the coordinator |
| A cycle among healthy shards could starve | A resolution that could never get its fence pinned the victim's wait again each time its pin expired | Independent review against the model | A wait whose decision is deferred refuses pins for other victims |
| A transaction hung with its locks after a lost grant reply | The repeated reply to a queued request had no row, and was ignored | Independent review against the model | The granted key count is also set after a wait |
| The `upgrades` workload hung after a fault | A retried upgrader skipped the barrier and blocked a member for which the readers waited at the barrier; the store saw no cycle, correctly | `chaos --workload upgrades --overlap` | The workload's shared lock has a timeout |
| Two leaders in one term, or a lost commit, after two disk losses in turn | The two recovery reports were taken at different times, and both could miss a decision | Spin, `spec/recovery.pml` | A second round of queries |
| A vote from a restored backup could be granted again | A joining replica kept its stored vote | Review, confirmed by Spin | It always overwrites the vote |
| Committed entries were lost when a disk failed just after a shard shrank to two replicas | The removal committed on the leader and the removed voter, which then deleted its copy | `TestRandomFaults` in `internal/engine/replication` | That voter's acknowledgments do not count toward its removal |
| A shard elected no leader after restarts during a promotion | The recovery floor came from a learner, which cannot campaign | `TestRandomFaults` in `internal/engine/replication` | Only committed voters set the floor; proposals wait for a membership entry |
| A recovered replica could miss a term or a committed entry | Its witnesses report at different times, and a leader may commit before its own sync | Spin model of recovery | A second round of queries |
| After one changed byte in Pebble's manifest, the row store opened without an error and without its rows | Pebble treats a damaged manifest record as a torn write | `TestDamageIsReportedAndNeverRead` | Checkpoints are numbered, and start-up compares the last number with a separate file |
| A damaged SSTable stopped the node with a plain I/O error, which does not trigger quarantine | Pebble's statistics task can find the damage during `Open`, and a later read does not raise the corruption event again | `TestDamageIsReportedAndNeverRead`, under CPU load | Every fatal error is classified, not only those from the event |
| At 4x overload: 389 elections, and 70% of transactions ended as UNAVAILABLE or LOCK_LOST | Event loop iterations grew geometrically, so overload was detected after seconds, and each idle moment reset the detector | Overload run with nodes pinned to four cores | Bound each iteration to 2 ms of input; leaky onset budget (overload.md) |
| Cycles of 24 to 48 members outlived 2 s in the backlog after a fault | CPU saturation, not the harness as first guessed: the code of that time shows it in 2 of 4 runs on 3 cores and in none on 9, and in 3 of 4 on 3 cores with the new harness | `chaos --overlap` | Reduced, not removed: 1 of 4 such runs of dd70e14 had two cycles of 2.0 to 2.1 s. P3 assumes spare CPU ([local-cluster-and-chaos.md](local-cluster-and-chaos.md)) |
| Without a fault, 300 readers of one 1 MiB row all ended as LOCK_LOST, and so did other clients on the loop | One release granted every reader in one iteration; copying 300 MiB of replies outlasted the election timeout | Independent check, at the documented limits | Each loop paces replies above 1 KiB (independent-check.md) |
| Without a fault, 400 simultaneous 1 MiB commits on one shard aborted every transaction in the cluster | Nothing limited the commits of admitted transactions: peer queues overflowed, links reset and heartbeats were late | Independent check, at the documented limits | A 2 MiB window per coordinator for commits above 1 KiB (independent-check.md) |
| A restarted node of a local cluster exited with "address already in use" | The port range lay within that machine's ephemeral range | `chaos` on another machine | Ports come from 10000 to 15999 |
| 1,117 transactions ended as `UNAVAILABLE` on a healthy node (P9) | gRPC's keepalive compares wall clock readings, and closed a busy client connection 10 s after the node's clock was stepped back | `verify` on 9 machines with clock steps | The gateway counts silent checks itself |
| 100 rollbacks of 10,000 locks each caused a failover (P9) | One loop iteration freed all their rows | Independent check at the documented limits | Large releases are queued, one per loop round |
| Two leaders in one term, one with an empty shard | The wiped initial nodes of a shard that had moved took it for a new group | Reasoning, then a scripted test | After the node list has changed, all nodes are witnesses of an empty group |
| A wiped former member recovers forever | It queried only the shard's initial nodes, which were gone | Scripted test | It also queries one other node per tick |
| SIGTERM aborts the holders of a lock table above 8 MiB, with exit status 0 | The drain ended after 1 s without a handover | Reading; now an end-to-end test | Wait while a follower would accept the shard; a timeout is an error |
| `verify` reported false P1, P2 and P6 violations after a forward clock step and a restart of all nodes | The hybrid logical clock restarted from the wall clock, so new records were ordered before old ones | `simulate`: `verify` disagreed with the oracle | A node continues from the last timestamp in its event log |
| `verify` reported a false P9 violation when a shard lost its quorum after a replica move | It knew replicas only from leaderships and certificates, and a new voter had neither | `simulate`: `verify` disagreed with the oracle in 1 of 180,000 runs | `table_open` and `table_close` list the voters |
| A node took 18 s to start and had 3 GB resident without load | `make` clears the whole huge-page reservation if its first page was used before | Repeated starts on separate machines | The reservation and the ballast are allocated without clearing |
| With a full disk and few writes, a node kept its leaderships, and deadlocks on its shards were never broken | Pins wait for the event log. Only a stall of the Raft log, which is preallocated, made a leader step down | Review, then a scripted test | A stalled event log counts as a stalled disk |
| A cycle was never detected after a long one-way cut | A shard forgot a transaction whose coordinator it had expired, and queued its repeated request as a new one. The late first grant then gave the transaction a second wait | `simulate`: the oracle, in 1 of 444,000 seeds | A shard remembers expired transactions and answers `LOCK_LOST` |
| Rings of 288 to 963 members lived up to 6.8 s after a node returned (P3) | Leaders move back over several seconds. Each move dropped the shard's ranks and path segments, and repairs overtook the probe queued for it, so the search restarted | `chaos --workload rings` | The table image carries `deadlock.SearchState` (a scripted 1,000-ring fails 8 of 20 seeds instead of 20), and queued detector messages precede repairs (0 of 20) |
| A canceled transaction stayed open on its coordinator forever | After a lost wait it asked again under a new request number; the shard answered its withdrawal with the old number | Simulation | A withdrawal of a later request is answered under its own number |
| Healthy leaders lost their terms, and transactions their locks, when another node returned from a pause or partition (P9, P3) | Each delayed heartbeat response triggered a full append; the bursts of hundreds of megabytes stalled the event loops | `chaos` | One response per follower and tick reaches the Raft library |
| A transaction begun just after a heal could end as `LOCK_LOST` at the next sweep | Liveness queries from before its arrival counted against it | Review, then a unit test | A transaction is expired no earlier than its second sweep |
| On 1,000 machines, 34 nodes lost most of their links and did not recover (P3, P9) | Leader searches and announcements opened links to all nodes, and each stalled link dialed every 100 ms | `verify` on the 1,000-machine run | Searches, announcements and redials are bounded ([many-nodes.md](many-nodes.md)) |
| Under overload with retries, cycles of up to 50 members lived up to 3 s | Every probe hop waited behind the client calls in the same inbox | `verify` (P3), at 360,000 txn/s on 8 cores | Client calls have their own queue and time slice ([overload.md](overload.md)) |
| Rings of 469 to 955 members lived 2.0 to 3.0 s after faults (P3) | A probe visited every member in sequence, and a hop took 3 ms in the backlog | `chaos --workload rings --overlap` | Probes jump over segments that earlier probes visited (resolution.md) |
| The row store's power-loss test hung in about 1 run of 45 | Test harness: Pebble's in-memory file system deadlocks when `Link` overlaps `CrashClone` | Repeated `go test`, then goroutine dumps | The test serializes the two; its crash points and assertions are unchanged |
| On 100 saturated machines, one node heard nothing from two peers for seconds without a link reset (P3, P9) | With a round trip above 300 ms, overlapping redials replaced each other before any data arrived, and each replacement restarted the timeout | `verify`, then a transport test with a slow proxy that shows the same symptom | A dial is abandoned once its link has made progress ([many-nodes.md](many-nodes.md)) |
| systemd did not restart a crashed node | A Go crash exits with status 2, which the unit reserved for a bad configuration | SIGSEGV to the unit under systemd | A crash ends with SIGABRT ([systemd.md](systemd.md)) |
| A transaction older than an hour was forgotten at once when its coordinator expired, so its repeated request was granted as a new one | The hour of retention counted from its arrival | Review, then a unit test | It counts from the coordinator's silence |
| After a forward clock step, commit records never expired, and each outcome lookup scanned all of them | The hybrid clock stood still, and expiry used only the wall clock | Review, then a unit test | It advances at half speed, and buckets also expire by monotonic time ([bounds-audit.md](bounds-audit.md)) |
| `verify` reported cycles of 24 hours and excused real delays after a restart with a wrong clock | It trusted each process's first wall time | Runs on separate machines | Offsets from causal order, or unverified ([check-review.md](check-review.md)) |
| `verify` passed runs with a cycle that was never broken | The blocked cluster wrote its last record during a fault, which then excused the cycle although it healed | The simulator's oracle, with `dropped-probes` | Only a fault that never ends excuses it |
| Eight seconds of 256 KiB commits grew a node to 5.4 GB | Only the count of open transactions bounded the commit window's queue | Audit of bounds, then a client program | New transactions are refused behind 64 MiB |
| Without a fault, 10,000 upgraders of one row all ended as `LOCK_LOST` (P9); with early syncs, 3,000 could | Each arrival visited all upgraders, and each early sync all holders, so the loop missed its heartbeats | Review of the early sync, then `bench` and `verify` | Upgraders beyond 16 wait for the periodic check; no early sync above 8 holders |
| Cycles lasted 3.7 to 6.8 s while one disk was slow, frozen or full (P3) | Pins wait for the leader's event log, and only a 5 s stall ended a leadership | Runs on separate machines, then `verify` with the fault undeclared | The leader hands over to a faster replica ([slow-disks.md](slow-disks.md)) |
| 59 cycles lived up to 2.6 s after a full disk (P3) | Injector: a signal interrupted its answer to an intercepted write, which stalled the event log of a second, undeclared node until that node was killed | `chaos`, seed 33; in a stress test 14 interrupted answers left 14 of 32 writers blocked | The answer is retried (0 of 32); the faults and checks are unchanged |
| On 1,000 machines, three leaders could open no further links, and one was starved by its host (P3, P9) | Not established; redials probably kept the tunnel setup of that network congested | `verify` on the second 1,000-machine run | **Open** ([many-nodes.md](many-nodes.md)) |
| `verify` reported a cycle of 57 minutes in a simulated run | It aged a carried wait, whose own record was in a torn tail, by the difference of two hybrid timestamps across a clock step | `simulate`: `verify` disagreed with the oracle in 1 of 180,000 runs | The wait starts no earlier than the last record of its table |
| Ten rings lived up to 2.7 s after faults (P3); those listed had 646 to 933 members | A ring took half as many sequential hops as it had members, at up to 5 ms each in the backlog | `chaos --workload rings --overlap`, seed 24, at 54e7d06 | Jumps nest ([long-cycles.md](long-cycles.md)) |
| A ring took up to 3.7 s after many of its members had been replaced | Stale nested jumps caused repeated launches, and a shard that refused a pin did not retry | Independent review of bbbd41e, with `deadlocktest` | Stale jumps are deleted and rebuilt in parallel ([long-cycles.md](long-cycles.md#what-review-found)) |
| `status` reported shards as unavailable during planned leader moves | No node serves a shard for tens of milliseconds of a move | Two independent checks | It queries again after 200 ms if every node answered |
| A node did not start after `corrupt-disk`, 56 minutes into a soak | Pebble's options file has no checksum, and a changed byte in one of two checked names is a plain error. The unit test sampled eight offsets. | `chaos`, seed 41, at b02381d | The file is removed before each start |
| When an empty node joined at peak, two healthy nodes lost 15 shards (P9) | Two event loops stalled for over 600 ms, probably beside up to 20 snapshot exports each | Independent check of ad744dd | Exports are limited ([replica-recovery.md](replica-recovery.md#snapshot-exports-that-stalled-their-senders)) |
| `status` exits with 1 for a lagging replica just after a planned leader move | A new leader learns only at a later tick that its followers are current | The same check | **Open** |
| `verify` reported P2 violations on a starved host: a `DEADLOCK` error named a garbled certificate | The strings in an `AsyncTxn`'s error pointed into the pipeline's reused buffer, also in the first release. Reading the store and `verify` for a cause found nothing; the finding's text named it at once. | `dense-60000-on-1000` (103 findings) and a soak (56) | A failure reply is decoded into its own memory |
