// Package rejoin decides when a replica that has started may take part in its Raft group.
//
// The replica cannot tell whether its disk is old. It therefore queries its witnesses in two rounds: the first makes them
// discard the votes and acknowledgments of its earlier incarnations, and the second finds all that those have decided.
// The package has no state and no effects. spec/recovery.pml and spec/membership.pml model its rules.
//
// # Why a replica with an old or empty disk is safe
//
// Raft assumes that a replica remembers its votes and acknowledgments. A starting replica X does not rely on that, and
// first queries all other voters twice:
//
//  1. Each voter discards the messages of X's previous process, and a leader stops counting its acknowledgments.
//  2. Once all have done so, each reports its term and its last log position. One round would not suffice: an old vote
//     or acknowledgment could take effect between two reports.
//
// X adopts the highest term, and casts no vote in it. Until it has the best reported log, it does not campaign, and
// votes only for a log at least that good.
//
//   - Votes. A candidate that holds an old vote of X reports that term or a later one, or has restarted and so dropped
//     the vote. If it won first, another voter reports the term in round 2. X thus never votes twice in a term.
//   - Entries. Whatever X's old acknowledgments committed is on another voter by round 2. The best reported log
//     contains it, and X supports no log without it.
//   - Leases. X never returns to a term below one in which it helped to elect a leader, so it cannot renew a deposed
//     leader's lease.
//
// This needs the other voters' disks to be intact until X has durably caught up. It is also why a replica that crashed
// waits while another is down. A learner needs only the reports of a recovered majority, because no commit has counted
// on it.
//
// A replica that finds its log empty or damaged records how far it may have reached, until it has caught up. If a
// majority may have reached beyond the best remaining log, they could have committed an entry that none holds, so they
// do not join, and the shard stops. A rollback leaves no such record. Damaged rows affect no vote: the log stays, and
// the rows are replaced only by a whole snapshot from which that log can be applied again, or by a newer one.
//
// Model: recovery.pml.
//
// # Demotions and five voters
//
// X asks the voters of the newest committed membership, and of every later one in any reported log. Two rules keep a
// former voter F from hiding anything:
//
//   - While the change from three voters to two, or from five to four, is pending, neither the acknowledgments nor the
//     votes of F count. Each quorum is then one of both memberships.
//   - A replica that knows of the commit does not vote for F, which may still hold a vote that X has forgotten. X tells
//     each witness of that commit.
//
// With five voters, or four after a demotion, X may skip one voter S if all its other witnesses have recovered. Every
// quorum with X then has such a witness, which holds all that it has acknowledged. But S may lead or campaign, and
// still count an old response of X. So X names S in its queries, and each witness sends S no vote or acknowledgment
// until S has confirmed a relay of the restart, and discarded those responses. A witness that restarts has forgotten
// its relays. It takes them over from the report of X, or, if it skips X, makes all others discard the responses of X.
// Just after three voters have become four, X skips none, because two of the three could still be a quorum.
//
// Model: membership.pml.
//
// # Restart tokens
//
// The queries are unnecessary if X's disk is known to be current. When a recovered X stops cleanly, it leaves Raft and
// gives its term and last log position to one voter H. Its next process joins with H's report alone if its log ends at
// that position, and casts no vote up to that term. That is an ordinary Raft restart, provided that no process of X has
// joined in between. Such a process must have queried H, and H returns the token only to the first new process that it
// hears from:
//
//   - One holder. With two, X could restart through one, commit, be rolled back to the disk of the stop, and restart
//     through the other.
//   - Memory only. A holder that restarts or is rolled back has no token. A delayed copy of the token carries a cookie
//     that any restart of X or H invalidates.
//   - H stays a voter. Every quorum without X includes H, so H sees each membership change that X did not. H returns no
//     token after a committed change, while a pending one would remove it or allow such a quorum, or while it recovers.
//     X checks its own pending changes in the same way.
//
// Models: restart_token.pml, and recovery.pml with ISSUERS.
package rejoin
