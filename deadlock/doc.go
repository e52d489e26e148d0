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
//
// # Ranks
//
// Later waits get lower ranks, so a transaction that joins the tail of a chain costs one edge. A probe that lifts more
// than two locks takes a random higher rank, which keeps the cost logarithmic in any other order. Deep in a chain,
// shards remember where their holders wait, and skip the coordinator. Links report possible loss, so probes are
// repeated only after a link reset or a leader change.
//
// # Long cycles
//
// A probe carries the last 8 members of its path, and leaves earlier segments behind. One that stops after 8 or more
// hops stores its whole path, if that has at most 2,048 members, near its origin, as a jump. A later probe sends a copy
// straight to the jump's end, and its own path includes the jumps that it took. A ring of 1,000 that closes at once
// thus takes about 130 hops. A stale jump yields a cycle that fails its checks, and is then rebuilt.
//
// While the round trip between most nodes is 40 ms or more, each wait of a transaction that holds locks also sends a
// scout. It follows 8 edges, changes no rank, and leaves them as a jump. An event loop starts at most 1,000 a second.
// At 80 ms, rings of 64 then take up to 1.5 s, and simulated rings of 128 up to 2.0 s. Longer ones are late, and so can
// be a chain that grew slowly at its head, or a ring that meets a failover.
//
//	edgechase chaos --data-dir rings --shards 40 --seed 7 --faults none --link-round-trip 80ms --workload rings --param size=64 --rate 128 --duration 30s
//
// # Sweeps
//
// A shared lock multiplies probes, so every lock has a budget. A lock that exceeds it is suspended: it still rises, but
// sends no probe, and starts a sweep. So does a lock with over 128 holders, and one to which probes through shared
// locks keep returning. While four sweeps run on its event loop, it waits about 250 ms at most for one of them to end,
// or to claim it.
//
//  1. Collect. The lock reports its holders and waits. For each waiter, the sweep asks the shards where it holds locks
//     to report those in turn. This follows edges backward, and reaches every cycle through the lock. All requests to
//     one shard are batched. It asks the 8 lowest shards first, and 8 more for each answer that names no older sweep,
//     so the sweeps of one graph meet early. A sweep of over 1,024 holders and waits asks again for new waits, until
//     the graph has nearly stopped growing. It ignores waits that begin long after its start, so it ends even if the
//     graph keeps changing.
//  2. Merge. A reporting lock is claimed until the sweep ends, or for 500 ms plus the sweep's age, at most a second. A
//     large or slow sweep renews its claims. Only an older sweep can take it. A younger sweep that meets a claim offers
//     its starting locks to the older one, and ends if that accepts them. One whose round trips exceed 100 ms also ends
//     after 32 reports of older claims.
//  3. Plan. The sweep takes the waiters from best to worst in the victim order, and keeps each that closes no cycle
//     among those kept. Every other waiter has a cycle of itself and better survivors. So no victim is redundant, and
//     all can be resolved in parallel. Waits that only queue order blocks come last, and are granted instead of
//     aborted. A sweep that still waits for a long chain or a silent shard plans with what it has, first after 16 ms.
//     After about 100 ms of silence, it also gives up its claims on all locks but its first, and accepts no more
//     offers. It asks every shard before it times out.
//  4. Probe. A plan is only a hint. Each planned victim sends a probe round its cycle, which checks each edge, or 16 of
//     a longer cycle's. The search ignores that wait until its resolution fails or times out, usually after 250 ms.
//  5. Resume. The sweep raises ranks so that every kept edge rises, and discards its graph. After a cooldown of 2 to
//     250 ms, which grows with the sweep's cost, each suspended lock launches the probe that it owes. That stops after
//     one edge unless the graph has changed. A lock that has withheld another probe since its report, or has no budget
//     yet, sweeps again instead. So does one with over 8 holders and a new waiter that holds locks. While its event
//     loop has bulk resolutions, such a lock postpones its probe by 24 cooldowns and at most a second, or for as
//     long as one of its own waits is a planned victim. While they are congested, those cooldowns also delay its sweep.
//
// Suppose that W holds row m and waits on row r, which R1, R2 and R3 share while they wait on m. From oldest to
// youngest they are R1, W, R2 and R3. Breaking one cycle at a time could abort R3, R2 and then W. The plan keeps R1,
// finds that W closes a cycle with it, and keeps R2 and R3.
//
// A sweep holds only the locks that wait, directly or not, for its starting locks. One that fails or plans wrongly
// costs time, but the invariant still holds.
//
// # Message bound
//
// Each lock enforces these limits itself, so they hold on any graph, however it changes. Budgets can also be spent in
// one burst.
//
// A lock may:
//   - Probe its only holder. Times per 100 ms: 32. Messages each time: 1 to 3, and 2 more if a remembered location is
//     stale.
//   - Probe its 2 to 8 holders. Times per 100 ms: 4. Messages each time: the same for each holder.
//   - Probe more holders. Times per 100 ms: 2; 1 above 128 holders, and fewer above 10,000. Messages each time: 1 or 2
//     for each holder.
//   - Repeat its probes after possible loss. Times per 100 ms: 2. Messages each time: 2 for each holder.
//   - Probe a holder that has a new coordinator. Times per 100 ms: once for each resume. Messages each time: 2.
//   - Report to a sweep. Times per 100 ms: 8, and fewer above 1,250 holders and waits. Messages each time: at most 2
//     for each shard where a waiter holds locks, and 1 at the end.
//
// A shared lock is also suspended after any 8 rounds of probes (3 above 8 holders), so a slow machine cannot stay
// within its budget forever. The locks with over 8 holders of one event loop also share a budget of 400 probes per 100
// ms. Each hop of a path costs at most a fraction of a message more for segments and jumps. A scout costs 9 messages,
// and 2 more for each holder whose location it must ask for. A victim costs 4 messages for each member of its cycle,
// and its fences. A graph that has stopped changing costs nothing once its cycles are broken.
//
// A graph that forms within a second costs at most 50 messages per edge in total, apart from the members of long
// cycles. The simulator searches for graphs that exceed this. Dense random graphs cost 6 to 15, resolution included.
// Probes and reports are sent in batches of 256 holders or waits, and a plan runs in slices of a millisecond or two.
// The shards of an event loop share one deadlock.Scheduler, which runs eight batches or one slice between two rounds of
// input.
//
// # Steps of a resolution
//
//  1. Pin. Each edge's shard checks that the wait and the grant exist and conflict, syncs their records, and promises
//     to keep both for 250 ms, or longer on a slow network, within its lease. Cancels, timeouts and releases are
//     deferred. If the shard sees a shorter cycle among the members (of a cycle of up to 64), a probe is sent round
//     that one instead. The sync usually started when the probe passed.
//  2. Fence, in parallel. If the victim holds locks on several shards, each commits a fence to its Raft group. The
//     resolver also stores an intent, so that the victim cannot wait again after a failover. A fence on the resolver's
//     own shard counts as one.
//  3. Decide. With the intent stored, every fence durable and every pin unexpired, counted from when it sent the
//     requests, the resolver records the abort. If a resolution with another victim has pinned this wait, it goes
//     first.
//  4. Release and certify, in parallel. The victim's shards release its locks and tell each other; a fence lifts when
//     all have. The client gets DEADLOCK once the certificate is replicated with each shard's records, and the abort
//     record is durable.
//
// # Pins on slow networks
//
// A pin must last until its reply and the victim's fences have reached the resolver. Each event loop therefore
// remembers the latest delay of a pin reply from each node, sync included, and asks for 2.5 times that, or for
// timers.pin if that is more. The first cycle after a node becomes slow loses an attempt or two.
//
// A pin cannot outlast its leader's lease, so the shard first extends its lease. With the default timers, pins grow to
// 1.25 s. They defer a cancel or a release for that long if their resolver fails, and a lock timeout for no more than
// timers.pin.
//
// # Hints
//
// Fences usually start before the probe returns. A probe of up to 8 members carries a hint: the wait that launched it,
// and the victim so far with its shards. A lock that the launching transaction holds can thus predict the cycle. It
// requests the fences, and sends the probe straight to its origin. A coordinator adds the last hint to a transaction's
// later requests, so in the example of detection row a predicts the cycle as soon as T2 waits. A fenced cycle of two
// then lasts 6 to 8 message delays.
//
// # Cost of fences
//
// If a victim holds locks on more than four shards, they report their release to only one of them, the collector, and
// lift after it has. A victim therefore costs five messages per shard that it holds, whatever their number.
//
// A fence belongs to the transaction and is never canceled. If the transaction survives, the fence blocks only what its
// locks block, and its release takes one more round trip.
//
// # Bulk resolutions
//
// Started together, tens of thousands of resolutions would outlast their pins, and delay every other cycle. So beyond
// the first 32 victims of a plan (fewer if they hold over 512 contended rows), or 32 upgraders at once, resolutions are
// bulk. So are all but two of a dense graph beside many sweeps or bulk resolutions. They take the same steps, but:
//
// Rules:
//   - An event loop runs an eighth of its backlog at a time, counted in the victims' held shards: at least 120 for each
//     of up to 24 resolvers, and at most 4,096 (16,384 for upgraders alone). It runs less if replies come too late. Its
//     shards take turns. The backlog waits at the resolver, and not in the network.
//   - Their messages overtake others as far as their own queue, and are delivered shard by shard. Other cycles do not
//     wait behind them, and a shard's fences share Raft entries. They get two thirds of a busy loop, so its other
//     transactions slow down meanwhile.
//   - Their Raft entries of under 16 KiB overtake nothing. Other tables' commits do not wait behind them.
//   - Probes come last in that queue. In a graph of over 32,768 holders and waits, fences wait for the probe's return.
//     A loop that falls behind starts no more work.
//   - Pins wait for the fences. They last one round trip, however long the fences took.
//   - An upgrader's fence requests are repeated after 750 ms, not 250 ms, and a late reply to them does not count. A
//     slow sync or node does not shrink the following rounds.
package deadlock
