// Package diskshare decides how background work shares a disk with the Raft log. It has no clock and does no I/O.
//
// A throttled volume serves requests in the order of their arrival, so a log sync waits for every byte submitted before it.
// The log therefore never waits for the policy, and background work has one piece in flight, sized to take targetDelay.
// A class that lags gets a larger part of a saturated disk, and the log's writers see that as a longer sync.
//
// # Rules of the scheduler
//
// A cloud volume limits bytes and operations per second, and one large write delays every sync behind it. Each node
// therefore has one disk scheduler, which needs no setting:
//
//   - Syncs of the Raft log and of the event log never wait for a turn. If a disk stalls for over 2% of the time, as
//     one does that is throttled in time slices, they keep a growing interval of up to 8 and 16 ms. It ends within
//     about 3 s once the load has halved.
//   - Checkpoints, compactions, incoming replica copies, the scrub and the preparation of log segments reach the disk
//     one piece at a time. A piece has what the disk transfers in about 2 ms beyond its latency, and at least 32 KiB.
//     Small files share one.
//   - Small reads never wait for a turn. Read-ahead and reads of large rows have as much in flight as the disk serves
//     in about 2 ms, and at least half as many operations as the small reads.
//   - Replica copies and backups take what log syncs and cache misses leave. While those often wait behind them for 8
//     ms, their rate falls, down to 8 MiB/s. It then doubles in 4 s.
//   - On a saturated disk, work that keeps up takes only what the log leaves. As it falls behind, it gets a growing
//     share.
//   - A node whose disk looks slow pauses all of these for a moment, to measure it.
//   - Compactions write about as fast as checkpoints even on an idle disk, and faster only when they fall behind. That
//     keeps them off the event loops' cores.
//
// If background work still falls behind, the node has debt, and slows its writers. It is the largest of three values
// from 0 to 1:
//
// By measure:
//   - Size of the Raft log. Debt begins: 5/8 of raft_log_mib. Debt is 1: 7/8.
//   - Unwritten part of the pending checkpoints, and the writes behind them. Debt begins: 1/8 of raft_log_mib, from 8
//     to 128 MiB. Debt is 1: twice that.
//   - All writes without a durable checkpoint. Debt begins: 3/4 of their share of the memory. Debt is 1: 5/4.
//   - Uncompacted checkpoints that cover one key of an undamaged shard. Debt begins: 12. Debt is 1: 36.
//
// The second value falls while a checkpoint is written, so writers follow its speed. Its rows stay in memory until it
// completes, which takes up to 512 MiB.
package diskshare
