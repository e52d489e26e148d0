# Local clusters and fault injection

The promises must be checked on the ordinary binary, by a user without root, while other clusters and tests run on the
same machine.

## Partitions

| Option | Verdict |
|---|---|
| Network namespaces or packet filters | Real packet loss, but needs privileges and Linux. Not built. |
| A switch in the transport | A test hook in production code, and it would bypass the reconnection logic under test. Not built. |
| One proxy per node | Cannot tell who dialed without parsing the handshake, which TLS hides. Not built. |
| One proxy per ordered pair, one `cluster.yaml` per node | Chosen. Only links of nodes 1 to 12 are proxied, so 200 nodes need 4,644 listeners and not 39,800. |

A proxy must not drop bytes from the middle of a stream, which TCP never does. It stops forwarding, and at the heal either
delivers late or resets the connection. One difference from packet loss remains: a dial into a cut link completes, and
then hears nothing.

### Wrong guess: the load can share a process with the proxies

The first version called the load generator in process. Seed 9 then had 11 cycles of 24 to 48 members that lived 2.1 to
3.5 s, all during the backlog after one fault, in a run whose load generator was up to 411 ms behind its schedule. The
proxies' goroutines queued with the load's. Two clusters side by side (6,000 txn/s, 8% closing a cycle, `kill-all`;
one run each, on 32 cores at a load average of 45 to 55) gave these lifetimes of cycles that no fault affected:

| Load generator | No proxies, p50 / p99 | Proxies, p50 / p99 |
|---|---|---|
| In the `chaos` process | 31 / 346 ms | 68 / 511 ms |
| In its own process | 15 / 160 ms | 23 / 142 ms |

Only the columns of one row are comparable: the rows are from different commits and minutes. The load now runs in its own
process, and seed 9 passed with it.

### Wrong guess: the harness caused that failure

The original command was not recorded, so this one stood in for it, with 5 nodes and 400 shards:
`chaos --overlap --faults kill-all,partition --rate 9000 --param cycle_share=0.08 --duration 15s`. For seeds 9 to 12, all
rows ran at the same time, each on its own cores, which held its nodes, proxies and load. For seeds 9 to 16, the first four
also ran in turn on 8 cores that other work kept unevenly busy.

| Code | Own cores | Failed runs of 4 | Late cycles | Longest unaffected cycle per run, s | Shared cores: failed runs of 8, late cycles |
|---|---|---|---|---|---|
| 6fb4624, with the load in the `chaos` process | 3 | 2 | 67 | 1.4 to 3.1 | 3, 291 |
| Plus only the separate load process (6d2ebaa) | 3 | 3 | 8 | 1.3 to 2.2 | 2, 1,886 |
| Plus only the client queue (2f342bd) | 3 | 2 | 4 | 1.0 to 2.1 | 1, 1 |
| Plus only the fix for overlapping redials (from 9ac3059) | 3 | 2 | 3 | 1.3 to 2.1 | 3, 26 |
| dd70e14, with all three and probe jumps | 3 | 1 | 2 | 1.0 to 2.1 | |
| 6fb4624 unchanged | 9 | 0 | 0 | 0.4 to 1.0 | |

The symptom returned: most of the listed late cycles on 3 cores had 27 to 50 members and lasted 2.0 to 2.8 s. No single
change removed it, and more cores did. On 3 cores even the median cycle took 70 to 155 ms, against 11 ms in three of the four
runs on 9. The cause is therefore CPU saturation. The runs are too few to rank the three changes.

## Ports

Binding port 0 and closing it gives an ephemeral port, which any outgoing connection can take while its node is down.
Nodes use blocks of four ports from 10000 to 15999 instead, and the parent listens on each block's first port for as long
as it runs, so that concurrent clusters skip the block. The first range, 16384 to 32767, assumed the Linux default;
on a machine with exactly that ephemeral range, a restarted node lost its port after about a minute of faults.

## TLS on loopback

`cluster up` is plaintext unless it gets `--tls`, so that `curl` and example clients work without certificates.
`cluster init` always issues them unless it gets `--insecure`. Clients verify one fixed server name and the node role;
peers also verify the node ID. Verifying host names would require new certificates whenever a node changes its address.

## Damage to table files

Pebble finds a damaged block only when it reads it, so `chaos` could damage a second replica before the first has noticed.
`corrupt-disk` therefore skips table files. In one separate run (3 nodes, TLS, 600,000 rows, one inverted byte in each of
four table files of one node), the node found the damage on its first read, quarantined its storage and restarted empty
without exiting. 12 attempts were retried, and no row was wrong.

## Failed runs on an oversubscribed machine

- **Long rings are bound by hop latency.** At a load average of 60 on 32 cores, a probe took 1.5 to 2 ms per member, and a
  ring of 853 lived 3.4 s, which violates P3. Its first pin came after 3,415 ms and the abort 4 ms later; no fault was
  active. Detection needs one sequential hop per member.
- **The `upgrades` workload hung** at its own barrier; see `bugs.md`. `chaos` waited with it forever, and now has a completion timeout.
- **Lock thrashing outlasts its cause.** `uniform` on 600 rows at 1,000 txn/s under faults accumulated 116,000 open
  transactions, and stayed at about 60 commits/s for the minute after the last fault. Cycles were still broken with a p99
  of 17 ms, and there was no violation. Admission control sees event loop delay and `max_open_transactions`, not contention.

## Soaks on 8-core virtual machines

Each run had a machine to itself, 400 shards, 5 nodes unless noted, and all ten faults. No run violated a promise other than P3 or P9.

| Commit | Seed and load | Minutes | Faults | Victims | Result |
|---|---|---|---|---|---|
| 70876c8 | 22, `gollard` 6,000/s, 5% cycles, overlap | 10 | 188 | 173,228 | pass |
| 70876c8 | 23, `gollard` 5,000/s, TLS, 12 s faults, overlap | 10 | 83 | 13,958 | P3=1, P9=871 |
| 70876c8 | 24, `rings` 3,000/s, overlap | 6.5 | 131 | 6,186 | P3=40, then lost a port |
| 70876c8 | 21, 25 and 26 as below | 12 | 232 | 469,944 | each lost a port |
| 621d0b9 | 21, `gollard` 10,000/s | 10 | 121 | 29,782 | P9=464; longest failover 1,401 ms |
| 621d0b9 | 25, `upgrades` 3,000/s, overlap | 10 | 194 | 637,963 | pass |
| 621d0b9 | 26, `timeout-races` 4,000/s, 9 nodes, overlap | 10 | 216 | 218,791 | pass |
| 621d0b9 | 27, as 22 | 10 | 192 | 175,869 | pass |

**Leader moves starved long rings.** In seed 24, no ring above 250 members was pinned for two seconds while leaders moved
back to their preferred nodes, and 15 were in the next 1.2 s. Hop latency was the first guess, and wrong: each move dropped
the detector's state. With that state moved, 4 minutes of seed 24 passed, and the longest lifetime of an unaffected cycle
fell from 4.9 to 1.6 s.

**A returning node stalled healthy ones.** The P9 violations that were examined came within 5 s after a pause or a partition
ended. Late corruption and a stalled machine were wrong guesses. The Raft library repeats an append of up to 64 KiB for each
heartbeat response of a lagging follower, and the returning node answered seconds of queued heartbeats at once. The first
touch of memory took 4.4 s per GiB on these machines, so the burst stalled event loops past the election timeout. Now one
response per follower and tick reaches the library. Seeds 43, 44, 47 and 48 (7,000 txn/s, TLS, mostly pauses of up to 12 s):

| | Largest growth of one node in 0.8 s, in the first 90 s | Result |
|---|---|---|
| Before, 170 s each | 432 to 678 MiB | 3 of 4 violate P9 |
| After, 90 s each | 130 to 156 MiB | 4 of 4 pass |

## The final soak

Seven runs of 10 minutes, each on its own 8-core machine, with all ten faults. At e800d69, six passed, and seed 24 had 17 rings of 469 to 955
members that lived 2.0 to 3.0 s in the backlog after a fault. Probes then gained jumps ([resolution.md](resolution.md)), and the same seven
commands all passed at 91ed5fa: 70 minutes, 975 faults and 1,226,342 victims.

| Seed and load | Faults | Victims | Note |
|---|---|---|---|
| 21, `gollard` 10,000/s | 124 | 29,817 | Longest failover 1,316 ms |
| 23, `gollard` 5,000/s, TLS, 12 s faults, overlap | 79 | 14,204 | |
| 24, `rings` 3,000/s, overlap | 164 | 10,236 | Longest unaffected ring of 500 or more: 1,278 ms, from 3,091 |
| 125, `upgrades` 3,000/s, overlap | 155 | 638,032 | |
| 126, `timeout-races` 4,000/s, 9 nodes, overlap | 163 | 181,204 | |
| 127, `gollard` 6,000/s, 5% cycles, overlap | 172 | 175,177 | |
| 128, the same with TLS and no overlap | 118 | 177,672 | Longest failover 1,297 ms |

## Runs at 54e7d06

Each ran on its own virtual machine of 8 cores.

| Seed | Load | Minutes | Faults | Victims | Longest unaffected cycle, s | Result |
|---|---|---|---|---|---|---|
| 41 | `gollard` with fenced victims, TLS, all 13 fault kinds | 60 | 677 | 279,384 | 1.35 | Passes; the longest failover took 1.45 s |
| 42 | `gollard` with fenced victims, `--overlap` | 10 | 160 | 138,746 | 0.88 | Passes |
| 125 | `upgrades`, `--overlap` | 10 | 153 | 638,507 | 0.34 | Passes |
| 126 | `timeout-races` on 9 nodes, `--overlap` | 10 | 162 | 149,068 | 0.49 | Passes |
| 24 | `--workload rings --rate 3000 --overlap` | 10 | 161 | 10,226 | **2.68** | **10 P3 violations** |

The three late rings that the report listed had 646 to 933 members. Seed 24 had passed for 8 minutes at e121a5d (1.65 s), so we ran its first
130 s with three commits in turn on two machines. These shorter runs compare the commits, and do not replace the failure.

| Longest unaffected cycle, s | 01f11a8 | 3f339ad | 54e7d06 |
|---|---|---|---|
| The machine that had failed | 1.18, 1.14 | 1.23, 1.01 | 1.24, 1.11 |
| Another | 1.39, 1.62 | 1.30, 1.37 | 1.87 |

They show no clear regression. The failed run's median was 106 ms, against 57 on the same machine later, which suggests a busy host.
The margin for such rings was below 2x in every commit. [long-cycles.md](long-cycles.md) has the cause and the fix.

## Runs with nested jumps

Each had 8 cores of one machine, beside up to three others. The loads are those of the previous section.

| Commit | Seed and load | Minutes | Faults | Victims | Longest unaffected cycle, s | Result |
|---|---|---|---|---|---|---|
| b02381d | 24, 224 and 324, `rings` | 30 | 489 | 31,517 | 0.71, 1.09, 0.75 | Pass |
| | 42, 125 and 126 | 30 | 499 | 1,050,503 | 0.49 | Pass |
| | 41, all 13 fault kinds | 56 of 60 | 684 | 263,504 | 1.28 | **A node did not start** |
| ad744dd | 41 again | 42 | 505 | 196,081 | 1.38 | Passes |
| | 24, `rings` | 10 | 166 | 10,489 | 0.68 | Passes |
| | 43, only `corrupt-disk` | 12 | 163 | 57,675 | 0.12 | Passes |
| | 44, as 42 | 15 | 234 | 211,867 | 0.59 | Passes |
| ac28c11 | 45, as 41 with 3% cycles | 20 | 235 | 139,130 | 1.34 | Passes |
| | 24, `rings` | 10 | 158 | 10,363 | 1.39 | Passes |

The longest failover took 1.49 s. At b02381d, 180,000 simulated runs from seed 3,000,000 had 11.4 million victims and no failure.

The node that did not start had a damaged Pebble options file ([bugs.md](bugs.md)). `chaos` then interrupted its load, so `verify` also reported
seven P9 violations, of which those listed were commits in flight at that instant. The repeat of seed 41 was too short to reach that fault. Instead, the
damaged directory itself was started with the fix. Inverting every byte of every file of a small row store in turn found no other damage that is misreported.
