package storage

import "errors"

// ErrCorrupt is wrapped by errors that report damaged, missing or unreadable data on disk, other than a torn final write.
var ErrCorrupt = errors.New("corrupt storage")

// Damage is the known damage to one replica's rows. The store keeps damaged data until
// Import.Commit or Replica.Destroy, because it may be the only copy.
type Damage uint8

const (
	// DamageNone means that no damage has been found since the node started.
	DamageNone Damage = iota
	// DamagePartial means that some rows or records are unreadable. The metadata is intact, writes and
	// checkpoints work, and each read or export gives either the correct result or an error.
	DamagePartial
	// DamageTotal means that the checkpoint's metadata is lost, so the rows belong to no known log position.
	// It arises only at start-up, and OpenReplica then returns no metadata. The caller may only import or destroy.
	DamageTotal
)

// LogLoss is the last entry that a shard's log held, or may have held, before damage removed
// entries from its end. The zero value means no loss.
type LogLoss struct {
	Term, Index uint64
}

// MaxLogLoss returns the more up-to-date of two positions, in Raft's order.
func MaxLogLoss(left, right LogLoss) LogLoss {
	if left.Term > right.Term || left.Term == right.Term && left.Index > right.Index {
		return left
	}
	return right
}
