# Structure review

A model that had written none of the code reviewed commits up to 621d0b9: the package boundaries, duplicated and dead
code, the changes to fault tests, and the manual. Another later [read all of the Go code](#a-full-read).

## Boundaries

The state machines and `verify` already kept their rules, but nothing enforced them. `internal/harness/archtest` now does, and each
of its six tests failed on an inserted violation. It checks imported *names*, because a rule on imports cannot allow
`time.Duration` and refuse `time.Now`, or allow `config.Cluster` and refuse `config.Load`. It does not check method calls or
map iteration order; `TestRunIsDeterministic` covers the latter.

| Finding | Decision |
|---|---|
| The client's lock modes, outcomes and limits were aliases of internal names, so `go doc` showed no values or methods | They have their own definitions. A test compares them with the server's. |
| Six `Code` methods in `deadlock` take an internal type | Kept, as the one exception. Without them the identifier and certificate layouts would be written twice. No host needs them. |
| `verify` links `deadlock`, through the aliases in `model` | Kept. The test allows only identifiers, modes, certificates and the parser of a certificate ID. |

## Duplicated and dead code

A clone detector reported 77 pairs. The 60 largest are generated code, or similar imports, field lists, command definitions
and test steps. A search by function name and purpose found more:

| Logic | Decision |
|---|---|
| Text or JSON output, five times | One function. Four copies had not escaped unprintable characters in JSON. |
| Directory sync, three times | `node` uses `diskio`. The event log's copy goes through its replaceable file system. |
| Three TCP proxies | Kept: they inject different faults, and share only an accept loop. |
| Percentiles in `bench`, `verify` and `tools/audit` | Kept: `bench` uses a histogram library, and the two checkers must share no code. |
| Quoting in `explain` and `history`; atomic file writes; cancelable sleep | Kept: each is one library call, or one `select`. |
| Four encoding wrappers, two unused methods, one needless export | Removed. `deadcode -test` then reported nothing outside generated code. |

## Changes to fault tests and checkers

This covers committed changes only. An edit made before a test's first commit leaves no record. The weaknesses of 20ab81e and
4d174ac have since been removed or narrowed ([check-review.md](check-review.md)).

| Commit | Change | As strict as before? |
|---|---|---|
| b9c4071, 4d174ac | The stale-location script has a new setup, and one event loop | Yes. Its assertions are unchanged, and with the fix reverted it fails on 3 of 3 seeds. |
| 4d174ac | The starvation script has an added delay | Yes. With the fix reverted it fails on 3 of 3 seeds. The abort must now come within two pin durations. |
| b9c4071, fbc4fd3 | Race 08 is split by link | Stricter. One half fails without `Repair`, the other without `RaiseFloor`, on 3 of 3 seeds. |
| 6358692 | `verify` ignored any false abort that happened while it checked running nodes | **No; restored.** It now skips one only if a log ends before it. A new test fails on the old code. |
| 5af1257 | The replay test crossed one window boundary instead of at least three | **No; restored,** with at least 16. |
| 20ab81e | The shared lock in `upgrades` has a 10 s timeout | **Not quite.** The hang was a cycle through the workload's own barrier. `verify` still reports any cycle older than 2 s, but a shared wait that hangs without a cycle now ends as a requested timeout. Other workloads and the simulation keep unbounded shared waits. |
| 4d174ac | `verify` takes a shard's replicas from its recorded voters | Stricter without replica moves, since it no longer guesses. **Weaker after a move:** every former voter still counts toward a lost quorum. An exact check needs a record of each membership change. |
| 382eebe, e08b60d | An operator's cancel explains `CANCELED` | Stricter: one transaction, instead of a period. |
| 6d2ebaa | The `chaos` load runs in its own process | The checks are stricter. The late cycles that prompted it were attributed to the harness without proof. |
| 7603fb9 | The overload tests were rewritten with the algorithm | Not comparable. The tested stall is 2 s instead of 10 s, and is now followed by its backlog. |
| 9a71e60 | The chain cost test lost its age order with the age ranks | Stricter: no policy is exempt from the bound. |
| 639cb27 | Unit tests replace the release of a million locks | The old test passed without the fix. No test now runs that size on real processes. |
| 4976053 | One long model search is removed | It had exceeded its memory limit, so it gave no result. |
| 1b3fc29, 4b2c9eb, 4046e17 | Varied timers; clock faults explain nothing; planned procedures may abort no attempt | Stricter. |
| 1dd56be | Two stalled-disk tests make the followers refuse a handover | Yes. Their assertions are unchanged. New tests cover the handover, and declare no fault. |
| 9ac3059, 8ee5213, de39a33 | New tests for redials, wiped initial nodes and bursts of upgraders | Each fails with its fix reverted. |

## The manual

From a fresh clone, on four cores and at reduced rates, these worked as written: `demo`, `cluster up`, both shell
deadlocks, the booking example, `deadlocks`, `locks`, `txn`, `status`, `bench`, `verify` (also under load), `events`,
`history`, `chaos`, `simulate --trace`, the audit tool, and `cluster init`, `check`, `issue-certificate`, `wait` and `drain`.
Links, flags and metric names were compared by script, and defaults and limits by reading. The systemd steps, `grpcurl`,
PostgreSQL, the TypeScript client, `go generate`, the release archive and Spin were not run.

| Finding | Change |
|---|---|
| Following it in a checkout left `ca.key` untracked | `.gitignore` covers its output. |
| The benchmark example started `bench` before the cluster was ready | It says to wait. |
| Missing: the data directory, the quarantine limit, the host check, sync pacing, the refusal on a replication backlog, the upper bounds of `limits`, `GOMAXPROCS`, `GOGC`, two flags | Added. |
| Defaults on several pages, two event log sizes, two shell examples | One each, with links. |

## A full read

A model that had written none of it read all Go source (1.5 MB) and tests (0.5 MB) at baa54e4, except generated code, and then
each change up to bc0c753. It did not read the Spin models. The package boundaries needed one change. The main defects were
density and files with two jobs, which neither the linter nor a list of declarations had shown.

| Finding | Change |
|---|---|
| Twelve files had two or more jobs, most of them in `shard`, `deadlock`, `replication` and `verify` | Sixteen new files |
| `bench` imported `rpcbatch` only for its wake-up signal, and `wal` had a copy | `internal/base/wakeup` |
| Written more than once: the `--config` flag (six times), the list of client addresses, the default shard count, the names of the rank policies, the client's row count check | One of each |
| 106 state changes in `if` and `switch` headers, and 111 long parallel assignments | One statement each |
| About 200 lines above 130 columns, outside tests | Wrapped |
| A start-up error named its store twice | Once |

`simulate --trace` printed identical output before and after these changes, on 40 seeds.

| Kept | Reason |
|---|---|
| The event log's own full-disk retry and directory sync | `verify` links `eventlog`, and may not link `storage`. As a result, `edgechase_disk_full` does not cover the event log. |
| `verify`'s own replication factor and 2 s limit | A checker must not take its limits from the product. |
| Four one-line slice filters, and four lists with swap removal | Shared versions would be no shorter. |
| `edgechase events` without a subcommand exits with 0, and other command groups with 2 | A review changes no behavior. |

A script compared the manual with the 59 flags in `--help`, and checked its links, paths and test names. Defaults and claims
were compared by reading; the manual's commands were not run again.
