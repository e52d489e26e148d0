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
package replication
