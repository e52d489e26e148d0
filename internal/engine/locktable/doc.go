// Package locktable keeps the row locks of one shard.
//
// Queues are first in, first out within each Class.
// A request waits if it conflicts with a holder or if anything is queued ahead of it, except behind a slow holder (convoys.go).
// The package only does the bookkeeping: its caller decides when locks may be granted
// and released, and records each step.
//
// # Queue order
//
// The levels are: 1. upgrades; 2. transactions that others wait for; 3. other holders of a lock; 4. entrants, which
// hold none; 5. entrants near their deadline. docs/contention.md says why. Waiters move between them by these rules:
//
//   - A queue of two or more is stalled after 50 ms without a grant. Its arrivals then send a notice to a holder, at
//     most one per 50 ms. If that holder waits, it goes to the front of level 2, and the notice continues to a holder
//     of that row, up to four in all.
//   - The member of a broken cycle that waited for the victim goes ahead of level 2.
//   - Nothing starves: each time 16 waiters have passed level 3, 4 or 5, its first waiter joins the level ahead. After
//     16 notices, or more in a long queue, the oldest waiter of level 2 goes ahead of it.
//   - The readers of levels 2 to 4 share one turn after every 16 writers, or about 100 ms, so a busy row does not
//     starve them.
//   - The deadline is that of the first call's context, TxnOptions.DeadlineHint, or deadline_us in gRPC.
//   - A wait that closes a cycle only through queue order is granted early.
//
// # Convoys
//
// A writer that waits for a slow reader would stop all later readers of the row. They therefore pass it while a holder
// blocks it anyway.
//
// Rules:
//   - That holder has had the row for 50 ms, and since before every waiting writer arrived. It is open, and has no
//     fence. Reason: a reader that has passed lets no other pass, so no writer starves.
//   - Nobody passes an upgrade. Reason: the upgrader holds the row, and a reader that upgrades in turn would deadlock
//     with it.
//   - A writer of level 2 is passed only after it has waited for 500 ms. Reason: its holders may be slow because they
//     deadlock with it, and each new one could add a cycle.
//   - The grant carries the lock's rank. Reason: the reader is a new edge from the writer, and has missed the lock's
//     probes.
//
// # Large releases
//
// An event loop frees the rows of transactions with more than 256 locks on a shard one transaction at a time.
package locktable
