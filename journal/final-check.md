# The check of the eighth release

**Question.** Do the reproductions of all earlier bugs still pass, does this release open what every earlier one wrote, and does it work outside its checkout?
The check was independent of the code's authors, and ran on commit 26207493. It shared its machine with other work, at a load average of 120-200 on 32 cores.

## After the last fixes

The reproductions and the checks of releases below ran again on e3afc75d, which has the final code of the product. So did the [check of the promises](promise-check.md#the-last-check), on 951c8b2b.

| Check | Result |
|---|---|
| 99 cases of the reproductions | 95 pass, three are the known issues below, and one is the next row. |
| A backlog and a paused client | No violation in five runs. **One, on shared cores, admitted 21,082 transactions during the pause, where the script allows 20,000.** The four on dedicated cores admitted 7,889 to 8,533. It was not traced, and has no test. |
| Uneven machines, three runs on idle cores | 92, 82 and **78%** of the even rate, where 80% is required. It is a known issue. |
| 43 cases of earlier releases, the demo and the installed binary | All pass |
| The README's test command, on a clean clone of 662039bb and two cores | Passes in 32 minutes. Its largest process took 4.2 GB. |

## The reproduction scripts

77 scripts each reproduce one bug on real processes. With their variants, 76 of them make 99 cases. The last one, for uneven machines, needs 16 idle cores and did not run here.

| Result | Cases |
|---|---|
| Passed | 93 |
| Missed a rate or the 2 s limit on the shared cores, and passed on dedicated ones | 3: a backlog after an outage (673 violations, then 0), a hot row after a read (4,129, then 9,994 of 10,000 a second), and parallel cache misses (1.8, then 22.8 in flight) |
| Known issues | 3: `TestSoleVoterRestartsBeforeAnAddedNodeRuns`, `TestProcessEndsAfterSIGTERMWithAFrozenDisk` and `TestUpgradeWithoutAHistoryIDServesBesideALaggingReplica` |

In an earlier run, on 6873e464, a ring of 18,000 members and the repair of lost rows also needed dedicated cores.

The third known issue is new. Its script upgrades from the first release beside a lagging node, and now stops at its set-up, because such shards [wait for `recover`](histories-without-an-id.md).
The upgrade steps warned of that, but it had no row and no test. The script's own bug, unknown outcomes after a replica copy in the first start, is checked by a new variant with an emptied node, which passes.

Four scripts were adapted:

- Two used `--unsafe-force-quorum`, and now run `recover`. Where one left the flags set during a later crash, it repeats the command during that crash and after it.
- Two write to the first two releases, which the new client refuses. They now use the seventh release's client.

The fuzzers, stress programs and fault schedules that had found those bugs also ran once, on 6873e464. 25 of 28 passed, and none found a wrong row or outcome. The other three:

| Report | Cause |
|---|---|
| Canceled calls returned after 1.1 s instead of 0.7 s | Since the fifth release, a cancel waits up to 3 s for its shard. |
| `check-stop` exits with 0 beside two full disks | Those shards have already stopped, and the command counts only shards that the stop would add. |
| A shard served during an unfinished restore of the second release | The program had killed the restore when it had reserved 1 of 24 shards. It passes if it waits for all 24. |

## Data and backups of every release

The seven releases are 300e835, e513714, f518601, 29b3b31, 1c38a0b, b586b751 and 0fdc673b. Each ran four nodes with TLS and 24 shards, under a program built with its own client.
Sixteen workers commit numbered transactions, so a worker's last number determines all its rows, and must lie between its last acknowledged and its last attempted one.
That gives 9,400-11,300 rows, with values from empty to 1 MiB (35-43 of those), keys of 1 KB or with invalid UTF-8, values that begin with the value-file marker, and 2,300-2,900 deleted rows.

After the upgrade, every row was compared through transactions and through `export`, as was each field of ten certificates, and 16 commits were looked up. Both clients then wrote more.
One node was emptied, all were killed, the earlier binary had to refuse a directory, and the rows were compared again without another node.

| Before the upgrade | Releases | Result |
|---|---|---|
| A clean stop | All | Equal |
| SIGKILL of all nodes under load | All | Equal |
| Each release in turn on one cluster, with stops and with kills | All | Equal, with 70 certificates |
| A backup and an export, loaded by `restore` into 7 shards, `import` and `export --input-dir` | 2-7 | Equal |
| A directory of `cluster up`, with its settings, event logs and a history | All | Equal, and `verify` passes |
| One node; an added and a removed node; a forced quorum | 2 and 7 | Equal |
| A node that is far behind, against the upgrade steps | 2 and 7 | Equal. Release 2 needs `recover --accept-data-loss` first. |
| A node that was down while its replicas moved away | 2 and 7 | Equal. Its old copies stay sealed, so `status` fails and no replica can return to it, until `recover --accept-data-loss`. A move to it now fails after 10 s, and names the node and that remedy. |

## Programs of the seventh release

- Its tutorial and its booking and lock manager examples give the documented output with either client. Its TypeScript client passes its tests. Its `shell`, `status`, `backup` and `restore` work.
- Its `deadlocks list` fails with "malformed certificate". The upgrade steps now name the operators' machines.
- `apidiff` finds no incompatible change in `client`, `deadlock` or `deadlocktest`. The generated API lost `BeginQuota` and gained `RunSteps`, which the upgrade steps now say.
- Its end-to-end tests ran against the server of f9faa8b4: 95 passed, 3 were skipped, and 10 failed. Five compare the text of an error, two the format number, and two read event logs with the earlier reader.
  The last one looks for a metadata key that has changed, and so damages nothing.

## Outside the checkout

`demo` passes from a clean clone, after `go install` from a clone and by version, and from the release archive, each on four dedicated cores. On c569d450, it also passed as an unprivileged user without environment variables, on two cores, in 9 s.
The archive's binary follows the README's deadlock and serves the status page. The systemd unit was not started.

`demo` sizes its load by the number of cores, not by their idle time. Three at once, at a load average of 200, each exited with status 1 for 14-32 cycles beyond 2 s: the known issue of saturated hosts.

A snapshot of 4,096 shards on one node takes about 2 s. After a load of large rows on the shared cores, it took from 3 s to over 40 s, in this release and in the seventh alike, and once over 90 s.

The first guess was the scan, which reads four first pages at a time. Allowing 32 took an export from 1.1-1.2 s to 1.0-1.2 s, and beside eight busy loops on two cores from 3.4-3.8 s to 2.8-3.6 s. It was not kept.
The export costs the node about 2 s of CPU time. With 7% of a core, six of six exports ended as `UNAVAILABLE`: four could not connect, and two were still opening the snapshot after 30 s.
All shards must answer the probe within 1 s, and then hold at once for at most a quarter of `timers.coordinator`, so retries cannot help such a node. A longer hold would expire healthy coordinators.
`TestSnapshotOfManyShardsOpensOnAStarvedNode` is the expected failure.
