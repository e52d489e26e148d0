# Journal

Each entry records one design decision or one bug: the problem, the options with their measurements, and the wrong guesses.
An entry describes the code of its time. The [manual](../README.md#manual) describes the present.

Add each new entry under its subject. A test in `internal/harness/manualtest` fails if one is missing.

## Reviews and summaries

- [The baseline](baseline.md)
- [Bugs found by checkers and fault tests](bugs.md)
- [Faults that need two features](feature-interactions.md)
- [Independent check](independent-check.md)
- [The check of the eighth release](final-check.md)
- [The promises of the eighth release, and how each was checked](promise-check.md)
- [Independent checks of overload](independent-overload-check.md)
- [Review of the checks](check-review.md)
- [Tests that were changed after they failed](changed-tests.md)
- [Structure review](structure-review.md)
- [Audit of bounds](bounds-audit.md)
- [Prior work: Chandy-Misra-Haas and Mitchell-Merritt](prior-work.md)

## Deadlock detection

- [Only a returned probe declares a cycle](probe-declaration.md)
- [Choosing ranks, and when to probe](detector-ranks.md)
- [Package deadlock shared slices with its host](detector-shared-slices.md)
- [Bounding the detector on dense graphs](dense-graphs.md)
- [Nested jumps for long cycles](long-cycles.md)
- [Rings of 64 outlasted 2 s at a round trip of 80 ms](long-rings-on-slow-links.md)
- [Fewer sequential messages per cycle](cycle-hops.md)
- [Sweeps on a slow cluster](slow-sweeps.md)
- [Stopped shards hid a cycle among serving ones](sweep-behind-stopped-shards.md)
- [Cycles that span the move of a slow leader beside a dead replica](cycles-across-a-slow-move.md)
- [Cycle lifetime at peak](peak-latency.md)

## Deadlock resolution

- [Fewer hops and syncs per cycle](resolution.md)
- [Resolving tens of thousands of cycles at once](bulk-resolutions.md)
- [Victims that waited for a stopped shard delayed other cycles](blocked-victims-in-the-backlog.md)
- [Pins that follow the round trip](pin-duration.md)
- [A pin that followed its unpin kept a victim's locks](pin-after-its-unpin.md)
- [Fences of wide victims](wide-fences.md)
- [Who gets a victim's row](victim-row-handoff.md)
- [The victim of a failed resolver gets LOCK_LOST](victim-of-a-failed-resolver.md)
- [A victim after a confirmed cancel](victim-after-confirmed-cancel.md)
- [A victim waits again after a resume that omits its call](victim-waits-after-an-omitted-call.md)
- [A victim kept the rows of a call that its resume had omitted](victim-with-an-omitted-call.md)
- [Keeping an abort's records as long as its certificate](stored-evidence.md)
- [The evidence of a very long cycle stopped a shard](long-cycle-stops-shard.md)
- [The reply for a very long cycle ended its client's other transactions](oversized-deadlock-reply.md)
- [40,000 upgraders beside other load](upgraders-beside-load.md)
- [A withdrawal was never answered](withdrawal-of-a-replaced-wait.md)

## Locks and hot rows

- [Hot rows without a new lock mode](hot-row-fixes.md)
- [Hot rows against their rooflines](hot-row-rooflines.md)
- [Increments](increments.md)
- [Prefix locks](prefix-locks.md)
- [The primary runs the last add](delegated-adds.md)
- [Ledger traffic on one commit](ledger-check.md)
- [Passing a hot row on before the votes](staged-commits.md)
- [The staging limit](staging-limit.md)
- [Early lock release](early-release.md)
- [One turn for all readers of a row](reader-turns.md)
- [Convoys behind a slow reader](convoys.md)
- [Contention control](contention-control.md)
- [Checks that find probe storms and collapses](contention-checks.md)
- [Stalled queues](stalled-queues.md)
- [What a no-wait call conflicts with](no-wait.md)
- [A lock conflict named a row that nobody had locked](conflict-named-wrong-row.md)
- [Lock timeouts that ended as UNAVAILABLE beside a slow node](lock-timeout-on-slow-shard.md)
- [Large calls in any key order](large-calls.md)
- [Large key sets](large-key-sets.md)
- [Pipelined and parallel calls](pipelined-calls.md)
- [Pipelined calls within the limits ended as INVALID_ARGUMENT](step-limits.md)
- [A deferred read logged its locks twice](repeated-read-logs-locks-twice.md)

## Commits and outcomes

- [Commit protocol](commit-protocol.md)
- [The client chooses the primary](primary-choice.md)
- [Idempotent calls](idempotent-calls.md)
- [Outcome lookups with any key](outcome-lookups.md)
- [A commit after "not committed"](commit-after-a-lookup.md)
- [Concurrent lookups timed out without a fault](concurrent-lookups.md)
- [A lookup had no answer after 32 starts of its node](lookup-after-many-starts.md)
- [The outcome of an ID from before the end of a restore stays unknown](lookup-after-a-restore.md)
- [Lookups in a second history](outcome-floor.md)
- [Another history denied a commit, and took over volumes without replicas](foreign-history-lookups.md)
- [One client's lookups ended the commits of others](refusal-floor.md)
- [Messages about a transaction that a shard has removed](late-messages.md)
- [Statuses of shard replies](reply-statuses.md)
- [Archiving during an opening ended old holders](archive-during-an-opening.md)
- [A failed read of the archive left a request unanswered](request-dropped-by-a-failed-read.md)
- [A reader's lock point could follow that of a later writer](lock-points-after-power-loss.md)

## Failovers of transactions

- [Transactions that survive a node](surviving-transactions.md)
- [What a move leaves behind](moved-transactions.md)
- [A restart or a failover ended old transactions](old-transactions-and-failovers.md)
- [A failover ended the next holder of a prepared or fenced row](claim-behind-recovered-holder.md)
- [A starved leader lost its lock table after another node's crash](crash-beside-a-starved-leader.md)
- [A stop with a lock table above 8 MiB](large-lock-table-at-a-stop.md)
- [A new leader forgot its vote for a restored lock](vote-for-restored-lock.md)
- [Leaving a draining node](leaving-a-draining-node.md)
- [A reconnecting client kept a node from draining](reconnecting-client-prolongs-drain.md)
- [The 17th move ended a transaction](seventeenth-move.md)
- [A transaction from a removed node could not be canceled](removed-origin.md)
- [Each attempt waited for another lease extension](repeated-lease-extensions.md)

## Resumes

- [What a resume lost of the previous owner's request](resumed-requests.md)
- [Resuming pipelined calls](resumed-pipelined-calls.md)
- [An evacuated connection closed before its resumes had arrived](connection-closed-before-its-resumes.md)
- [Two resume states with a common prefix broke serializability](forked-resume-states.md)
- [A resume inferred a wrong outcome](inferred-resume-outcomes.md)
- [A resume lost a lock on the slow node that it had left](late-claim-after-a-replaced-owner.md)
- [A no-wait call conflicted with a resumed holder that had ended](no-wait-behind-resumed-holder.md)
- [A resume with a part of its state committed a second time](partial-resume-state.md)
- [Two owners of a transaction prepared at once](prepares-of-two-owners.md)
- [An immediate restart ended transactions that were being resumed](quick-restart-ends-resumes.md)
- [A resume reclaimed the locks of a committed prepare](reclaim-of-a-committed-prepare.md)
- [A resume with another call aborted a staged commit](resume-aborts-staged-commit.md)
- [A resume committed after its transaction had been rolled back](resume-after-a-rollback.md)
- [A resume with another call got a wrong outcome](resume-denies-commit.md)
- [A resume wrote under a lock that it had released](resume-of-released-locks.md)
- [A resume that omitted its commit reported a failure](resume-that-omits-its-commit.md)
- [A resume with another primary](resume-with-another-primary.md)
- [A resumed transaction stayed revoked](revocation-of-a-resumed-transaction.md)
- [An unrequested reply to RESUME](unrequested-resume-reply.md)
- [A replaced owner got a vote](vote-for-a-replaced-owner.md)

## Cancels

- [Abandoned first calls](abandoned-first-calls.md)
- [Replicas could disagree about a cancel](cancel-after-an-archived-owner.md)
- [A suspension was taken for the confirmation of a cancel](cancel-during-suspension.md)
- [A fault hid a cancel, and the work ran again](cancel-hidden-by-a-fault.md)
- [A canceled first call began again](cancel-of-a-first-call.md)
- [The cancel of a suspended call took ten seconds](cancel-of-suspended-call.md)
- [A recorded cancel became UNAVAILABLE](recorded-cancel-became-unavailable.md)
- [Canceled work ran again](retried-cancels.md)
- [A retry was canceled without an operator](rollback-at-the-idle-timeout.md)
- [The cancel of a suspended call left its handle in the session](suspended-cancel-handle.md)

## Clocks

- [One wrong wall clock](wrong-clocks.md)
- [What a hidden pause, clock drift or a false sync can break](hidden-pauses.md)
- [A pause between two clock readings put timestamps ahead](pause-between-clock-readings.md)
- [Resumes could advance the cluster's clock without bound](resume-advances-clock.md)
- [A resume failed after a step of the wall clocks](resume-after-a-clock-step.md)
- [A restored cluster denied a commit that its copy had](restore-from-a-clock-ahead.md)

## Snapshot reads, backups and restores

- [How a snapshot is ordered](snapshot-ordering.md)
- [A change feed, and restore to a point in time](change-feed.md)
- [Serving the change feed](change-feed-reads.md)
- [The change feed, tested by a non-author](change-feed-tests.md)
- [The feed refers to the Raft log instead of copying it](feed-references.md)
- [What has been shown for a system of record](system-of-record-checks.md)
- [Archives, and the checks of the feed on real processes](archives.md)
- [Snapshots whose BeginSnapshot was canceled](abandoned-snapshots.md)
- [The first burst of large snapshot reads timed out on a busy cluster](first-burst-of-snapshot-reads.md)
- [Closed snapshots kept their slots after leader changes](leaked-snapshot-views.md)
- [A new snapshot was reported as expired or damaged](refusals-before-the-seal.md)
- [A scan yielded rows after its context had ended](scan-after-cancel.md)
- [Continuous resumes kept a snapshot from opening](snapshot-beside-resumes.md)
- [A snapshot expired while its read waited for a paused node](snapshot-expiry-during-read.md)
- [A snapshot with half of a repeated call](snapshot-of-repeated-steps.md)
- [An export into a closed pipe left its snapshot open](closed-output-pipe.md)
- [A killed backup blocked its repetition](pending-backup-manifest.md)
- [Restoring without transactions](restore.md)
- [One decision for a restore](restore-decision.md)
- [A shard ended its restore while another was only reserved](restore-step-order.md)
- [Evacuations kept a restore from finishing on a slow link](evacuated-uploads.md)

## Clients

- [One client core, and the CPU time of the client](client-core.md)
- [Client connections](client-connections.md)
- [The client stream](client-stream.md)
- [Errors and retries in RunTransaction](client-retries.md)
- [`append` to a row of an `AsyncTxn` corrupted other rows](async-row-buffers.md)
- [Callers' limits while a node is silent](caller-limits.md)
- [After three stalls, the client stayed on a paused node](evacuation-backoff.md)
- [A client stayed on a failed node if its only other node was avoided](failover-to-avoided-node.md)
- [Merged ping answers inflated the client's round trip](merged-ping-answers.md)
- [A client redialed an isolated node without a delay](redial-loop.md)
- [A client found no usable node while it was connected to one](retired-connection.md)
- [A saturated client took its own delay for a silent node](saturated-client.md)
- [Ordinary network faults between clients and nodes](ordinary-network-faults.md)
- [Leaving a zone that is cut off](cut-off-zones.md)
- [Time limits that ran during a slow transfer](large-row-on-a-slow-link.md)

## Examples and the shell

- [The tutorial reported a committed call as failed](tutorial-lost-rows.md)
- [The TypeScript example reported a hidden idle timeout as a retryable fault](idle-timeout-in-the-typescript-example.md)
- [A large batch ended the TypeScript session](typescript-batch-size.md)
- [The TypeScript client ignored a drain](typescript-draining.md)
- [The TypeScript client let another cluster deny a commit](typescript-foreign-lookup.md)
- [The TypeScript client replaced bytes that are not UTF-8](typescript-replaced-bytes.md)
- [The TypeScript client crashed its process on a silent node](typescript-silent-node-crash.md)
- [One field that cannot be encoded ended the TypeScript session](typescript-unencodable-field.md)
- [The TypeScript client did not name an unknown commit](typescript-unknown-outcome.md)
- [The shell ran truncated lines, ignored lost output, and merged keys](shell-input-and-output-errors.md)
- [A refused commit in the shell kept its locks](shell-refused-commit.md)
- [The interactive shell ran half-typed lines, and merged keys](shell-terminal-input.md)

## Admission and overload

- [Admission](admission.md)
- [Admission credits](admission-credits.md)
- [Detecting overload](overload.md)
- [The old flow-control mechanisms](flow-control.md)
- [Overload of shared cores](cpu-overload.md)
- [Overload on one machine](one-machine-overload.md)
- [Overload on seven capped machines](capped-machines.md)
- [Programs with many classes](many-classes.md)
- [A backlog stays in `other`](merged-backlog.md)
- [The backlog after an outage](after-a-heal.md)
- [Retry storms after an outage](retry-storms.md)
- [One backlog refused every class after a failover](backlog-after-a-failover.md)
- [The backlog of a slow disk outlasted its avoidance](backlog-after-a-slow-disk.md)
- [The Go client sent its whole backlog when its quotas ended](backlog-after-last-quota.md)
- [Backlogs that close a shard](blocked-backlogs.md)
- [A client that repeated refused requests at once starved its own calls](refusals-without-backoff.md)
- [Admission took a call with unsorted keys for a blocked holder](unsorted-first-key.md)

## Byte credits, full disks and full links

- [Byte credits](byte-credits.md)
- [Credits for scans, restores and replica copies](bulk-credits.md)
- [A second stream for floods of values](bulk-stream.md)
- [Goodput on full disks](disk-goodput.md)
- [Goodput on full links](full-links.md)
- [Ordered keys throttled writers for good](ordered-keys-debt.md)
- [Commits that queue in a client](client-upload-queue.md)
- [Large commits with a deadline](canceled-uploads.md)
- [Pipelined calls on a full link](pipelined-uploads.md)
- [A pipelined first call with a slow upload never committed](slow-pipelined-uploads.md)
- [Readers of a large row with a deadline made no progress on a full link](late-large-replies.md)

## Memory and request bounds

- [Memory budgets](memory-budgets.md)
- [Idle connections exhausted a node's file descriptors](descriptor-exhaustion.md)
- [Calls with millions of elements were decoded before they were refused](oversized-lists.md)
- [Partly received requests had no memory bound](partly-received-requests.md)
- [Pipelined calls that wait had no memory bound](pending-steps-memory.md)
- [Restore requests had no memory budget](restore-request-budget.md)
- [The memory of snapshot reads](snapshot-read-memory.md)
- [Bounding unread replies per node](unread-replies.md)
- [The keys of waiting calls had no memory bound](waiting-keys-memory.md)
- [Waiting calls kept the values that they had read, without a budget](waiting-read-values.md)

## Replication and membership

- [Five replicas](five-replicas.md)
- [A second check of demotions, five replicas and file copies](membership-check.md)
- [Demotion of a silent voter](demotion.md)
- [Recovery from an empty or rolled-back disk](replica-recovery.md)
- [A clean restart beside a dead node](restart-tokens.md)
- [A commit waits for a quorum, and the others may lag by half a second](lag-budget.md)
- [A member that was down catches up from a log on disk](retained-log.md)
- [Copies and backups read files, not rows](file-copies.md)
- [A replica copy repeated for as long as its shard was written](replica-copy-under-writes.md)
- [Failover time](failover-time.md)
- [Convergence after random faults](replica-convergence.md)
- [Zones and automatic rebuilds](zones-and-rebuilds.md)
- [Rebuilds stopped after a zone died](rebuild-rotation.md)
- [Balancing leaders by load](leader-balancing.md)
- [A leader whose heartbeats arrive, but not its entries](blocked-links.md)
- [Two wipes before a shard's first commit repeated a term](repeated-first-term.md)
- [A rebase applied uncommitted entries, or never began](rebased-rows.md)
- [A one-node cluster waits silently after `add-node` and a restart](sole-voter-restart.md)
- [Nodes added by hand formed a second group](hand-added-nodes.md)
- [A second process with a node's ID cut that node off](duplicate-node-id.md)

## Lost data and recovery

- [One command instead of three overrides](recover.md)
- [Stopping a shard that has lost data, and repairing damaged rows](lost-data.md)
- [History identity](history-identity.md)
- [Two histories without an ID overwrote each other](histories-without-an-id.md)
- [An empty directory stayed bound to the first history that it heard](first-heard-history.md)
- [An interrupted creation continued a returned history](interrupted-creation.md)
- [A recovered node showed `history-conflict`](conflict-of-a-recovered-replica.md)
- [A restart under load reported lost data](false-data-loss.md)
- [New replicas counted as damage on a node that had once lost its rows](false-damage-after-lost-rows.md)
- [A shard whose only rows lagged could not be restarted](lagging-last-copy.md)
- [An old disk beside an old or empty one undid commits](rolled-back-majority.md)
- [A start without volumes served an empty store](start-without-volumes.md)

## The overrides that `recover` replaced

- [An accepted loss did not wait for an unlisted node](accepted-loss-and-unlisted-nodes.md)
- [Five gaps in the branches of overrides](gaps-in-branches.md)
- [An override during a restore](override-during-a-restore.md)
- [Overrides ignored a learner's newer copy](overrides-and-learners.md)
- [A forced quorum ignored a pending membership](overrides-and-pending-memberships.md)
- [A restart token let an override skip its witnesses](overrides-and-restart-tokens.md)
- [Overrides let a former member replace a better copy](overrides-on-former-members.md)
- [A flag that remained from an earlier incident could act again](remaining-override-flags.md)
- [An override acted again at every start](repeated-overrides.md)
- [A replica that an override had left behind rejoined with its old log](replicas-after-an-override.md)
- [A rolling forced quorum forced none](rolling-forced-quorum.md)
- [A stale learner forced a quorum without the surviving voter](stale-learner.md)

## Slow nodes

- [Slow nodes](slow-nodes.md)
- [Leaders on slow, frozen and full disks](slow-disks.md)
- [A saturated disk is not a slow disk](saturated-disks.md)
- [A disk or link that limits the cluster](limiting-disk-or-link.md)
- [Disks that are throttled in time slices, and machines that pause](noisy-machines.md)
- [Noise made the link benchmark call a healthy node slow](benchmark-under-noise.md)
- [A node was avoided just after its overload had ended](stale-link-benchmark.md)
- [A frozen volume for `rows/` was reported as healthy](frozen-row-store.md)
- [SIGTERM waited silently for a frozen disk](stop-on-frozen-disk.md)

## Storage

- [The Raft log: one shared preallocated log](raft-log.md)
- [The row store: Pebble behind a write-back layer](row-store.md)
- [Shards far larger than memory](large-shards.md)
- [Fewer disk bytes per value byte](value-files.md)
- [Value files grew far beyond their live size beside many small rows](value-files-beside-small-rows.md)
- [Value files grew to seven times their live size](value-files-of-mixed-compressibility.md)
- [One scheduler per disk](disk-scheduler.md)
- [The start after a power loss of all nodes](start-time.md)
- [Summaries filled a small log with many shards](summaries-in-a-small-log.md)
- [A replica that cannot checkpoint retains the node's log](stopped-replica-logs.md)
- [A stopped or damaged replica retained its node's Raft log](log-of-damaged-replicas.md)
- [Frequent restarts postponed the collection of value files](sweeps-across-restarts.md)

## Damaged storage

- [Confining storage damage to a shard](storage-damage.md)
- [One damaged value ended the collection of value files](collection-beside-damage.md)
- [No compaction after a repair](compaction-after-repair.md)
- [Deleting spare log segments looked like lost data](deleted-spare-segments.md)
- [One damaged block stopped a sole copy](metadata-mirror.md)
- [A node with `raft/` or `rows/` on its own volume could not start after damage](quarantine-across-volumes.md)
- [A read error in a staged replica copy ended the node](staged-read-errors.md)
- [An unreadable obsolete log segment ended the node](unreadable-obsolete-segment.md)

## Event loops and the peer transport

- [Peer links, event loops and tail latency](transport.md)
- [One scheduler for each event loop](loop-scheduler.md)
- [Keeping event loops responsive during mass resolutions](loop-pacing.md)
- [The control lane](control-lane.md)
- [Urgent messages, and what did not lower CPU](urgent-messages.md)
- [Fragments of large messages](fragments.md)
- [A sparse backbone, and links that any node relays](backbone.md)
- [Packets on hundreds of small machines](packet-cost.md)
- [Periodic work for each transaction](periodic-work.md)

## CPU cost

- [Where the time goes at peak](where-the-time-goes.md)
- [The cost of a commit](cost-of-a-commit.md)
- [CPU per commit](cpu-per-commit.md)
- [The uncontended path](uncontended-path.md)
- [What a busy node can batch](saturated-loops.md)
- [The work of a commit, and what removing it gains](work-per-commit.md)
- [A busy node runs on common ticks](node-ticks.md)
- [The passes over a value's bytes](value-passes.md)
- [Five regressions against 0fdc673b, and the final cost of a commit](regressions-of-the-commit-path.md)
- [CPU per Raft entry, and failover time](raft-cost.md)

## Measurements

- [Measurements of earlier releases](past-measurements.md)
- [Measuring one machine](peak-measurements.md)
- [Realistic rows, and capped disks and links](honest-workloads.md)
- [The `gollard` workload](gollard-workload.md)
- [The cost of the load generator](load-generator.md)
- [Long runs and 100 million rows](long-runs.md)
- [Separate machines](separate-machines.md)
- [The peak on twelve machines](peak-on-twelve-machines.md)
- [Latency between machines](latency-between-machines.md)
- [Late transfers on machines that change their speed](late-transfers.md)
- [Data beyond memory on separate machines](data-beyond-memory-on-machines.md)
- [A rebuild beside cache misses](copies-beside-misses.md)
- [Many nodes](many-nodes.md)
- [A thousand machines](thousand-machines.md)
- [Leaders on starved machines](starved-machines.md)
- [Faults on separate machines](machine-faults.md)
- [One hour of overlapping faults](one-hour-soak.md)
- [Side by side with a distributed peer](cockroachdb-comparison.md)
- [Side by side with sharded MongoDB](mongodb-comparison.md)
- [Side by side with PostgreSQL](postgresql-comparison.md)
- [The comparison with rows of 1 KB](comparison-with-documents.md)

## Upgrades

- [One cluster version](cluster-version.md)
- [Timers that differ between nodes](mixed-timers.md)
- [A second upgrade stopped all shards](second-upgrade.md)
- [One node keeps the watermarks of an undone upgrade](remaining-upgrade-watermarks.md)
- [Unknown outcomes after an upgrade with a lagging node](outcome-floor-after-an-upgrade.md)
- [Values with the value-file marker changed in an upgrade](marker-values-after-upgrade.md)
- [An undone membership of an earlier release deleted the recovered replicas](unconfirmed-removals.md)
- [Older node lists and zero-padded numbers](older-node-lists.md)

## Operations and security

- [Changing the nodes of a running cluster](operations.md)
- [The operator's commands accepted another cluster](admin-identity.md)
- [Renewing certificates without a restart](certificate-renewal.md)
- [A removed node kept all its access](certificate-revocation.md)
- [Concurrent `add-node` commands overwrote each other](concurrent-node-list-edits.md)
- [A stalled disk blocked node list changes and revocations](node-list-on-a-stalled-disk.md)
- [`cluster wait` published a list without running members](unchecked-node-list.md)
- [A precondition was refused on an outdated view](outdated-view-in-a-precondition.md)
- [The unit under systemd](systemd.md)
- [A connection that had sent nothing delayed a node's exit](silent-connection-delays-exit.md)
- [A node that stopped during a restatement lost event records](exit-during-a-restatement.md)

## Monitoring and operator commands

- [Explaining a loaded cluster](operator-commands.md)
- [The causes of past waits](wait-causes.md)
- [Gathering reports from many nodes](gathering-reports.md)
- [Wrong answers of the status page](status-page-answers.md)
- [Keeping the status page current](status-page-updates.md)
- [`status` called single copies healthy](missing-replicas.md)
- [`check-stop` approved a stop that halted every shard](usable-replicas.md)
- [A stalled checkpoint was missing from the stall gauge](checkpoint-stall-gauge.md)
- [`disk_used_bytes` omitted the files that snapshots keep](disk-metric-of-pinned-files.md)

## Models, simulation and `verify`

- [Model checking](model-checking.md)
- [Deterministic simulation](simulation.md)
- [The simulator gave `verify` drifting clocks as aligned ones](simulated-drift-false-alarm.md)
- [Features and their combinations in the simulator](simulated-features.md)
- [Overload in the simulator](simulated-overload.md)
- [1,000 simulated nodes](simulated-scale.md)
- [Local clusters and fault injection](local-cluster-and-chaos.md)
- [The event log and the verifier](verifier.md)
- [verify under contention and rotation](verifier-contention.md)
- [verify rejected abbreviated keys](verify-abbreviated-keys.md)
- [`verify` counted a replica that was being copied as part of a quorum](verify-beside-a-replica-copy.md)
- [`verify` hid the late cycles that it excused, and refused a shortened deadlock error](verify-excused-cycles.md)
- [`verify` missed a lost write among commits without a reply](verify-lost-add.md)
- [`verify` passed without a whole run of a node](verify-missing-run.md)
- [The checkers excused more than the promises do](checker-excuses.md)
- [A test fixture deleted the files of running nodes](wiped-machines-in-tests.md)

## Code structure and CI

- [The split of the shared files](handlers-by-feature.md)
- [Splitting the replica](replication-structure.md)
- [Splitting the coordinator's transaction](transaction-structure.md)
- [Parallel steps in CI](parallel-ci.md)
