# Early lock release

**Problem.** A row was held until its commit was applied, so one row took about 1,000 commits a second: one Raft round of 1 ms each.

**Choice.** Release only at the primary, when its commit is proposed. The log then orders every dependent write, and no dependency crosses shards.
A transaction that blocks nobody keeps its locks, so the uncontended path has no extra record or allocation.

- Refusing all reclaims of dependents would be simpler, but would end transactions whose predecessor survived. Commits are numbered instead.
- Marking the transaction as released was rejected on reading: a decision query would presume its abort. It stays live, without grants.
- The first Spin model failed because it let a read-only vote turn into a write after a reclaim. That was the model's error.
- The row oracle assumed that a value that was read is committed. It now replays all commits at the end of a run.

**Measured** on one quiet 32-core machine: 3 nodes, 400 shards, fsync and event logs on, `hot-account`, 2 s runs, 70088cc and b47b235 alternately.
Commits in the median second, for each of three runs:

| Calls | Without | With | Target |
|---|---|---|---|
| Interactive, 64 clients | 1,026; 960; 1,017 | 920; 1,700; 1,738 | 4,000 |
| The same with a second shard | 512; 510; 510 | 439; 601; 637 | 3,000 |
| Pipelined, 512 clients | 1,065; 1,071; 1,066 | 17,216; 28,140; 28,862 | 50,000 |
| The same with a second shard | 967; 958; 970 | 21,740; 21,708; 25,667 | 10,000 |

**Roofline.** An interactive hand-off needs one client round trip. An idle lock call took 0.36 to 0.50 ms there, which allows 2,000 to 2,800 a second;
1,720 is 0.58 ms. The target of 4,000 needs a shorter round trip, not an earlier release.

With a second shard, that shard's prepare is still inside the hold, which caps the row near 700 a second. Only a release before the votes removes it.
[staged-commits.md](staged-commits.md) adds that. Pipelined calls avoid it by preparing first.

**Batching.** A pipelined row passes on once per flush of its event loop, and each flush proposed an entry. One core must spend at most 20 µs per commit
for 50,000 a second. A table with an unapplied early release now keeps at most 4 entries in flight. That can delay its other commands by up to one Raft round.
Alternate 3 s runs on 10 cores of a busy machine gave 21,360, 14,021 and 13,002 a second before, and 38,366, 32,030 and 25,907 after.
