// Package coordinator runs client transactions: it sends their lock requests, forwards
// probes to where they wait, and drives their commits. Its state is volatile. If it dies,
// clients resume their transactions on another coordinator, or shards finish or abort them.
//
// Requests are sent once, and again only after a link reset or a route change.
// Shards treat a repeated request as the same request.
//
// A Session validates a client's calls and passes them to the lockDriver or the commitDriver.
// Those move each transaction through the states in lifecycle.go, and the txnTable ends it.
//
// # Commit
//
// By shards:
//   - No writes. Steps before the reply: each shard checks the token, releases, and confirms its leadership by a round
//     of heartbeats. One that has had no Raft entry for 100 ms commits its clock instead, so that no later lock point
//     is lower.
//   - One. Steps before the reply: one Raft entry.
//   - Several. Steps before the reply: other written shards replicate their locks and writes (prepare), and read-only
//     shards check and release. Then the primary's entry commits its own writes and the decision.
//
// The primary, not the coordinator, tells the participants, and remembers the decision until all have applied it. A
// prepared participant whose coordinator is silent, or has ended the transaction, asks the primary, where a transaction
// without locks can never commit. So no commit depends on its coordinator. A leader that lacks a transaction confirms
// its leadership before it acknowledges the decision or denies the commit. The primary also keeps each committed ID for
// limits.outcome_retention, counted from the transaction's begin, to answer a client whose reply was lost. A lookup
// asks the shard of the key that it is given. If that has no such commit, the key may be wrong, so it asks all shards
// before it answers "not committed". Each event loop starts such a round only while it has under 1,024 unanswered
// queries to shards with a reachable leader, for the oldest transaction first. A lookup that has not started after half
// of its timeout, or half of timers.unavailable, is unknown. A shard on which the transaction is open asks its
// coordinator to abort it, because only that knows whether the commit has begun. It ends the locks itself if the
// coordinator is silent for timers.election.
//
// The commit timestamp is the leader's clock when it proposes the primary's entry. The decision carries it to the
// participants, which log it for the change feed.
//
// # Early release
//
// When others need a committing transaction's rows, its primary releases them as soon as it has proposed the commit,
// and serves the new values from memory. These provisional values go only to callers that ask for them and validate
// them, as RunTransaction and pipelined commit calls do. Any other caller gets the lock, and its reply waits, within
// the call's limit, until the value is durable or lost. That wait cannot be part of a deadlock, because the writer has
// all its locks.
//
// Whoever reads a provisional value depends on that commit, which only the loss of the leader can then undo.
//
// # Choice of the primary
//
// Victims and other shards never release early. Replies name a contended key, and the Go client makes its shard the
// primary. That is a row with a queue, or else one that another transaction waits for, or else one whose value was
// provisional.
//
// # Staged commits
//
// If the primary's rows were contended, the coordinator sends it their writes at the same time as the prepares. The
// primary stages the commit: it keeps the writes in memory and passes the rows on. docs/commit.md has an example.
//
// Rules:
//   - The primary keeps a reader's commit request until the staged commit is proposed. Reason: from then on, the reader depends on it as on any early release.
//   - If a fault aborts the staged commit, its readers' commits end as LOCK_LOST. Reason: their values never existed.
//     They need not have used the failed node.
//   - A reader of another shard's staged value is staged itself only if none of its grants left a queue, and only six
//     such readers follow each other. Reason: one lost commit would otherwise abort reader after reader. It now ends at
//     most eight members of a chain of waits.
//   - A reader of a staged value cannot reclaim its locks on that shard. Reason: the commit had no number yet.
//   - The coordinator first validates the writes. At the caller's time limit it answers OUTCOME_UNKNOWN, and continues.
//     A lookup waits while the coordinator answers. Reason: otherwise one client could abort others without a fault.
//   - A staged commit has at most 32 locks and 16 KiB of writes. A shard stages up to three times its recent rate times
//     its wait for votes: at least 16 commits, and at most 1,024 or 1 MiB. Reason: one late vote then stops the row.
//   - A planned leader move stops the staging, and waits for those commits. A leader whose heartbeats take about 200 ms
//     stages none. Reason: a moved lock table has none, and a slow leader must be able to move soon.
//
// # Pipelined calls
//
// The coordinator runs a call's steps itself, with ordinary lock and commit requests. The primary is the shard of the
// key that the client names, or else of the last write. No node changes it, because a client asks only that shard after
// a lost reply. The Go client names a written key that has over twice as many recent reports of contention as the last
// one. A report is a reply that names the key, or a concurrent call of that client that writes it. The order of the
// locks stays the caller's, so a hot row before the last is held for one round trip.
//
//	lock the earlier rows --> prepare the other written shards --> lock the last rows --> read-only shards vote --> primary commits
//
// The last rows are held for one exchange between the coordinator and the primary, which share an event loop for a
// first call. Two things follow from that order. A prepared transaction can be a victim, and is released once its abort
// is replicated. And a primary can be asked about a transaction that has yet to arrive. It therefore replicates a
// refusal before it answers "not committed", and a participant accepts that answer only when the coordinator is silent
// or has ended the transaction.
//
// # The last add
//
// After earlier calls, the coordinator is usually on another node. If the last row has one Add, and nothing else can
// fail the call, its lock request delegates that add. If others wait for the row, the primary computes the sum at the
// grant, and stages the commit at once. The coordinator then commits as usual.
//
// Until the grant arrives:
//   - A cancel fails if the commit is staged. Reason: others have read its value.
//   - A snapshot's hold, a suspension and a resume first recall the delegation. The primary answers with the grant, or
//     stages nothing. Reason: a staged commit is ordered, and stays with its owner.
//
// A call that has only read another row of the primary is not staged this way.
package coordinator
