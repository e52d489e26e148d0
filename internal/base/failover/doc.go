// Package failover decides how a client continues a transaction whose node has failed or whose reply
// is lost. It does no I/O and reads no clock, so package client and the simulator run the same rules.
//
// A call is repeated on another node if State.CanRepeat. Otherwise, if NeedsLookup, the client asks for the
// outcome until InterpretLookup knows it. A pipelined call that did not commit is sent anew if State.CanBeginAgain.
//
// # Reclaims
//
// A new leader commits an entry and announces its epoch. It keeps all requests for 100 ms, or until the old lease has
// ended. It then handles the claims first. It accepts later ones for 5 s, or until a planned move. A claim waits only
// for a prepare or a fence whose end the old leader had not yet replicated. It succeeds only if nobody else can have
// been granted a conflicting lock, so the transaction keeps its token and no value is compared.
//
// A claim is refused if:
//   - The locks are not from the directly preceding epoch. Otherwise: the epoch in between may have granted the rows.
//   - This epoch has granted a row in a conflicting mode. Otherwise: both holders could commit.
//   - The transaction is revoked. Otherwise: the old leader may have released its locks. A leader replicates a
//     revocation before any release that the client might not know of, such as the expiry of a coordinator, or its
//     abort of a prepare.
//   - It has a fence, or an intent (below). Otherwise: a victim would return.
//   - It resumes a lock that has ended, for more than a repeated vote. Otherwise: it could overwrite a later commit.
//     Each Raft entry lists the locks that have ended since the previous one, by token.
//   - This shard has committed it, or has answered that it will not. Otherwise: it would commit twice, or after all.
//
// A lost wait is sent again with the time at which it was first queued, and is ordered by that within its level. If it
// arrives before the row's holder, the row stays closed until the holder claims it, for up to 700 ms after the epoch
// opened. A row whose waits are all recent opens once the shard has had no claim for 200 ms, because a busy row often
// has no holder that will return.
//
// Before a resolver aborts a victim, it stores an intent, in parallel with the pins. The intent counts once it is
// applied from the Raft log, or once every replica has it in memory, which needs no sync. The log lists those replicas
// by a random ID that a restart changes. While a new list is only proposed, an intent must satisfy both. A leader that
// is listed replicates its intents. One that is not gets them from a listed replica. Without an answer, it refuses
// every transaction that could have had one: those that hold a lock and were waiting on this shard. A list expires
// after 10 s, and any intent on an event loop renews those of all the shards that it leads.
//
// A replica keeps revocations and owners in memory for two minutes, up to 65,536, and then on disk for one to two times
// 24 hours or limits.outcome_retention, whichever is longer. It keeps refusals on disk for good. The first request of
// an older transaction on a shard reads those records, and a new leader waits up to 1 s for such reads.
//
// # Resumes
//
// The client sends its list to another node, with a higher generation (API). That node claims the transaction on every
// shard where it holds a lock, or where its interrupted call may have arrived. Each replicates the new owner, ignores
// earlier ones from then on, and probes the new owner from the transaction's contended locks. The node then repeats the
// call. A resume is therefore safe even if the old node is only slow. The transaction keeps its ID, unless it held no
// lock, in which case it begins again.
//
// The abandoned attempt may have been granted a row, or be queued for one. The client knows its ID, because first calls
// use IDs that their stream has reserved, and names it to the new node. The shards of its keys then expire it at once.
// For a pipelined call, the client tells only the primary before its lookup, and the other shards once that finds it
// uncommitted. The primary ignores the notice if the commit is staged or proposed. Only a client's word shortens
// timers.coordinator, so a slow transaction loses nothing. For that time after its start, a restarted node ends only
// its earlier transactions' waits, and those with a fence.
//
// For an interrupted commit, the primary is asked first. It either has the commit, or makes sure that the old owner
// cannot commit any more. A prepared shard accepts only a resume with the prepare's primary, votes only for the
// prepared writes, and obeys only that primary's decision. A read-only shard that has already voted repeats its vote,
// once the values that were read are durable. A replaced owner releases nothing, and for timers.coordinator tells no
// shard that the transaction has ended. If the resume fails, the new owner releases the locks, also where its claim was
// refused.
//
// The resumed call may differ from the interrupted one, so the new owner relies only on the shards. The primary
// confirms a commit only for a call with the same digest, which it keeps for its last 4,096 commits that could be
// resumed. A resume that fails has only a presumed outcome, and none if a shard of its locks may have voted. An omitted
// pipelined call continues on the shards that no claim reaches. A prepare there excludes earlier owners, and a commit
// with that shard as the primary. Checksums make the client's list a prefix of its grants, so every resume claims the
// shard of the first. A read-only shard that such a prefix can have without the primary logs its vote. Shards replicate
// the checksum with the owner, and refuse a later list that does not continue it. A resume also claims the other shards
// that the first coordinator reports. Before its claims, it asks the first coordinator, for up to 25 ms, whether that
// has staged another call. The first coordinator remembers its last 32,768 staged calls that a resume has taken over,
// and tells the previous owner of each resume.
//
// Only the client tells an idle owner that it is replaced: it cancels that copy after the next grant, or at the
// transaction's end. Until then, txn list shows both. A draining node does not wait for that. It asks the shards, and
// ends a copy once all of them have a later owner.
//
// A shard reports a deadlock, a conflict or an invalid call to the request that it ends, which may be the old owner's.
// Before an interrupted lock call ends as LOCK_LOST, the new owner therefore asks the shards of its keys for such a
// result, and reports that instead.
//
// The Go client resumes when a connection fails, after 375-500 ms without data from it, and when a node reports that no
// other has answered it for 500 ms. After such a move it waits 750 ms instead, until a node answers a ping within 125
// ms. With three or more zones, only answers from other zones count, and the client resumes in another zone if it can.
// A silent or isolated node is left only for another node that responds. So is one that has drained for 1 s, which
// keeps the calls that cannot be repeated.
//
// The transactions of one node go to the 16 usable nodes that follow it on a hash ring of addresses, and so do new ones
// of a shard whose leader the client cannot use. They then share packets and admission windows. On hundreds of nodes,
// they would all reach the shard's next leader at once.
//
// Only a full backlog in the node refuses a call that begins again. Admission orders it by the time at which it was
// first sent. It needs a credit on its new stream, so a backlog stays in the client.
//
// # Resumes of pipelined calls
//
// A pipelined call may have locked, prepared, voted or committed when its node fails, and its client knows none of
// that. A first call is looked up, and begins again unless it has committed. After earlier calls, the new owner claims
// the primary, then the other shards, and runs the steps from the start.
//
// Rules:
//   - Each shard replicates a refusal of earlier owners, and the primary then looks for the commit again. Otherwise:
//     the old owner needs no token for its last row, and could commit during or after the resume.
//   - A prepared shard keeps its prepare, and sends the rows again. The steps then compute the same writes. Otherwise:
//     a call that waits for its last row could not be resumed.
//   - A shard with a row that an earlier call has read votes and releases only after a revocation. If the primary
//     releases such a row early, the next holder's vote waits for the commit. Otherwise: a new leader could restore the
//     lock, and the call would take further ones after a release, or commit again on another primary.
//   - While the primary has not answered, the other shards do not expire the transaction, and their new leaders keep
//     its rows closed. So they do for an interrupted commit. Otherwise: an election or a slow node on the primary would
//     make those claims late.
//
// A client that leaves a node which still answers first has it suspend the call. The node does so unless the commit has
// begun, so such a move neither fails nor loses the call's rows.
//
// # After an outage
//
// First lock calls that have waited for a shard go to admission oldest first, and start gradually, so that they do not
// delay deadlock resolution. Calls with a limit, and transactions that hold a lock, continue at once.
//
// # Cancels
//
// An operator's cancel succeeds only once the shard of the first grant has replicated it, so no resume can follow. That
// shard also records an idle timeout and a rollback. A resume then gets CANCELED: one that another shard refuses asks
// that shard before it fails. If that shard is silent until the call's limit or timers.unavailable, the resume gets
// UNAVAILABLE. The client's retry names the ID, and that shard refuses it if an operator has canceled it. If the
// retry's first call has no row there, a separate transaction asks that shard first. Without a grant, a shard of the
// first call records the cancel. A call that begins again names its earlier IDs, and that shard refuses it. If that
// call came first, the cancel fails, and the call's grant waits until the log has that. verify and chaos count the lost
// attempts for each fault.
//
// # Resumes that break the rules
//
// docs/api.md has the rules for a gRPC client. A resume that breaks them cannot commit a transaction twice, in part, or
// under a lock that it has released:
//
//   - One that differs from a commit that has prepared, voted or committed gets UNKNOWN. The client must call
//     GetOutcome without key_shard_only. One that differs from any other commit replaces it.
//   - One that repeats a generation, uses a handle that is in use, or has a changed state or that of another
//     transaction gets UNKNOWN. So does one whose state differs from that of an earlier resume, apart from the replies
//     since.
//   - If its state lacks the last replies, those count as lost, so the commit does not validate their rows.
//   - One that follows ROLLED_BACK gets CANCELED. For that, the reply to a resumable transaction's rollback waits for
//     the shard of its first grant, and is UNKNOWN with a presumed outcome if that shard is silent.
//   - A lock call that a resume omits can keep its rows and its wait, even after a deadlock, until the client cancels
//     it on its stream.
//
// # Combinations of failures that end a transaction
//
// Besides the cases in docs/survival.md, a transaction gets LOCK_LOST or UNAVAILABLE if:
//
//   - A snapshot opened during an earlier resume, and its commit then lost both its coordinator and the leader of a
//     shard that had voted for a read.
//   - It held a lock while it waited on a shard whose reachable replicas all restarted at about the time of the
//     failure, within 2 s of a deadlock. This includes transactions that begin in the next 2 s and meet a second
//     failure.
package failover
