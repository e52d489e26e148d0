package model

import "time"

// SnapshotConfirmationTimeout is the time in which a read or a renewal must confirm that the caller has received a new snapshot.
// gRPC discards the response of a canceled call without telling the server, so a shard at its limit closes unconfirmed snapshots.
const SnapshotConfirmationTimeout = 2 * time.Second
