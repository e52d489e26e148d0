// Package escrow keeps the pending increments of one shard's rows, after O'Neil's escrow method.
//
// An Account accepts a Reservation only if the bounds of all its pending reservations hold in every order, whichever of them
// commit. A reservation stays pending until its sum is applied, so the usual one relies on no command that a leader change can
// lose. The package only does the arithmetic: its caller holds the locks, reads the rows and writes the log.
//
//	NewReservation --> Table.Attach --> TryReserve --> Propose --> Finish
//	                                    or Restore     or Cancel, at any earlier point
//
// # Increments that are not reserved
//
// If an increment cannot be reserved,
// the shard returns the lock, and the coordinator asks for the row in exclusive mode. That waits for all holders,
// so the detector treats it like any wait, and it upgrades nothing, so calls in one order still cannot deadlock, unless
// they are resumed. Once the row is free, its value is exact, and the shard may downgrade the wait:
//
// The first waiter:
//   - Fits. It is granted: the increment mode. Together with: the other refused increments that fit as well, and then
//     all new ones.
//   - Does not fit. It is granted: the shared mode, in which it reads the row and fails its condition. Together with:
//     all others that fail.
//   - Finds a value that is staged, not in memory or no number. It is granted: the exclusive mode, in which it runs
//     like an Add.
//
// A row at its bound therefore passes on in batches, and keeps no backlog once it has left the bound.
//
// A row also takes the exclusive mode if the transaction reads or writes it in another way, or if the call exceeds the
// node's memory for pending calls, and is kept in a file.
//
// # Commit
//
// The leader turns a delta into a sum when it proposes the commit, or the decision of a prepare. The log has both, so a
// replica applies whole values and reads no row.
//
// Rules:
//   - A reservation stays pending until its sum is applied, and a victim's until its fence lifts. Otherwise: a
//     withdrawal could rely on a deposit that a failover loses.
//   - The test waits while the row has a staged value. A test of a provisional one counts as a read of it, as does a
//     downgrade that relies on unapplied sums. Otherwise: the same, for the value of an Add.
//   - A reader gets the value after all proposed sums, and depends on their commits. Otherwise: it would miss an
//     increment that has released its lock.
//   - A commit with an increment on its primary is not staged. Otherwise: it has no value yet.
//   - Prepares, fences, moved tables and claims carry reservations. A new leader counts them without a test. Otherwise:
//     it could reserve their money again.
//   - A claim during the vote for a failed condition restores the lock without its reservation. Otherwise: the vote may
//     have freed that amount for another claimant, and a resume would withdraw it too.
//   - A claim is refused once the new leader has granted an increment of its row. Otherwise: that test did not count
//     the claimant, which may be ordered before it.
//   - A snapshot adds the deltas of the commits that it includes to the value at its cut. Otherwise: their sums also
//     have the deltas of commits that it excludes.
package escrow
