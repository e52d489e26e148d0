// Package workload generates seeded streams of transactions.
//
// A workload merges streams. Each stream starts scenarios at a rate, and a scenario is
// a group of transactions that are meant to interact: a queue, a chain or a cycle.
//
// # Workloads
//
// A scenario is a group of transactions that interact. The first starts at time zero and every started scenario
// completes, so --workload rings --param size=300 --rate 1 --duration 1s is exactly one ring.
//
// By workload:
//   - gollard. Load: the mix below. Parameters: mix, rebooking_share, fenced_share, rows, hot_share, hot_rate,
//     hot_period, depth, hold, mean_wait, cycle_share, extra_rows.
//   - uniform. Load: transfers on uniformly chosen rows. hot_shard_share of them use one shard, which changes every
//     hot_shard_period. Parameters: rows, hot_shard_share, hot_shard_period.
//   - load. Load: adds balance to each of gollard's rows, batch rows per transaction. Ignores --duration. Parameters:
//     rows, batch, balance.
//   - ledger. Load: transfers between two Zipf accounts that each insert a 1 KB document; 5% also credit a fee account,
//     last. Twice a second, a batch holds 500 uniformly chosen accounts for 2 s. Each part has its own hot accounts. A
//     second run needs another seed or table. Accounts change by increment, or with step=add under locks; credit_limit
//     gives debits a minimum. A run with increments first scans all rows, for up to 30 s, to check their sums.
//     Parameters: rows, skew, step, credit_limit, fee_share, document_bytes, batch, batch_rate, hold.
//   - hot-account. Load: updates of one row. With shards=2, each first locks a row of a second shard. Parameters:
//     shards, rows.
//   - hot-rows. Load: queues on one row each. Parameters: depth, hold.
//   - chains. Load: cross-shard chains that grow at the tail, at the head, at random or all-at-once. Parameters: depth,
//     order, interval, hold.
//   - slow-holders. Load: queues and chains behind sleeping holders, with no cycle. Parameters: depth, hold.
//   - rings. Load: cycles of log-uniform size that close all at once, or with one late member. Parameters: size,
//     min_size, max_size, close_delay, extra_rows.
//   - timeout-races. Load: cycles in which race_share of the waits time out or are canceled within timeout. Parameters:
//     the sizes, race_share, timeout.
//   - upgrades. Load: holders of one shared lock, some of which upgrade at once. Parameters: upgraders, readers, hold.
//   - convoy. Load: queued bookings that each need a row of the settlement queued behind them. Parameters: depth.
//   - dense. Load: members transactions share reads of rows rows, pass a barrier, and request one more exclusively.
//     Parameters: also skew, upgrade_share.
//   - wide-victims. Load: simultaneous cycles whose members each hold rows on many shards. Parameters: cycles, size,
//     held_rows.
//   - hub. Load: one transaction closes a cycle with each of many readers, of which older_readers are older than it.
//     Parameters: also readers, held_rows, close_delay.
//   - orders. Load: the locks of TPC-C's five transactions, without think times or the read-only item table. Stock rows
//     are locked in random order. Parameters: warehouses.
//
// All workloads also take max_attempts (20, but 1 for dense, wide-victims and hub), and table, the key prefix, which by
// default depends on the workload and the seed. Concurrent runs need different tables. To run several seeds on
// populated rows, give them and load one table.
//
// By gollard stream:
//   - Transfers. Share: 82%. Shape: 2 to 6 locks among 10 million rows. Half take their last lock in a moving hot set,
//     whose hottest rows get about hot_rate locks a second.
//   - Rebookings. Share: 5%. Shape: read 3 of a voyage's 8 rows, think for 10 ms and write one, in a quarter of cases
//     by an upgrade. Those that overlap deadlock by accident. Half of the voyages span shards.
//   - Queues. Share: 5.6%. Shape: 300 bookings behind a settlement that holds a row for about 5 s.
//   - Chains. Share: 5.6%. Shape: the same, but each booking waits for the previous one on another shard.
//   - Cycles. Share: 1.5%. Shape: bookings against settlements; one cycle per 200 transactions. 99% have 2 to 6
//     members, and the rest 7 to 50.
//
// Overall, a transaction takes three locks, and a third are cross-shard. Waiters number rate x mean_wait (0.5 s), plus
// about 3% for each millisecond of commit latency.
//
// In fenced_share (half) of the planted cycles, each member holds a row on a second shard, so the victim needs a fence
// and its Raft round. extra_rows (0 to 4) gives that many more rows to the members of every planted cycle. mix=planted
// sets rebooking_share, fenced_share and value_bytes to 0, which is the mix of the first release.
//
// # Documents
//
// A document is computed from its key, balance and size. bench checks every byte that it reads, and records only the
// balance of an intact document in the history. Documents shrink if a transaction would exceed its write limit. A node
// can add only to a number, so to update a document --pipeline takes one call for the locks and one for the commit, and
// with numbers it needs a table without documents.
//
// # Contention workloads
//
// These run independent transactions of equal priority that read reads rows and then write writes rows, in random
// order. They differ only in their defaults.
//
// Workload and defaults:
//   - read-write: 5 reads and a write on 1,000 rows; stall=3s
//   - read-mostly: 20 reads and a write on a million rows, with a Zipf skew of 0.99
//   - random-order: 3 writes on 10,000 rows
//   - skewed: 3 writes on a million rows; skew=0.7, stall=5s
//   - deadlines: 1 write of one row; hold=10ms before the commit, deadline=250ms, and paced instead of Poisson arrivals
//   - counter: a read and then a write of one row; upgrade_share=1
//
// stall is how long one transaction holds the hottest row, from stall_at. burst is how long burst_rate more
// transactions arrive per second, from burst_at.
package workload
