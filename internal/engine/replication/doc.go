// Package replication hosts the Raft groups of one event loop.
//
// The Raft library replicates logs and counts votes. This package adds what needs a
// clock or a disk: elections, leases, checkpoints, snapshots, membership changes, and
// recovery from a disk that is empty or rolled back. A Host does no I/O of its own
// and is deterministic given its loop.Context.
//
// The caller delivers messages, runs timers and disk callbacks, then calls Host.Flush.
// A granted vote or an append acknowledgment, the leader's own included, is released
// only after storage.Log.Sync. All other messages are sent at once.
//
// Each type has one job:
//
//	Host                      dispatches messages and ticks
//	├ registryGossip          spreads the set of shards that exist
//	├ NodeHistory, per node   suspends the node while a peer runs another history
//	├ replicacopy.Scheduler   limits concurrent snapshots
//	└ slot, per shard         creates and destroys the replica, and checks its peers' historyID and generation
//	  ├ durableState          term, vote and newest membership; writes storage.Log
//	  └ replica               connects the parts below, and owns their lifecycle
//	    ├ replicaLog          entries, and the memberships in them; older ones are in a retention.Log
//	    ├ peerSet             sends messages; keeps incarnations apart, also through relays
//	    ├ recovery            lets the replica join once package rejoin accepts its witnessSet's reports
//	    ├ tokenIssuer         leaves a restartToken with one voter at a clean stop
//	    ├ election            decides when to campaign and vote
//	    ├ applier             the StateMachine and its rows
//	    ├ checkpointer        checkpoints and log truncation
//	    ├ snapshotSender      decides who gets a snapshot, which a replicacopy.Sender transfers
//	    ├ snapshotTarget      installs what a replicacopy.Receiver imports; a rowReplay applies the retained log to a repair
//	    └ raftDriver          input and output of the raftnode.Node
//	      └ leadership, per term: proposalQueue, followerSet (with the lease),
//	        reconfiguration, handoverPlanner, leaderTransfer, holdPlanner
//
// # Elections and leases
//
// Event and behavior:
//   - A follower hears no leader for timers.election (500 ms): it starts a pre-vote. So it does after 150 ms if the
//     leader's machine refuses connections, as after a crash of its process. A replica that still hears the leader
//     refuses, so one cut link or one paused follower ends no term.
//   - A leader hears no majority for 700 ms: it steps down, and tells the followers it can still reach to campaign at
//     once.
//   - A node has over 25% steal time or is slow for its CPU or round trip, or a leader has extended its lease: its
//     heartbeats or responses add up to 1 s to both of those timeouts, so that a stall loses no lock table. Its power
//     loss then takes up to 1.7 s to fail over.
//   - A leader's heartbeats arrive, but its entries do not: after 1 s the link is blocked, and stops its heartbeats
//     too. Neither timeout applies then, so a successor serves after 1.3 to 1.9 s. A leader with a long lease stops
//     renewing it after 400 ms.
//   - A leader's node is slow, or its disk is frozen or full: it hands over after about 1 s, and keeps all locks.
//   - A sync of the Raft log or the event log takes longer than timers.disk_stall (5 s): the node's remaining leaders
//     step down, and its replicas stay silent until the sync ends.
//   - A node is paused: its timeouts do not advance, so it suspects no peer on waking. Its leases do expire.
//
// A lease runs for timers.lease (400 ms), less 2% for clock drift, from the send time of a heartbeat that a majority
// answered. Each vote says when the voter last helped to extend a lease, and the log has the earlier leaders'
// timers.lease. A new leader grants no lock until that has passed. It normally has by the election, so a shard serves
// again within 0.7 s of losing its leader. After a crash of only the process, it serves at the end of the lease, within
// 0.45 s. It can take about 1 s if the leader returns during the election, or can send but not receive.
//
// While heartbeats take longer than their period, or a resolver needs a long pin, a leader extends its lease by up to 1
// s. It commits the extension to the Raft log first, and every later leader waits that much longer. The extension ends
// about a second after its cause, so it delays only the failovers of shards that have just met a slow node.
//
// The desired replicas campaign in their order, and the balancer then moves leaders by load, also back to a node that
// has returned. With more nodes than shards, a replica whose node leads nothing campaigns first. A draining node hands
// over all its shards and accepts none. These planned moves keep all locks. If the target has not taken over after 1 s,
// the leader reopens the shard, and passes over that target for 2 s, doubling up to 64 s.
//
// # Recovery after a start
//
// A replica cannot tell whether its disk was rolled back. After every start it therefore asks the other voters for
// their terms and log positions before it votes or acknowledges. Until it has caught up it does not campaign, and votes
// only for a log at least as good as the best one reported. This does not disturb the leader, and loses no vote or
// commit.
//
// # Clean stops
//
// After a drain, each replica leaves Raft and sends its final term and log position, its restart token, to the first
// other voter that answers. That voter keeps the token in memory, and returns it to the replica's next start only. If
// the log on disk ends at that position, nothing was lost, and the replica joins without the other voters' answers. The
// node logs issued restart tokens with their number, and waits at most 1 s for this.
//
// In these cases a start waits for all voters, as after a crash:
//
// By case:
//   - The log is old, empty or damaged. Reason: it does not match. The node logs log differs from the one at the last
//     stop.
//   - The token's holder has died or restarted, as in a stop of the whole cluster. Reason: the token is gone.
//   - The replica, or every other running voter, was still recovering at the stop. Reason: no token was issued. Wait
//     for /readyz between restarts.
//   - The shard's membership has changed since the stop. Reason: the holder could have been removed, and so have missed
//     a start.
//   - The shard has more than three voters. Reason: it issues no token, and needs none beside one dead node.
//
// # Damaged rows
//
// A replica with damaged rows keeps its log, term and vote, so it still counts toward a majority.
//
//  1. If it leads, it hands over to an undamaged replica, with all locks. A call that needs a damaged row waits for
//     that, up to timers.unavailable. It accepts no leadership, and campaigns 300 ms late.
//  2. An undamaged leader sends it a snapshot. Its own rows stay until the whole snapshot has arrived.
//  3. It applies its log again from the snapshot's position, the retained part included. A crash before that ends costs
//     another snapshot.
//
// One undamaged replica repairs both others. If it lacks the newest entries, a damaged one leads just long enough to
// pass them on. That fails only if it lags beyond the retained log; the shard then behaves as if no undamaged replica
// existed, and recover continues from its rows if the others have none. No voter is removed unless a majority of the
// rest is undamaged.
//
// # Evidence that a shard has existed
//
// Before a shard starts as new, its replicas look for evidence that it has existed:
//
// Evidence and detail:
//   - created_shards.json in the data directory: lists every shard of the cluster that has committed an entry. If it is
//     unreadable, or missing while events/ or quarantine/ has files, all shards count.
//   - created_shards/ beside cluster.yaml: a copy per node and cluster_id, if that directory is writable.
//   - Listed nodes: each node sends its list to 8 others, its observers. A new shard waits for the answers of its
//     replicas' observers, and of all nodes once the node list has changed.
//   - Nodes missing from an old cluster.yaml: a node sends its list whenever it reconnects, and a new shard waits 0.5 s
//     for that. Once all initial nodes are removed, each node keeps dialing the last address of one. To end that,
//     delete watched_node.json from its data directory and restart it.
//
// Without any evidence, the shard waits for its creation. To reuse machines for a new cluster, run cluster init again,
// which changes cluster_id.
//
// # Watermarks
//
// An old copy of a data directory looks intact. Each node therefore sends the committed position of each of its
// replicas, its watermark, to its observers once a second. Every 2 s it stores all that it knows in watermarks.json,
// and in created_shards/ beside cluster.yaml. When a majority of a shard's voters has restarted, they ask their
// observers, and wait up to 0.5 s for them.
//
// A watermark can be newer than the voters' reports, which may wait behind appends. A replica whose reports end before
// one therefore asks again, and neither joins nor reports a loss until the voters have answered a query that it sent
// after it knew the watermark.
//
// So a shard stops if several of its disks are old or empty, also after a restore of all data directories. Commits are
// undone unnoticed only if no node that answers knows of them: those of the last seconds, or all if every observer and
// every created_shards/ was rolled back too. Each generation has its own watermarks, so undone commits stop no
// recovered shard. A node discards the watermarks beside cluster.yaml if a release before directory format 5 has since
// started on its directory, because that undoes an upgrade.
//
// # Histories
//
// cluster create on nodes with none of that evidence, for example without their data volumes, begins a second, empty
// history. Each history of a shard has a random ID, part of which all shards share, so a new cluster starts shard 0
// first. A replica with data ignores every peer with another ID: it takes no entry, snapshot, term or removal from it.
//
// Situation and result:
//   - One node has another history: its replicas stay stopped and intact. The others treat it as down.
//   - A node hears from one whose replicas run in another history: it joins and leads no shard until 3 s after that
//     node has stopped, so that clients see no mix of histories.
//
// edgechase status shows such nodes as history-conflict, and their logs name the peer. Restart each node with its
// original data directory, in any order, and all original rows return. An empty directory follows a peer's history only
// once it joins a shard or hears of a serving node. A directory without replicas also keeps its history, and takes no
// replica of another. Writes to the second history stay in its directories and are not merged.
//
// A node sends transactions only to shards of its own history, and one that resumes from another ends as LOCK_LOST, or
// as unknown if it was committing.
//
// Only a transaction's own history answers "not committed". Its ID names the node's run that began it by a random
// 15-bit number. The nodes of a history tell each other their runs, and keep the last 32 of each node in history.json.
// A lookup that finds no commit is unknown for any other run. A foreign ID passes for a known one with a chance of 1 in
// 32,767 per run that its node has had, or if it predates the upgrade to directory format 4.
//
// Two histories that cannot reach each other both serve, each through its own nodes. Data from before directory format
// 3 has one reserved ID. Its replicas remember a fingerprint of what each peer held at the upgrade to format 5, and
// treat any other data of that node from before then as another history, even an old copy of their own. Their first
// start compares their last entries.
//
// # Logs and checkpoints
//
// The commands of one loop iteration share an entry. While a loop's input waits 0.5 ms or more, a commit also waits for
// the shard's previous entry, for at most four times that delay and 20 ms. That saves about 4% of a saturated node's
// CPU time. Any other awaited command, such as a fence, ends the wait.
//
// Item and rule:
//   - Checkpoint of a replica's rows: every 12 to 38 s if it changed, after 1 to 3 MiB of writes, or when the log nears
//     limits.raft_log_mib. The first after a start comes at a random part of that.
//   - Log on disk: truncated to the checkpoint, except for the entries that are still in memory.
//   - Log in memory: entries that some member still lacks: up to 512 MiB per node, and 64 MiB per replica.
//   - Retained log: takes the oldest of those when the memory is short, or the log nears limits.raft_log_mib. Nothing
//     is written while all members keep up, except that it takes all entries of a shard with a change feed.
//   - Entries in flight: limited by byte credits. A follower that catches up gets at least half of its window.
//
// # Replica copies
//
// A member that is new, damaged or beyond the retained log gets a copy of the leader's files, on the bulk connection.
// Each event loop sends 1 and receives 16 at a time.
//
//  1. The sender reads each value file from start to end, dead values included, and then the tables, which it merges.
//     Both sides verify every block. Damage ends the copy and marks the sender as damaged, so another replica takes
//     over.
//  2. As much is in flight as the link has credit for. The receivers of an event loop buffer up to 32 MiB for their
//     disk.
//  3. The receiver installs the copy atomically, and catches up from the retained log. A repair needs space for both
//     copies until then.
//
// A snapshot slows no writer. Its sender finishes it after a leader change; if the sender fails, the leader begins
// another within 2 s.
//
// # The retained log
//
// A member that was down or lags receives only the entries that it has missed. Each heartbeat says what the members
// lack, so every replica keeps those entries, and can send them when it leads, also after its own restart.
//
// The entries are dropped, and the member gets a snapshot:
//   - Beyond a tenth of the shard's size on disk, and 16 MiB. Why: the snapshot then costs little more.
//   - After the start of a snapshot, beyond the shard's size, and 1 GiB. Why: the member cannot keep up with the
//     writes.
//   - The node's retained logs take half of the space that is free beyond 1 GiB. Why: they never fill a disk. The
//     largest go first.
//   - A write fails, or a checksum does not match. Why: the node logs retained entries are lost.
//
// # Membership changes
//
// Host.ChangeReplicas replicates a shard's desired list of nodes. Whichever replica leads then takes one step at a
// time:
//
//  1. Add each new node as a learner, which creates its replica.
//  2. Promote a learner once it has durably joined and caught up.
//  3. Remove an undesired voter if the rest have a responsive majority. An undesired leader hands over first.
//
// A removed node deletes its replica. If it has missed the removal, it stops that, and keeps it for recover until a
// node with a later log and rows answers. Two replicas cannot survive a failure. docs/operations.md has the commands.
//
// Former members with empty disks consider themselves members again. The leader tells former initial nodes of their
// removal once a second, and until then the list of created shards keeps them from starting empty. Once the node list
// has changed, a replica whose known voters are all empty also asks every node for the current membership.
//
// # Rebuilds
//
// Each leader changes its own shard's desired list in these cases:
//
// By replica:
//   - Has answered no heartbeat of this leader for timers.rebuild (5 min). Replacement: a node in a zone that the shard
//     lacks, or else any node.
//   - Lags by over 1 s and gains under 5% a second, and its node has been avoided for 1 s per 16 MiB or four replicas
//     on it, or for timers.rebuild. Replacement: a healthy node that keeps the shard in as many zones, and receives no
//     other replica on that loop. The replica returns after timers.rebuild if its node is healthy; each relapse doubles
//     that.
//   - Shares a zone although another is listed, or one with a majority of the shard; checked once per timers.rebuild.
//     Replacement: a node in a zone that the shard lacks.
//
// The leader asks at most 12 random nodes, and takes the one with the fewest replicas. A node that is drained, is
// stopping, has a stalled disk, or has less free space than 1 GiB plus a quarter of its row store does not answer. Each
// event loop starts a rebuild at most every 400 ms, and leads at most two at a time. Its shards take turns.
//
// Event and result:
//   - The node answers again, or the shard changes its leader: the timer starts again.
//   - The node returns later, or was only cut off: the rebuild finishes, and the node deletes its replica.
//   - The target dies: it is replaced in the same way, possibly by the returned node.
//   - No target answers: the membership stays, and the leader asks again ten times per timers.rebuild.
//   - A zone is down: its replicas are rebuilt in the others, and move back when it returns. With three zones, the
//     others then hold 1.5 times their data.
//   - Half the cluster is down or cut off: only shards with a majority are rebuilt, each on the side of that majority.
//
// # Testing
//
//	go test ./internal/engine/replication                                        # scripted faults and 60 seeds
//	go test ./internal/engine/replication -run 'TestRandom' -seeds 6000          # more seeds
//	go test ./internal/engine/replication -run 'TestRandomFaults$/seed=42$'      # replay one
//	go test ./internal/engine/replication -run NONE -bench . -cpu 1
package replication
