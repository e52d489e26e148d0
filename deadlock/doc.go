// Package deadlock finds and breaks deadlocks among lock managers that share no memory.
//
// Each lock manager (a shard) runs one [Detector] and implements [Host]. Each
// transaction has a coordinator, which keeps a [Transaction]. The package does no I/O,
// reads no clock and starts no goroutine; a Detector and its Host belong to one goroutine.
//
// # Assumptions
//
// All holders of a lock have one [Mode], and keep it until their transaction ends. A
// transaction has at most one pending wait. Safety holds under any loss, delay,
// duplication or reordering of messages. Detection needs a probe to arrive after the
// lock request that its coordinator sent before it, and needs [Detector.Repair] and
// [Detector.RaiseFloor] to be called after messages may have been lost. If a transaction
// changes its coordinator, [Detector.RepairHolder] suffices.
//
// # Detection
//
// Vertices are contended locks, with an edge from L to M when a holder of L waits on M.
// Every vertex has a rank, and every edge either rises in rank or has a probe on its
// way or owed. A probe stops at a lock of higher rank and lifts any other above itself.
// A cycle cannot rise all the way round, so some probe returns to its origin.
//
// Each lock has a budget of probes, which bounds the messages per edge and second on any
// graph. A lock that exceeds it, or that is on overlapping cycles, starts a sweep. The sweep
// follows edges backward, plans a small set of victims, and sends a probe round each planned
// cycle. Ranks, budgets and plans affect only cost, delay and which cycle is found first.
//
// # Resolution
//
// A returned probe is only a candidate, because its edges existed at different times.
// The shard where the victim waits (the resolver) has every edge pinned: the edge's shard
// checks it, makes its records durable and promises to keep it for a stated time,
// which follows the measured round trip up to [Options.MaxPinDuration].
// In parallel, each shard where the victim holds locks durably fences them. With
// all pins unexpired and all fences in place, the resolver aborts the victim. A fence lifts
// when every one of those shards has released the victim's locks.
//
// # Duties of a host
//
//  1. Call [Detector.AddWait] when a request is queued and [Detector.RemoveWait] when it
//     leaves the queue. Send [Transaction.Floor] with each request, and pass a floor to
//     [Transaction.EndWait] with each answer: the result of RemoveWait after a wait, even one
//     that timed out, and of [Detector.GetGrantFloor] after a grant that passed the queue.
//  2. End a wait without a grant, or release locks, only inside [Detector.RunWhenUnpinned].
//  3. Call [Detector.ReportRelease] after releasing a transaction's locks.
//  4. Before giving up the lock table, call [Detector.Close] and wait for it. A successor
//     that cannot know this happened waits until [Host.GetLeaseExpiry] has passed.
//     It calls [Detector.RestoreFence] for each durable fence.
//
// The Detector copies the slices that it is given, and the host owns those that it gets.
package deadlock
