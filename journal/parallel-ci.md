# Parallel steps in CI

**Problem.** `.ci/run` took 39 minutes on 32 cores. It ran 15 steps in a row, and most of them wait: the tests with real clusters used
2.8 of 8 cores on average. Steps cannot simply run together, because a node that gets no CPU for a second counts as failed.

## Decision

The script divides the cores of its own affinity mask into slots of at least 8. `xargs -P` gives each free slot the next step, longest first,
and `taskset` confines the step to it. With fewer than 16 cores there is one slot, and the steps run in a row.

| Change | Reason or gain |
|---|---|
| The binary is built once, and once with `-race`. Tests find it in `EDGECHASE_TEST_BINARY`. | Each test process linked its own, beside running clusters. The path differs in each run, so the test cache returns no result of another binary. |
| `test_go` runs the deterministic packages first, and then the README's command, which finds them in the test cache. | With `-p 2`, the simulator would run beside `e2e` and occupy all cores of the slot. |
| The race tests are four steps: `e2e`, `operator`, the other packages, and the heavy tests. | `e2e` alone took ten minutes. |
| The heavy race tests name their packages. | `-run` on `./...` linked about 60 instrumented test binaries to run tests in three. |
| Test clusters have two event loops per node. | A node derives the count from its share of the cores. In a slot, three nodes would have one loop each, and races between loops would go untested. On 2 cores they always did. |
| Spin runs one search per core, not four in all. | Its cases take 640 core-seconds. |

## Options not taken

- **A fixed table of cores per step** is wrong on another machine, and again whenever a package grows.
- **A higher `-p` on all cores** lets the compiler, the linter and the simulator take the CPU from nodes.
- **A tmpfs for the data of parallel steps** would stop testing real syncs. With all 32 cores busy with builds, tests and benchmarks on the same disk,
  8,104 syncs of 4 KiB took 0.9 ms at the median, 8.7 ms at p99 and 33 ms at most, far below the second that fails a node.
- **Sharding `e2e` or the simulator by test name** was not needed.

## The deterministic tier

`.ci/run quick` runs vet, the linter and the packages that use no real clock. Its tests take 855 core-seconds (228 s on 4 cores). The simulator
(187 s there) and `replication` (98 s, of which 64 s in sequential tests) are the longest.

## Full runs

| Commit | Seconds on 32 cores | Failures |
|---|---|---|
| b578deba | 855 | Six steps, from changes that had been checked only by their own packages' tests. `test_races` took 819 s, and `operator` became a step of its own. |
| 6f9c4644 | 572, without the real-time part of `test_go` | An expected failure that occurred after its test had ended. A test that expected two probes to take a second, after their interval had become 0.4 s. |
| bfb78ac8 | 692 | None |

In the last, the four race steps took 530, 371, 358 and 299 s, `test_go` 497 s, the models 88 s and the seeded bugs 77 s. No other step took 40 s.

## Steps timed alone

Each was run once, on a busy machine. The old script's steps were not timed one by one on 32 cores.

| Step | Cores | Seconds |
|---|---|---|
| `test_go`: deterministic packages | 4 | 228 |
| `test_go`: the others, without `admin` and `node`, which take about 25 s each | 8 | 326 |
| `test_races_in_e2e`: the first 59 tests, two at a time. They took 1.2 times as long as without instrumentation. | 4 | about 300 |
| `test_races_serially`, stopped before its end | 8 | over 270 |
| `build_binaries` | 8 | 28 |
| `check_models` with four searches at a time, `test_seeded_bugs`, `lint_go` | 14, shared | 190, 91, 64 |
| `test_release`, `cross_compile_client`, `test_nodejs_example`, `test_postgres`, `test_browser`, `vet_go` | 12, shared | 122, 115, 66, 66, 46, 37 |
