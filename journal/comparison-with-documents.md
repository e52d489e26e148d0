# The comparison with rows of 1 KB

**Problem.** The comparisons with [PostgreSQL](postgresql-comparison.md) and [MongoDB](mongodb-comparison.md) used bare numbers, and the main job has documents.

**Choice.** The peers keep the balance in its own column, and store the document beside it. Their pipelined form sends the new document with the addition, and never reads the old one.
That favors them: edgechase's client reads each row before it rewrites it. A pipelined `Put` on our side could not be checked by the final read.

Three alternating runs of 757ee874 on 32 cores. The host withheld 2.6-4.1% of the CPU time in the peers' runs, and 0.6-4.3% in ours.
Debian's PostgreSQL 15.18 preceded conda-forge's 18 on the path, which we noticed only afterwards. Every final read matched.

| Commits a second; µs of CPU | edgechase | MongoDB 8.3.7 | PostgreSQL |
|---|---|---|---|
| Closed loop, pipelined | 87,824, 97,250, 96,131; 219, 211, 210 | 1,526, 1,825, 1,635; 12,441, 11,679, 12,052 | 32,576, 29,102, 26,836; 416, 415, 429 |
| Closed loop, interactive | 71,213, 83,266, 86,977; 243, 237, 225 | 1,045, 1,063, 1,437; 17,502, 16,522, 14,816 | 19,649, 13,129, 12,303; 761, 879, 866 |
| 1,000 a second, interactive | 3,527, 3,557, 3,850 µs | 17,081, 17,461, 19,673 µs | 553, 578, 662 µs |
| 20,000 a second, interactive | 642, 668, 638 µs | Not sustained | Not sustained |
| One hot row and a second shard, pipelined | 930, 1,171, 1,248 | 57, 72, 84 | 3,206, 3,230, 2,831 |

[The manual](../docs/comparison.md) has the other rows.

- **A hot document is our worst case.** Nothing can change a document on its shard, so pipelining gains nothing, and one PostgreSQL server is as fast or faster.
  It is no regression: on six cores, 0fdc673b had 1,626 and 1,682 a second, against 1,982 and 2,235; with a second shard, 1,257 and 1,316 against 1,184 and 1,340.
- At low rates a commit still costs ten times PostgreSQL's CPU time. This round did not change that.
- `peerbench bench` had panicked at its start since 84ec53fd, because its tests called the runner and not the command. One now runs the command.
- MongoDB's load failed at 2,000 batches a second, with unknown outcomes after two minutes. It passed at 200 with a cache of 4 GiB instead of 1; we did not separate the two changes.
