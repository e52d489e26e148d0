// Package client is the Go client of edgechase.
//
// A Client is long-lived and safe for concurrent use. All its transactions share
// one connection per node. A Txn belongs to one goroutine at a time.
//
// Transactions use strict two-phase locking: a read takes a row lock and waits for
// it without limit, unless the caller sets one. Writes are buffered until Commit.
// An error from a call ends the transaction and releases its locks, except for a
// *LimitError. RunTransaction retries the errors for which that is safe.
//
// # Busy rows in pipelined calls
//
// A row in the last step is held for microseconds. In an earlier step it is held for a round trip, once the Client has
// seen that it is contended. A call with two busy rows on different shards holds one of them for four round trips.
//
// # Time limits
//
// A lock timeout or no-wait conflict is a *LockConflictError, with the Key and its holder's HolderTxnID and
// HolderLabel. A first call that times out while it waits for admission names no holder.
//
// A no-wait call conflicts only with an open transaction. If the holder has committed, rolled back or become a victim,
// the call gets the row as soon as it is free, and conflicts if that takes over 260 ms. A holder whose node is silent
// for 130 ms counts as open, and so does a canceled one until its node receives the cancel, and one whose resume has
// failed until the row's shard hears of that.
//
// A call returns within its limit plus 300 ms if its node or shard is paused or cut off. Round trips above 43 ms extend
// that, up to 2 s, and a node that still sends but no longer receives extends it to about 1 s. A lock timeout or
// no-wait call can then end with ErrUnavailable. While both answer pings, such a call waits for its answer instead,
// because overload must not end a transaction (P9). To bound a call under overload too, give ctx a deadline. A canceled
// lock call waits up to 3 s for the answer of a node that responds, so a transaction that had already become a victim
// gets ErrDeadlock. After ErrCanceled nobody is aborted for that wait, unless the error also matches
// ErrCancelUnconfirmed: the node or shard did not answer. A commit that has been sent cannot be canceled: without a
// reply in time, its outcome is unknown. A canceled AsyncTxn.CommitSteps that writes waits for its node's answer while
// that node responds, for up to Options.OutcomeTimeout. While the client's own goroutines wait over 50 ms for a CPU, it
// pings up to 20 times before it takes a node for silent, so calls can return later.
//
// The lock limit of CommitSteps bounds its lock requests, but not its commit. If its own node fails, the call may have
// committed, so it then waits for the outcome, which takes a failover. To bound the whole call, give ctx a deadline.
//
// # Retries
//
// All calls on a Client share a retry budget: 100 retries at once and 10 per second, plus one for every 10 attempts and
// two for every budgeted retry that the cluster serves. A retry over the budget waits longer and uses no attempt, so
// the budget fails no call. Retries after a deadlock, and a call's first after a fault, are exempt. Your own retry loop
// can use Client.RetryBudget: call CreditServedAttempt after each served attempt, and ChargeRetry before each retry
// after ErrOverloaded. If that returns false, back off again.
//
// A cycle's victim is the member with the lowest Priority, and among those the youngest. A retry keeps the age of the
// first attempt, so it becomes less likely to lose each time. In your own retry loop, pass txn.Age() as TxnOptions.Age.
// That also makes the retry end with ErrCanceled if a fault has hidden an operator's cancel, also after an attempt that
// its context, AsyncTxn.Cancel, Rollback, an invalid argument or a panic has ended. A rollback that its node confirms
// costs the retry nothing. After the loss of its node or such a cancel by its caller, a retry therefore needs the
// shards of the failed attempt's first call, even if it locks other rows. It then first takes a shared lock on the key
// {SHARD}edgechase-cancel-check in a transaction of its own. The client keeps its last 65,536 failed attempts for such
// loops, by age, so give no other transaction that age.
//
// # Connections
//
// A client starts with up to 8 nodes, and no transaction waits for a dial while one of them works. Once four
// transactions within 8 s begin on shards of another leader, the client dials that node, at most four at a time, or 32
// that it has reached before. A connection closes after a minute without a transaction, or 5 s if it never had one. One
// stays open, or two after a long transaction.
//
// New transactions avoid a node as soon as its connection closes or it starts to drain, and after about 0.75 s of
// silence. They return when it answers again.
//
// Open transactions of both APIs move to another node if theirs fails, is isolated, has drained for 1 s, is slow, or is
// silent for about 0.4 s (0.75 s just after another such move), also between calls. They keep their locks and queue
// positions, and the caller sees only a delay. Give the client more than one address for this.
//
// Above 8,000 calls a second, a connection batches its reads and writes: each call then takes about 1 ms longer if
// commits take 4 ms, and 2 ms if they take 12 ms. A busy client also saves CPU time if its GOMAXPROCS is not far above
// the cores that it uses.
package client
