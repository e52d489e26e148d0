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
package replication
