// Package eventlog records what lock tables do, as evidence for the promises.
//
// Each event loop writes one stream, in Timestamp order, for all shards it leads.
// A stream is a sequence of segments. A segment starts with the state of every
// open lock table (TableOpen, then grants, waits and fences, all Carried), so it
// can be checked without its predecessors.
//
// # Format
//
// Each event loop of each run of a node writes one stream of numbered segments,
// events/node<N>-<incarnation>-loop<L>-<number>.events. A segment holds up to 64 MiB. The oldest are deleted to keep a
// node under limits.event_log_mib; docs/operations.md says how long that lasts. Records reach the operating system
// within about 5 ms and the disk within about 500 ms, or at once for a deadlock. On a full disk the writer retries, and
// with 32 MiB unwritten the loop's shards accept no lock requests.
//
// events/runs.json lists the latest run of every node that this one has heard of, with its incarnation as start.
// events/recoveries.json has the node's last 1,024 periods in which its voters were recovering or its voting followers
// needed a snapshot, to within 1 s.
//
// A segment is EDGEEVT, the version byte 3 (1 and 2 are still read), a header block, record blocks and an end block,
// possibly followed by zeros.
//
// By block field:
//   - Checksum. Bytes: 4. Content: CRC-32C of the rest of the block. Integers are little-endian.
//   - Payload size. Bytes: 4.
//   - Durable size. Bytes: 4. Content: how much of the file had been synced. An invalid block below a later block's
//     durable size is corruption; otherwise it is a torn tail.
//   - Kind. Bytes: 1. Content: 1: header (cluster, node, incarnation, loop, loop count, number, and from version 2 the
//     previous incarnation). 2: records. 3: continued in the next segment. 4: closed cleanly.
//
// Every record has a type, a shard, a hybrid timestamp, and wall and monotonic clock readings, coded as differences
// from the previous record. internal/storage/eventlog/record.go defines the fields, and encoding.go the bytes.
//
// Type and meaning:
//   - table_open, table_close: a leader starts or stops serving, and lists the shard's voters. A planned move keeps the
//     epoch and its locks; a larger epoch ends all but prepared locks and fences. Records marked carried restate the
//     table after table_open, and at the start of each segment.
//   - wait, promote, withdraw: a request joins a queue, moves to its head, or leaves it without a grant.
//   - grant, prepare, release: a lock is granted, upgraded or reclaimed from the previous epoch; a transaction's locks
//     on the shard are replicated; they end. A release with a key returns only that lock of a parallel call.
//   - pin, unpin: the shard promises to keep one edge of a cycle for a stated time; the promise ends.
//   - fence, unfence: a transaction's rows stay closed until it holds nothing on any shard; they open.
//   - abort, certify: the irrevocable decision, with the claimed cycle; a replica applies its certificate.
//   - resume: another coordinator claims a transaction.
//   - cancel: an operator asked a coordinator to cancel a transaction. With outcome: that cancel succeeded. With
//     lost_writer: a staged commit that the transaction read has aborted.
package eventlog
